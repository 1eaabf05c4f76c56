package io.keylane.engine.broadcast;

import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The versions of one key, ordered by activation time and partition, so that the order in which partitions are read has no effect. The
 * newest is inline, because most keys have only that one. One thread writes, and any thread reads.
 *
 * <p>A log compacts each encoding of a key separately, so a tombstone removes only the value of its own variant. A key has the newest value
 * that any variant has; compaction then changes no result.
 *
 * @param variant see {@link io.keylane.api.broadcast.BroadcastUpdate#keyVariant}
 * @param next the versions of the key's next variant
 */
record KeyVersions(
        long timeMillis,
        int partition,
        Object value,
        @Nullable ConcurrentSkipListMap<Position, Object> older,
        int variant,
        @Nullable KeyVersions next) {
    /** The values that are not the job's. */
    enum Marker {
        ABSENT,
        /** Compaction may have removed the key's last valid record or its tombstone. */
        UNKNOWN
    }

    record Position(long timeMillis, int partition) {
        static final Comparator<Position> ORDER =
                Comparator.comparingLong(Position::timeMillis).thenComparingInt(Position::partition);

        static Position createLast(long timeMillis) {
            return new Position(timeMillis, Integer.MAX_VALUE);
        }
    }

    static @Nullable KeyVersions findVariant(@Nullable KeyVersions first, int variant) {
        return first == null || first.variant == variant ? first : findVariant(first.next, variant);
    }

    /** Returns the replacement of {@code first}. The version replaces an earlier one of its variant at the same position. */
    static KeyVersions addVersion(@Nullable KeyVersions first, int variant, Position position, Object value) {
        if (first == null) {
            return new KeyVersions(position.timeMillis, position.partition, value, null, variant, null);
        }
        return first.variant == variant
                ? first.addVersion(position, value)
                : first.withNext(addVersion(first.next, variant, position, value));
    }

    private KeyVersions addVersion(Position added, Object newValue) {
        var newest = new Position(timeMillis, partition);
        if (added.equals(newest)) {
            return new KeyVersions(timeMillis, partition, newValue, older, variant, next);
        }
        var history = older == null ? new ConcurrentSkipListMap<Position, Object>(Position.ORDER) : older;
        if (Position.ORDER.compare(added, newest) < 0) {
            history.put(added, newValue);
            return new KeyVersions(timeMillis, partition, value, history, variant, next);
        }
        history.put(newest, value);
        return new KeyVersions(added.timeMillis, added.partition, newValue, history, variant, next);
    }

    private KeyVersions withNext(@Nullable KeyVersions newNext) {
        return new KeyVersions(timeMillis, partition, value, older, variant, newNext);
    }

    /** Returns whether this variant has a version in {@code searchedPartition}. */
    boolean hasVersionIn(int searchedPartition) {
        return partition == searchedPartition
                || (older != null
                        && older.descendingKeySet().stream()
                                .anyMatch(position -> position.partition == searchedPartition));
    }

    /** Returns whether any variant may have its first version in a partition after {@code startMillis}, and by {@code endMillis}. */
    boolean hasFirstVersionBetween(long startMillis, long endMillis) {
        Map.Entry<Position, Object> former = findVersion(startMillis);
        Stream<Position> olderPositions = older == null
                ? Stream.empty()
                : older
                        .navigableKeySet()
                        .subSet(Position.createLast(startMillis), Position.createLast(endMillis))
                        .stream();
        return Stream.concat(olderPositions, Stream.of(new Position(timeMillis, partition)))
                        .filter(position -> position.timeMillis > startMillis && position.timeMillis <= endMillis)
                        .anyMatch(position -> former == null || position.partition != former.getKey().partition)
                || (next != null && next.hasFirstVersionBetween(startMillis, endMillis));
    }

    /** Returns the version of this variant that applies at {@code readTimeMillis}, or null. */
    Map.@Nullable Entry<Position, Object> findVersion(long readTimeMillis) {
        if (readTimeMillis >= timeMillis) {
            return Map.entry(new Position(timeMillis, partition), value);
        }
        return older == null ? null : older.floorEntry(Position.createLast(readTimeMillis));
    }

    Object findValue(long readTimeMillis) {
        if (next == null && readTimeMillis >= timeMillis) {
            return value;
        }
        Position newest = null;
        Object result = Marker.ABSENT;
        for (KeyVersions versions = this; versions != null; versions = versions.next) {
            Map.Entry<Position, Object> version = versions.findVersion(readTimeMillis);
            if (version != null && version.getValue() != Marker.ABSENT) {
                int order = newest == null ? 1 : Position.ORDER.compare(version.getKey(), newest);
                if (order >= 0) {
                    newest = version.getKey();
                    // Positions do not order two variants within one millisecond.
                    result = order == 0 ? Marker.UNKNOWN : version.getValue();
                }
            }
        }
        return result;
    }

    /** Returns the latest activation time that is at most {@code readTimeMillis}, or {@link Long#MIN_VALUE}. */
    long findPreviousActivation(long readTimeMillis) {
        Map.Entry<Position, Object> version = findVersion(readTimeMillis);
        return Math.max(
                version == null ? Long.MIN_VALUE : version.getKey().timeMillis(),
                next == null ? Long.MIN_VALUE : next.findPreviousActivation(readTimeMillis));
    }

    /** Returns the earliest activation time after {@code readTimeMillis}, or {@link Long#MAX_VALUE}. */
    long findNextActivation(long readTimeMillis) {
        long otherMillis = next == null ? Long.MAX_VALUE : next.findNextActivation(readTimeMillis);
        if (readTimeMillis >= timeMillis) {
            return otherMillis;
        }
        Position position = older == null ? null : older.higherKey(Position.createLast(readTimeMillis));
        return Math.min(otherMillis, position == null ? timeMillis : position.timeMillis());
    }

    /** Drops what no read from {@code startMillis} on needs. Returns the replacement of this object, or null if nothing remains. */
    @Nullable
    KeyVersions dropHistory(long startMillis) {
        KeyVersions remaining = next == null ? null : next.dropHistory(startMillis);
        if (startMillis >= timeMillis) {
            return value == Marker.ABSENT
                    ? remaining
                    : new KeyVersions(timeMillis, partition, value, null, variant, remaining);
        }
        Position first = older == null ? null : older.floorKey(Position.createLast(startMillis));
        if (older != null && first != null) {
            older.headMap(first).clear();
        }
        return withNext(remaining);
    }
}
