package io.keylane.store.lsm.transfer;

import io.keylane.store.ShardPosition;
import io.keylane.store.lsm.compaction.Compactor;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.run.Run;
import java.util.Arrays;

/**
 * Merges the runs of a restore into one with this store's filters and format. The compactor does that for a shard that
 * no reader and no manifest knows. Callers hold the {@code StoreLock}.
 */
final class RunRewrite {
    private final StoreContext context;
    private final Compactor compactor;

    private final ShardPosition position;
    private Shard shard;
    private boolean isStarted;

    RunRewrite(StoreContext context, Compactor compactor, long shardId, ShardPosition position) {
        this.context = context;
        this.compactor = compactor;
        this.shard = new Shard(shardId);
        this.position = position;
    }

    /** {@code runs} are newest first. The caller repeats this, because the compactor retries only the store's shards. */
    void requestMerge(Run[] runs) {
        context.lock().checkRunning();

        if (isStarted) {
            compactor.addCandidate(shard);
        } else {
            isStarted = true;
            Arrays.stream(runs).forEach(Run::addReference);
            shard.isRestore = true;
            shard.setRuns(runs, position);
            compactor.requestFullMerge(shard);
        }
    }

    boolean isComplete() {
        return compactor.getPurgeCount(shard) > 0;
    }

    boolean hasFailed() {
        return shard.corruption != null;
    }

    /** Cancels a running merge, returns the references to the current runs, and resets the rewrite. */
    Run[] takeRuns() {
        Run[] runs = shard.view.runs();
        shard.isDeleted = true;
        shard = new Shard(shard.id);
        isStarted = false;
        return runs;
    }
}
