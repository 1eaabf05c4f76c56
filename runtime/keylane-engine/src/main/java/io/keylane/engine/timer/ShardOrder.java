package io.keylane.engine.timer;

import io.keylane.protocol.format.StorageKeys;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** A tournament tree that finds the shard with the lowest head. It stores no references, and loads a head only if times are equal. */
final class ShardOrder {
    private final ShardTimers[] shards;
    private final long[] headTimes;

    /** Node n has the children 2n and 2n + 1, and holds the index of its lowest shard. The leaves start at the shard count. */
    private final int[] winners;

    /** {@code allShards} is in the order of {@link ShardTimers#index}. */
    ShardOrder(List<ShardTimers> allShards) {
        shards = allShards.toArray(ShardTimers[]::new);
        headTimes = new long[shards.length];
        winners = new int[2 * shards.length];
        Arrays.setAll(winners, node -> Math.max(0, node - shards.length));
        allShards.forEach(this::updateShard);
    }

    ShardTimers getFirstShard() {
        return shards[winners[1]];
    }

    /** Visits the shards whose head is at or before {@code timeMillis}. {@code action} may update its shard. */
    void forEachShardThrough(long timeMillis, Consumer<ShardTimers> action) {
        for (int index = 0; index < shards.length; index++) {
            if (headTimes[index] <= timeMillis) {
                action.accept(shards[index]);
            }
        }
    }

    /** Follows a change of {@code timers.head}. */
    void updateShard(ShardTimers timers) {
        // Only the bound after all timers has no time.
        headTimes[timers.index] = timers.head.length == TimerCursor.END_BOUND.length
                ? Long.MAX_VALUE
                : StorageKeys.getTimerTime(timers.head);
        for (int node = (shards.length + timers.index) / 2; node > 0; node /= 2) {
            winners[node] = selectLowerShard(winners[2 * node], winners[2 * node + 1]);
        }
    }

    private int selectLowerShard(int firstIndex, int secondIndex) {
        if (headTimes[firstIndex] != headTimes[secondIndex]) {
            return headTimes[firstIndex] < headTimes[secondIndex] ? firstIndex : secondIndex;
        }
        int order = Arrays.compareUnsigned(shards[firstIndex].head, shards[secondIndex].head);
        return order < 0 || (order == 0 && firstIndex < secondIndex) ? firstIndex : secondIndex;
    }
}
