package io.keylane.engine.broadcast;

import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The versions of one key, ordered by activation time and partition, so that the order in which partitions are read has no effect. The
 * newest is inline, because most keys have only that one. One thread writes, and any thread reads.
 */
record KeyVersions(
        long timeMillis,
        int partition,
        Object value,
        @Nullable ConcurrentSkipListMap<Position, Object> older) {
    /** The values that are not the job's. */
    enum Marker {
        ABSENT,
        /** Compaction may have removed the key's last valid record. */
        UNKNOWN
    }

    record Position(long timeMillis, int partition) {
        static final Comparator<Position> ORDER =
                Comparator.comparingLong(Position::timeMillis).thenComparingInt(Position::partition);

        static Position createLast(long timeMillis) {
            return new Position(timeMillis, Integer.MAX_VALUE);
        }
    }

    /** Returns the replacement of this object. The version replaces an earlier one at the same position. */
    KeyVersions addVersion(long newTimeMillis, int newPartition, Object newValue) {
        var newest = new Position(timeMillis, partition);
        var added = new Position(newTimeMillis, newPartition);
        if (added.equals(newest)) {
            return new KeyVersions(timeMillis, partition, newValue, older);
        }
        var history = older == null ? new ConcurrentSkipListMap<Position, Object>(Position.ORDER) : older;
        if (Position.ORDER.compare(added, newest) < 0) {
            history.put(added, newValue);
            return new KeyVersions(timeMillis, partition, value, history);
        }
        history.put(newest, value);
        return new KeyVersions(newTimeMillis, newPartition, newValue, history);
    }

    Object findValue(long readTimeMillis) {
        if (readTimeMillis >= timeMillis) {
            return value;
        }
        Map.Entry<Position, Object> version =
                older == null ? null : older.floorEntry(Position.createLast(readTimeMillis));
        return version == null ? Marker.ABSENT : version.getValue();
    }

    /** Returns the latest activation time that is at most {@code readTimeMillis}, or {@link Long#MIN_VALUE}. */
    long findPreviousActivation(long readTimeMillis) {
        if (readTimeMillis >= timeMillis) {
            return timeMillis;
        }
        Position position = older == null ? null : older.floorKey(Position.createLast(readTimeMillis));
        return position == null ? Long.MIN_VALUE : position.timeMillis();
    }

    /** Returns the earliest activation time after {@code readTimeMillis}, or {@link Long#MAX_VALUE}. */
    long findNextActivation(long readTimeMillis) {
        if (readTimeMillis >= timeMillis) {
            return Long.MAX_VALUE;
        }
        Position position = older == null ? null : older.higherKey(Position.createLast(readTimeMillis));
        return position == null ? timeMillis : position.timeMillis();
    }

    /** Drops what no read from {@code startMillis} on needs. Returns the replacement of this object, or null if nothing remains. */
    @Nullable
    KeyVersions dropHistory(long startMillis) {
        if (startMillis >= timeMillis) {
            return value == Marker.ABSENT ? null : new KeyVersions(timeMillis, partition, value, null);
        }
        Position first = older == null ? null : older.floorKey(Position.createLast(startMillis));
        if (older != null && first != null) {
            older.headMap(first).clear();
        }
        return this;
    }
}
