package io.keylane.engine.timer;

import java.util.Arrays;
import java.util.TreeSet;

/** The loaded timers of one shard: all that are below {@code bound} and not yet due. */
final class ShardTimers {
    static final long NO_SCAN = Long.MAX_VALUE;

    /** The heap size of a tree node and an array header. */
    static final int TIMER_OVERHEAD_BYTES = 64;

    final int shard;
    final TreeSet<byte[]> timers = new TreeSet<>(Arrays::compareUnsigned);
    byte[] bound;

    /** The first timer or, without one, the bound. The cursor cannot pass it. Sorts this object in its task. */
    byte[] head;

    long byteCount;

    /** The floor of the outstanding scan. */
    long scanFloorEpoch = NO_SCAN;

    ShardTimers(int shard, byte[] bound) {
        this.shard = shard;
        this.bound = bound;
        this.head = bound;
    }

    boolean isLoaded(byte[] timerKey) {
        return Arrays.compareUnsigned(timerKey, bound) < 0;
    }

    boolean addTimer(byte[] timerKey) {
        boolean isAdded = timers.add(timerKey);
        byteCount += isAdded ? getByteCount(timerKey) : 0;
        return isAdded;
    }

    boolean removeTimer(byte[] timerKey) {
        boolean isRemoved = timers.remove(timerKey);
        byteCount -= isRemoved ? getByteCount(timerKey) : 0;
        return isRemoved;
    }

    /** Unloads the latest timers, except for the first one. */
    void trimTimers(long maxBytes) {
        while (byteCount > maxBytes && timers.size() > 1) {
            bound = timers.last();
            removeTimer(bound);
        }
    }

    static int getByteCount(byte[] timerKey) {
        return TIMER_OVERHEAD_BYTES + timerKey.length;
    }
}
