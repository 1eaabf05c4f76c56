package io.keylane.protocol;

import java.util.List;

/**
 * The commits of single shards that a storage node has acted on, in a size that does not grow with the shards.
 *
 * @param common with {@code leadSum}, identifies the highest {@link ShardCommits} of a directive
 * @param laterCommits by shard, the applied checkpoints that neither this directive nor a commit by their lane covers
 */
public record KnownLeads(CheckpointId common, long leadSum, List<ShardCommit> laterCommits) {
    /** A checkpoint that one shard has committed. */
    public record ShardCommit(int shard, CheckpointId checkpoint) {}

    public boolean hasLaterDirective(ShardCommits commits) {
        return common.equals(commits.common()) ? leadSum > commits.sumLeads() : common.isAfter(commits.common());
    }

    public boolean isAfter(ShardCommits commits) {
        return hasLaterDirective(commits)
                || laterCommits.stream()
                        .anyMatch(later -> later.checkpoint().isAfter(commits.getCommit(later.shard())));
    }
}
