package io.keylane.store.lsm;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.ScanRange;
import io.keylane.store.ShardPosition;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunVerifier;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that consists of runs only, so it never holds memtable memory. If its shard has memtables, they are
 * sealed, and the first scan waits for their flush. The {@link StoreLock} guards the mutable fields.
 */
final class RunSnapshot implements ShardSnapshot {
    private final StoreContext context;
    private final Shard shard;
    private final ShardPosition position;
    private final RunVerifier verifier = new RunVerifier();
    private Run @Nullable [] runs;
    private boolean isClosed;

    RunSnapshot(StoreContext context, Shard shard) {
        this.context = context;
        this.shard = shard;
        position = shard.position;
    }

    /** The caller holds the lock, and the shard's runs represent exactly the snapshot's position. */
    void captureRuns() {
        if (!isClosed) {
            runs = shard.view.runs();
            Arrays.stream(runs).forEach(Run::addReference);
        }
    }

    @Override
    public ShardPosition getPosition() {
        return position;
    }

    @Override
    public boolean scanEntries(ScanRange range, ByteWriter entries) {
        return readRuns(capturedRuns ->
                RangeScanner.scanPage(new ShardView(ShardView.EMPTY.memtables(), capturedRuns), range, entries));
    }

    @Override
    public long verifyChecksums(long maxBytes) {
        return readRuns(capturedRuns -> verifier.verifyNextParts(capturedRuns, maxBytes));
    }

    private <T> T readRuns(Function<Run[], T> reader) {
        Run[] capturedRuns;
        ReadEpochs.Epoch epoch;
        try (var unused = context.lock().acquire()) {
            context.lock().waitUntil(() -> runs != null || isClosed);
            if (runs == null) {
                throw new IllegalStateException("Cannot read the closed snapshot of shard=" + shard.id);
            }
            shard.checkIntact();
            capturedRuns = runs;
            epoch = context.readEpochs().beginRead();
        }
        try {
            return reader.apply(capturedRuns);
        } finally {
            context.readEpochs().endRead(epoch);
        }
    }

    @Override
    public void close() {
        Run[] releasedRuns;
        try (var unused = context.lock().acquire()) {
            releasedRuns = runs;
            runs = null;
            isClosed = true;
        }
        if (releasedRuns != null) {
            context.runs().releaseRuns(Arrays.asList(releasedRuns));
        }
    }
}
