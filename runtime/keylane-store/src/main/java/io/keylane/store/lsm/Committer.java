package io.keylane.store.lsm;

import io.keylane.store.ShardPosition;
import io.keylane.store.run.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Makes flushes, compactions and deletions durable, in groups: it syncs the data file, replaces the manifest, and only
 * then frees the runs that the previous manifest needed. The {@link StoreLock} guards all fields.
 */
final class Committer {
    /** The data file is synced this often, because a large burst of writes would delay the node's log. */
    private static final long SYNC_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A longer wait saves manifests, but holds more obsolete runs. */
    private static final int SYNC_INTERVALS_PER_COMMIT = 4;

    private record ShardState(Shard shard, Manifest.ShardEntry entry) {
        ShardState(Shard shard) {
            this(shard, new Manifest.ShardEntry(shard.id, shard.flushedPosition, listRuns(shard)));
        }

        private static List<Manifest.RunEntry> listRuns(Shard shard) {
            List<Manifest.RunEntry> runs = new ArrayList<>();
            for (Run run : shard.view.runs()) {
                runs.add(new Manifest.RunEntry(run.getReference(), run.getEndCheckpoint()));
            }
            return runs;
        }
    }

    private final StoreContext context;
    private final StoreLock lock;
    private final List<Run> obsoleteRuns = new ArrayList<>();
    private long obsoleteMemoryBytes;
    private long changeCount;
    private long awaitedChangeCount;
    private long committedChangeCount;

    Committer(StoreContext context) {
        this.context = context;
        lock = context.lock();
    }

    /** Records a change that removed {@code removedRuns} from a shard. The caller holds the lock. */
    void recordChange(List<Run> removedRuns) {
        obsoleteRuns.addAll(removedRuns);
        changeCount++;
        for (Run run : removedRuns) {
            obsoleteMemoryBytes += run.getDirectoryMemoryBytes() + run.getFilterBytes();
        }
        if (obsoleteMemoryBytes > context.budget().getMaxObsoleteBytes()) {
            requestCommit();
        }
    }

    /** Has the recorded changes committed without delay. The caller holds the lock. */
    void requestCommit() {
        awaitedChangeCount = changeCount;
    }

    /** The caller holds the lock. */
    void waitForCommit() {
        requestCommit();
        long requiredCount = changeCount;
        lock.waitUntil(() -> committedChangeCount >= requiredCount);
    }

    /** Returns when the data file's changes are due to be committed. */
    private void waitForDueChanges() {
        lock.waitUntil(() -> changeCount > committedChangeCount);
        BooleanSupplier isAwaited = () -> awaitedChangeCount > committedChangeCount;
        for (int interval = 1;
                !lock.waitUntil(isAwaited, SYNC_INTERVAL_NANOS) && interval < SYNC_INTERVALS_PER_COMMIT;
                interval++) {
            context.disk().syncData();
        }
    }

    /** Waits for changes and commits them. Only the commit thread calls this. */
    void commitNextChanges() {
        List<ShardState> states;
        List<Run> releasedRuns;
        long capturedChangeCount;
        waitForDueChanges();
        try (var unused = lock.acquire()) {
            // The runs of an unfinished import stay out of the manifest, so a restart discards them.
            states = context.shards().listShards().stream()
                    .filter(shard -> !shard.flushedPosition.equals(ShardPosition.INITIAL))
                    .map(ShardState::new)
                    .toList();
            releasedRuns = List.copyOf(obsoleteRuns);
            obsoleteRuns.clear();
            obsoleteMemoryBytes = 0;
            capturedChangeCount = changeCount;
        }
        Manifest manifest = new Manifest(
                context.hasher().seed(), states.stream().map(ShardState::entry).toList());
        context.disk().syncData();
        context.disk().replaceManifest(manifest.encode());
        context.runs().releaseRuns(releasedRuns);
        try (var unused = lock.acquire()) {
            states.forEach(
                    state -> state.shard().durablePosition = state.entry().position());
            committedChangeCount = capturedChangeCount;
        }
    }
}
