package io.keylane.store.lsm;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import io.keylane.store.run.Run;
import io.keylane.store.ShardPosition;
import java.util.concurrent.TimeUnit;
/**
 * Makes flushes, compactions and deletions durable, in groups: it syncs the data file, replaces the manifest, and only
 * then frees the runs that the previous manifest needed. The lock of the {@link ShardTable} guards all fields.
 */
final class Committer {
    /** Longer delays save syncs, but hold more obsolete runs and make each sync a larger burst of writes. */
    private static final long COMMIT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private record ShardState(Shard shard, ShardPosition position, Run[] runs) {
        Manifest.ShardEntry toManifestEntry() {
            return new Manifest.ShardEntry(shard.id, position, Arrays.stream(runs).map(Run::getReference).toList());
        }
    }

    private final StoreContext context;
    private final ShardTable shards;
    private final List<Run> obsoleteRuns = new ArrayList<>();
    private long changeCount;
    private long awaitedChangeCount;
    private long committedChangeCount;

    Committer(StoreContext context) {
        this.context = context;
        shards = context.shards();
    }

    /** Records a change that removed {@code removedRuns} from a shard. The caller holds the lock. */
    void recordChange(List<Run> removedRuns) {
        obsoleteRuns.addAll(removedRuns);
        changeCount++;
        shards.notifyAll();
    }

    /** Has the recorded changes committed without delay, and waits for that. */
    void waitForCommit() {
        synchronized (shards) {
            long requiredCount = changeCount;
            awaitedChangeCount = requiredCount;
            shards.notifyAll();
            shards.waitUntil(() -> committedChangeCount >= requiredCount);
        }
    }

    /** Waits for changes and commits them. Only the commit thread calls this. */
    void commitNextChanges() {
        List<ShardState> states;
        List<Run> releasedRuns;
        long capturedChangeCount;
        synchronized (shards) {
            shards.waitUntil(() -> changeCount > committedChangeCount);
            shards.waitUntil(() -> awaitedChangeCount > committedChangeCount, COMMIT_DELAY_NANOS);
            // The runs of an unfinished import stay out of the manifest, so a restart discards them.
            states = shards.listShards().stream()
                    .filter(shard -> !shard.flushedPosition.equals(ShardPosition.INITIAL))
                    .map(shard -> new ShardState(shard, shard.flushedPosition, shard.view.runs()))
                    .toList();
            releasedRuns = List.copyOf(obsoleteRuns);
            obsoleteRuns.clear();
            capturedChangeCount = changeCount;
        }
        Manifest manifest = new Manifest(context.hasher().seed(), states.stream().map(ShardState::toManifestEntry).toList());
        context.disk().syncData();
        context.disk().replaceManifest(manifest.encode());
        context.runs().releaseRuns(releasedRuns);
        synchronized (shards) {
            states.forEach(state -> state.shard().durablePosition = state.position());
            committedChangeCount = capturedChangeCount;
            shards.notifyAll();
        }
    }
}
