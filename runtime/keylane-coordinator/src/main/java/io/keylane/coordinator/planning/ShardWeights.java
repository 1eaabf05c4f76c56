package io.keylane.coordinator.planning;

import io.keylane.protocol.message.ControlMessage.ShardSize;
import java.util.Arrays;
import java.util.List;

/** How many typical shards each shard of a job counts for in its placement. Nearly all count for one. */
public final class ShardWeights {
    private ShardWeights() {}

    /** {@code sizes} may have several replicas of a shard, and lacks the small shards. */
    public static int[] computeWeights(int shardCount, List<ShardSize> sizes) {
        long[] byteCounts = new long[shardCount];
        Arrays.fill(byteCounts, ShardSize.MIN_BYTES);
        sizes.stream()
                .filter(size -> size.shard() < shardCount)
                .forEach(size -> byteCounts[size.shard()] = Math.max(byteCounts[size.shard()], size.byteCount()));
        long medianBytes = Arrays.stream(byteCounts).sorted().toArray()[(shardCount - 1) / 2];
        return Arrays.stream(byteCounts)
                .mapToInt(byteCount -> (int) Math.max(1, byteCount / medianBytes))
                .toArray();
    }
}
