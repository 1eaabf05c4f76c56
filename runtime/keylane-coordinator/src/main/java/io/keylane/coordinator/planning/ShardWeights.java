package io.keylane.coordinator.planning;

import io.keylane.protocol.message.ControlMessage.ShardSize;
import java.util.Arrays;
import java.util.List;

/**
 * The sizes of a job's shards.
 *
 * @param weights how many typical shards each counts for in the balance of the nodes. Nearly all count for one.
 * @param reportedBytes the size of each shard's largest replica, or 0 if it is too small to be reported
 */
public record ShardWeights(int[] weights, long[] reportedBytes) {
    /** {@code sizes} may have several replicas of a shard, and lacks the small shards. */
    public static ShardWeights computeWeights(int shardCount, List<ShardSize> sizes) {
        long[] byteCounts = new long[shardCount];
        sizes.stream()
                .filter(size -> size.shard() < shardCount && size.byteCount() >= ShardSize.MIN_BYTES)
                .forEach(size -> byteCounts[size.shard()] = Math.max(byteCounts[size.shard()], size.byteCount()));
        long medianBytes =
                Math.max(ShardSize.MIN_BYTES, Arrays.stream(byteCounts).sorted().toArray()[(shardCount - 1) / 2]);
        int[] weights = Arrays.stream(byteCounts)
                .mapToInt(byteCount -> (int) Math.max(1, byteCount / medianBytes))
                .toArray();
        return new ShardWeights(weights, byteCounts);
    }
}
