package io.keylane.engine.timer;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The loaded timers of one shard: all that are below {@code bound} and not yet due. Changes wait in a log until the
 * cursor is about to reach them, so most timers are inserted in bulk, and one that is deleted in time costs little.
 */
final class ShardTimers {
    static final long NO_SCAN = Long.MAX_VALUE;

    /** The position among the shards of the task. */
    final int index;

    final int shard;

    /** The sort key of this object in its task: the last value of {@link #computeHead}. */
    byte[] head;

    /** The floor of the outstanding scan. */
    long scanFloorEpoch = NO_SCAN;

    private final long budgetBytes;
    private final SortedTimers timers = new SortedTimers();
    private byte[] bound;

    /** Changes below {@code bound}, in the format of {@code Entries}. Empty whenever {@code bound} changes. */
    private ByteWriter log = new ByteWriter(0);

    /** The earliest time in {@code log}. */
    private long logTimeMillis = Long.MAX_VALUE;

    ShardTimers(int index, int shard, byte[] bound, long budgetBytes) {
        this.index = index;
        this.shard = shard;
        this.bound = bound;
        this.head = bound;
        this.budgetBytes = budgetBytes;
    }

    byte[] getBound() {
        return bound;
    }

    long getByteCount() {
        return timers.getByteCount() + log.getArray().length;
    }

    /** Returns whether the next page should be loaded. */
    boolean isLow() {
        return timers.getByteCount() <= budgetBytes / 4 && !Arrays.equals(bound, TimerCursor.END_BOUND);
    }

    /** Applies a change if the timer is in the loaded range. Returns whether the head may have changed. */
    boolean changeTimer(byte[] timerKey, boolean isSet) {
        if (Arrays.compareUnsigned(timerKey, bound) >= 0) {
            return false;
        }
        long timeMillis = StorageKeys.getTimerTime(timerKey);
        boolean isEarliest = timeMillis < logTimeMillis || log.getSize() == 0;
        logTimeMillis = Math.min(logTimeMillis, timeMillis);
        TimerChanges.writeEntry(log, timerKey, 0, timerKey.length, isSet);
        if (log.getSize() > budgetBytes / 4) {
            applyLog();
            return true;
        }
        return isEarliest;
    }

    /** Returns a key that the cursor cannot pass yet: the first timer, the start of the log's time, or the bound. */
    byte[] computeHead() {
        byte[] first = timers.isEmpty() ? bound : timers.getFirstKey();
        if (log.getSize() == 0) {
            return first;
        }
        // A loaded timer is above the cursor, so its time is above the lowest possible one.
        byte[] logStart = StorageKeys.getTimerUpperBound(logTimeMillis - 1);
        return Arrays.compareUnsigned(logStart, first) < 0 ? logStart : first;
    }

    /** Applies the log if it has a change at or before {@code timeMillis}, and returns whether it did. */
    boolean applyLogThrough(long timeMillis) {
        if (logTimeMillis > timeMillis || log.getSize() == 0) {
            return false;
        }
        applyLog();
        return true;
    }

    /** Ignores the log. */
    int countTimersBelow(byte[] timerKey) {
        return timers.countKeysBelow(timerKey);
    }

    boolean hasSortedTimers() {
        return !timers.isEmpty();
    }

    void removeFirstTimer() {
        timers.removeFirstKey();
    }

    /** Extends the loaded range by a page that starts at {@code fromKey}, overlaid with later changes. */
    void addPage(byte[] fromKey, byte[] entries, boolean isLast, Iterable<TimerChanges> laterChanges) {
        applyLog();
        // If timers were unloaded since the request, the page is not adjacent to the loaded range.
        if (!Arrays.equals(fromKey, bound)) {
            return;
        }
        NavigableMap<byte[], Boolean> changes = readChanges(new ByteReader(entries));
        // Appending a zero byte gives the next possible key.
        bound = isLast ? TimerCursor.END_BOUND : Arrays.copyOf(changes.lastKey(), changes.lastKey().length + 1);
        for (TimerChanges epochChanges : laterChanges) {
            epochChanges.forEachChange(shard, fromKey, bound, changes::put);
        }
        applyChanges(changes);
    }

    private void applyLog() {
        if (log.getSize() > 0) {
            applyChanges(readChanges(new ByteReader(log.getArray(), 0, log.getSize())));
            log = new ByteWriter(0);
            logTimeMillis = Long.MAX_VALUE;
        }
    }

    /** Also unloads the latest timers that exceed the budget. */
    private void applyChanges(NavigableMap<byte[], Boolean> changes) {
        timers.applyChanges(changes);
        bound = Objects.requireNonNullElse(timers.truncateKeys(budgetBytes / 4 * 3), bound);
    }

    /** Returns whether each timer is set by its last entry. */
    private static NavigableMap<byte[], Boolean> readChanges(ByteReader reader) {
        NavigableMap<byte[], Boolean> changes = new TreeMap<>(Arrays::compareUnsigned);
        EntryCursor entry = new EntryCursor();
        while (reader.getRemainingBytes() > 0) {
            entry.readEntry(reader);
            changes.put(
                    Arrays.copyOfRange(reader.getArray(), entry.getKeyOffset(), entry.getCellOffset()),
                    entry.isPresent());
        }
        return changes;
    }
}
