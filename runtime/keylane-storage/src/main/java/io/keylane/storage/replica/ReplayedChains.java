package io.keylane.storage.replica;

import java.util.ArrayList;
import java.util.List;

/**
 * The parts of one shard's chain that a replay finds outside its history. A repair appends the segments of a gap behind later
 * ones, so a log can hold all unpublished outboxes, but not in order.
 *
 * <p>Thread ownership: the log loop, during recovery.
 */
final class ReplayedChains {
    private final ShardReplica shard;
    private final ShardHistory history;
    private final List<ShardHistory> endedChains = new ArrayList<>();

    /** Takes the records that follow later ones in the log. */
    final ShardReplica repairedShard;

    ReplayedChains(int jobId, ShardReplica shard) {
        this.shard = shard;
        history = shard.getHistory();
        repairedShard = new ShardReplica(jobId, shard.getIndex());
        history.collectEndedChains(endedChains);
        repairedShard.getHistory().collectEndedChains(endedChains);
    }

    /** Ends the replay, and gives the history the unpublished outboxes that it lacks, as far as they have no gap. */
    void restoreOutboxes(KnownProgress progress) {
        history.collectEndedChains(null);
        endedChains.add(repairedShard.getHistory());
        boolean hasGrown = true;
        while (hasGrown && history.getOutboxFloorEpoch() > progress.getPublishedEpoch()) {
            hasGrown = endedChains.stream()
                    .anyMatch(chain ->
                            history.tryPrependOutboxes(chain, checkpoint -> progress.isCommitted(shard, checkpoint)));
        }
    }
}
