package io.keylane.kafka.client;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.IntToLongFunction;

/**
 * Decides whether a leader's log has all records that any later leader can have. After an election, a replica keeps the former leader's
 * unreplicated records until it fetches from the new one. If Kafka elects it before that, they are committed with their old append times.
 * Kafka elects an in-sync replica, and also a former one while fewer than {@code min.insync.replicas} are in sync.
 *
 * <p>Thread ownership: the consumer's thread.
 */
final class TruncationCheck {
    private static final class LeaderEpoch {
        final int number;
        final long firstCheckMillis;
        final Set<Integer> truncatedReplicaIds = new HashSet<>();
        boolean hasPassed;

        LeaderEpoch(int number, long firstCheckMillis) {
            this.number = number;
            this.firstCheckMillis = firstCheckMillis;
            hasPassed = number == 0;
        }
    }

    private final Map<Integer, LeaderEpoch> epochsByPartition = new HashMap<>();
    private final IntSupplier getMinInSyncCount;
    private final IntToLongFunction getMaxLagMillis;

    /** The functions may overestimate the topic's {@code min.insync.replicas} and a broker's {@code replica.lag.time.max.ms}. */
    TruncationCheck(IntSupplier getMinInSyncCount, IntToLongFunction getMaxLagMillis) {
        this.getMaxLagMillis = getMaxLagMillis;
        this.getMinInSyncCount = getMinInSyncCount;
    }

    /** {@code endOffsetsByReplica} has the log end offsets that the leader and other replicas have reported in the epoch of {@code replicas}. */
    boolean checkPartition(
            int partition, ClusterView.Partition replicas, Map<Integer, Long> endOffsetsByReplica, long nowMillis) {
        LeaderEpoch epoch = epochsByPartition.get(partition);
        if (epoch == null || epoch.number != replicas.leaderEpoch()) {
            epoch = new LeaderEpoch(replicas.leaderEpoch(), nowMillis);
            epochsByPartition.put(partition, epoch);
        }
        if (!epoch.hasPassed) {
            // A diverged record below the leader's end offset is replaced before a reader gets that far.
            long leaderEndOffset = endOffsetsByReplica.getOrDefault(replicas.leaderId(), -1L);
            for (Map.Entry<Integer, Long> replica : endOffsetsByReplica.entrySet()) {
                if (replica.getValue() <= leaderEndOffset) {
                    epoch.truncatedReplicaIds.add(replica.getKey());
                }
            }
            int inSyncCount = replicas.inSyncReplicas().size();
            // A replica that stays in sync for 1.5 times the leader's maximum lag has fetched from it.
            epoch.hasPassed = (inSyncCount >= replicas.replicas().size() || inSyncCount >= getMinInSyncCount.getAsInt())
                    && (epoch.truncatedReplicaIds.containsAll(replicas.inSyncReplicas())
                            || nowMillis - epoch.firstCheckMillis
                                    >= 1.5 * getMaxLagMillis.applyAsLong(replicas.leaderId()));
        }
        return epoch.hasPassed;
    }
}
