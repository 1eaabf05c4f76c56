package io.keylane.store.lsm.transfer;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.Availability;
import io.keylane.protocol.message.RunMessage.DigestScope;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.store.PageDigest;
import io.keylane.store.ScanRange;
import io.keylane.store.ShardPosition;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.lsm.core.ReadEpochs;
import io.keylane.store.lsm.core.RunPages;
import io.keylane.store.lsm.core.RunSpan;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.lsm.read.RangeScanner;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunParts;
import io.keylane.store.run.RunVerifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that consists of runs only, so it never holds memtable memory. If its shard has memtables, they are
 * sealed, and the first scan waits for their flush. The {@code StoreLock} guards the mutable fields.
 */
public final class RunSnapshot implements ShardSnapshot {
    private final StoreContext context;
    private final Shard shard;
    private final ShardPosition position;
    private final RunVerifier verifier = new RunVerifier();
    private Run @Nullable [] runs;
    private boolean isClosed;

    /** As of the capture, because later merges and flushes may move the ends of the runs, and reclaim more. */
    private final List<RunSummary> summaries = new ArrayList<>();

    private final Map<Run, Long> reclaimedExpiries = new HashMap<>();

    /** The digest whose last page has not been read. Only the thread that uses the snapshot accesses it. */
    private @Nullable RunDigest unfinishedDigest;

    public RunSnapshot(StoreContext context, Shard shard) {
        this.context = context;
        this.shard = shard;
        position = shard.position;
    }

    /** The caller holds the lock, and the shard's runs represent exactly the snapshot's position. */
    public void captureRuns() {
        if (!isClosed) {
            runs = shard.view.runs();
            for (Run run : runs) {
                run.addReference();
                reclaimedExpiries.put(run, run.getReclaimedExpiry());
                summaries.add(
                        0,
                        new RunSummary(
                                RunParts.getRunId(run),
                                run.getEndCheckpoint(),
                                run.getStatistics().dataBytes(),
                                run.getReclaimedExpiry(),
                                run.getContentHash(),
                                run.getBoundary().idleSince()));
            }
        }
    }

    @Override
    public ShardPosition getPosition() {
        return position;
    }

    @Override
    public boolean scanEntries(ScanRange range, ByteWriter entries) {
        return readRuns(captured -> RangeScanner.scanRuns(
                captured, run -> Objects.requireNonNull(reclaimedExpiries.get(run)), range, entries));
    }

    @Override
    public PageDigest digestEntries(DigestScope scope, long expiryLimit, byte[] fromKey, int maxBytes) {
        long limit = Math.max(position.watermark(), expiryLimit);
        return readRuns(captured -> {
            RunDigest digest = unfinishedDigest;
            unfinishedDigest = null;
            if (digest == null || !digest.isContinuedBy(scope, limit, fromKey)) {
                List<Run> oldestFirst = new ArrayList<>(List.of(captured));
                Collections.reverse(oldestFirst);
                digest = new RunDigest(context.hasher(), oldestFirst, summaries, scope, limit, fromKey);
            }
            PageDigest page = digest.digestPage(maxBytes);
            unfinishedDigest = page.nextKey().length == 0 ? null : digest;
            return page;
        });
    }

    @Override
    public List<RunSummary> listRuns() {
        return readRuns(captured -> List.copyOf(summaries));
    }

    @Override
    public long verifyChecksums(long maxBytes) {
        return readRuns(captured -> verifier.verifyNextParts(captured, maxBytes));
    }

    @Override
    public RunPage readRun(RunQuery query, long maxBytes) {
        RunSpan span = new RunSpan(CheckpointId.INITIAL, position.checkpoint());
        return readRuns(captured -> Arrays.stream(captured)
                .filter(run -> RunParts.getRunId(run) == query.runId())
                .findFirst()
                .map(run -> RunPages.readPage(run, span, query.partIndex(), maxBytes))
                .orElse(RunPage.createEmpty(Availability.UNAVAILABLE)));
    }

    /** Waits for the capture, and keeps the runs allocated while {@code reader} uses them. */
    private <T> T readRuns(Function<Run[], T> reader) {
        Run[] captured;
        ReadEpochs.Epoch epoch;
        try (var unused = context.lock().acquire()) {
            context.lock().waitUntil(() -> runs != null || isClosed);
            if (runs == null) {
                throw new IllegalStateException("Cannot read the closed snapshot of shard=" + shard.id);
            }
            shard.checkIntact();
            captured = runs;
            epoch = context.readEpochs().beginRead();
        }
        try {
            return reader.apply(captured);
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
