package io.keylane.simulation.cluster;

import io.keylane.protocol.format.Entries;
import io.keylane.store.ShardPosition;
import io.keylane.store.StateStore;
import io.keylane.store.StoreRuntime;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Rewrites a shard as several runs that end at one checkpoint, and represent it only together. Version 0.1.0 stored
 * each repaired shard in this way.
 */
final class SplitRuns {
    private SplitRuns() {}

    /** {@code entries} are all entries of the shard. */
    static void rewriteShard(
            StateStore store, StoreRuntime.Scheduler scheduler, long shard, byte[] entries, RandomGenerator random) {
        ShardPosition position = store.getPosition(shard);
        store.deleteShard(shard);
        for (int start = 0, end = 0; start < entries.length; start = end) {
            int minEnd = random.nextInt(start, entries.length);
            while (end <= minEnd) {
                end = Entries.findEntryEnd(entries, end);
            }
            store.applySegment(shard, ShardPosition.INITIAL, Arrays.copyOfRange(entries, start, end));
            store.requestFlush();
        }
        store.applySegment(shard, position, new byte[0]);
        store.requestFlush();
        scheduler.runUntil(() -> store.getDurablePosition(shard).equals(position));
    }
}
