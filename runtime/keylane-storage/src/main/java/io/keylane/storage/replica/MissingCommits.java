package io.keylane.storage.replica;

import java.util.Map;
import java.util.TreeMap;

/**
 * The owned shards that lack a commit of their own, and since when each such commit is known. Lanes commit separately, so the job's
 * common commit may stand still while one of its shards falls behind.
 *
 * <p>Thread ownership: that of {@link JobReplica}.
 */
final class MissingCommits {
    private record Gap(ShardReplica shard, CommitSamples samples) {}

    private final Map<Integer, Gap> gapsByShard = new TreeMap<>();

    /** Follows each rise of the shard's known commit. */
    void checkShard(ShardReplica shard) {
        if (lacksCommit(shard)) {
            gapsByShard.computeIfAbsent(shard.getIndex(), index -> new Gap(shard, new CommitSamples()));
        }
    }

    /** Called periodically. */
    void sampleCommits(long nowNanos, long maxAgeNanos) {
        gapsByShard.values().removeIf(gap -> !lacksCommit(gap.shard));
        gapsByShard
                .values()
                .forEach(gap -> gap.samples.addSample(gap.shard.lineage.getCommit(), nowNanos, maxAgeNanos));
    }

    boolean lacksCommitKnownAt(ShardReplica shard, long nanos) {
        Gap gap = gapsByShard.get(shard.getIndex());
        return gap != null && gap.samples.findCommitKnownAt(nanos).isAfter(shard.committed);
    }

    boolean hasShardWithoutCommitKnownAt(long nanos) {
        return gapsByShard.values().stream().anyMatch(gap -> lacksCommitKnownAt(gap.shard, nanos));
    }

    private static boolean lacksCommit(ShardReplica shard) {
        return shard.lineage.getCommit().isAfter(shard.committed) && shard.isOwned();
    }
}
