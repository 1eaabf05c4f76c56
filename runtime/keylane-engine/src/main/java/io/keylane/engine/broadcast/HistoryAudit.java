package io.keylane.engine.broadcast;

import io.keylane.api.broadcast.BroadcastUpdate;
import io.keylane.api.broadcast.PlacementCheck;
import io.keylane.engine.broadcast.KeyVersions.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Derives from the records of one load which reads they cannot answer. The log's present settings do not prove that it had them before.
 * Thread ownership: the follower's loop.
 */
final class HistoryAudit<T> {
    /** Untimed records at the start of a partition precede all append times, and keep the order of their own times. */
    private static final long UNTIMED_BASE_MILLIS = Long.MIN_VALUE / 2;

    private static final class Partition {
        /** The time up to which records were removed. */
        long removalMillis = Long.MIN_VALUE;

        /** The latest time of a key's first record that compaction may have reached. */
        long firstVersionMillis = Long.MIN_VALUE;

        /** The time of a record whose predecessor remains, so that compaction has reached neither it nor a later one. */
        long uncompactedMillis = Long.MIN_VALUE;

        long lastAppendMillis = Long.MIN_VALUE;

        /** The time by which the untimed records since {@code lastAppendMillis} were appended. */
        long untimedMillis = Long.MIN_VALUE;
    }

    /** An invalid record without a valid predecessor. Compaction keeps the last record of a key, also if that is invalid. */
    private record InvalidRecord(Object key, int variant, int partition, long timeMillis) {}

    private final BroadcastTable table;
    private final PlacementCheck<T> placement;
    private final long delayMillis;
    private final Map<Integer, Partition> partitions = new HashMap<>();
    private final List<InvalidRecord> invalidRecords = new ArrayList<>();

    HistoryAudit(BroadcastTable table, PlacementCheck<T> placement, long delayMillis) {
        this.table = table;
        this.placement = placement;
        this.delayMillis = delayMillis;
    }

    void addRemoval(int partition, long maxTimeMillis) {
        Partition state = getPartition(partition);
        state.removalMillis = Math.max(state.removalMillis, maxTimeMillis);
    }

    /** Precedes the record's addition to the table. Returns the time that orders it. */
    long addRecord(int partition, T record, BroadcastUpdate<?, ?> update) {
        Partition state = getPartition(partition);
        long timeMillis = update.isUntimed() ? addUntimedRecord(state, update) : addTimedRecord(state, update);
        placement.addRecord(record, timeMillis);
        Object key = update.key();
        if (key == null || state.removalMillis == Long.MIN_VALUE) {
            return timeMillis;
        }
        int variant = update.keyVariant();
        if (update.failure() != null && !table.hasVersion(key, variant, partition)) {
            invalidRecords.add(new InvalidRecord(key, variant, partition, timeMillis));
        }
        if (state.uncompactedMillis < state.removalMillis) {
            if (table.hasVersion(key, variant, partition)) {
                state.uncompactedMillis = timeMillis;
            } else {
                state.firstVersionMillis = Math.max(state.firstVersionMillis, timeMillis);
            }
        }
        return timeMillis;
    }

    private static long addUntimedRecord(Partition state, BroadcastUpdate<?, ?> update) {
        if (state.lastAppendMillis != Long.MIN_VALUE) {
            // Workers may have answered without this record, whatever time its producer has given it.
            state.untimedMillis = Long.MAX_VALUE;
            return state.lastAppendMillis;
        }
        state.untimedMillis = Math.max(state.untimedMillis, update.timeMillis());
        return UNTIMED_BASE_MILLIS + Math.min(update.timeMillis(), Long.MAX_VALUE / 4);
    }

    private long addTimedRecord(Partition state, BroadcastUpdate<?, ?> update) {
        if (state.untimedMillis != Long.MIN_VALUE) {
            table.raiseHistoryStart(Math.min(state.untimedMillis, update.timeMillis()));
            state.untimedMillis = Long.MIN_VALUE;
        }
        state.lastAppendMillis = update.timeMillis();
        return update.timeMillis();
    }

    /** Makes the table refuse each read whose result could depend on a removed or untimed record. */
    void restrictTable(long nowMillis) {
        long removalMillis = Long.MIN_VALUE;
        for (Partition state : partitions.values()) {
            table.raiseHistoryStart(Math.min(state.untimedMillis, nowMillis));
            removalMillis = Math.max(removalMillis, state.removalMillis);
        }
        if (removalMillis == Long.MIN_VALUE) {
            return;
        }
        // The delay covers the skew of the clocks.
        long limitMillis = table.computeCompactionLimit(nowMillis) + delayMillis;
        long replacementMillis = Math.max(limitMillis, removalMillis);
        table.raiseHistoryStart(replacementMillis + delayMillis);
        // After a removal that the present settings do not permit, a key's first record may have replaced others.
        if (removalMillis > limitMillis) {
            for (Partition state : partitions.values()) {
                replacementMillis = Math.max(replacementMillis, state.firstVersionMillis);
            }
            table.setMaxReplacementTime(replacementMillis + delayMillis);
        }
        for (InvalidRecord invalid : invalidRecords) {
            if (invalid.timeMillis <= replacementMillis) {
                table.addUnknownVersion(
                        invalid.key,
                        invalid.variant,
                        new Position(invalid.timeMillis + delayMillis, invalid.partition));
            }
        }
        invalidateMovedValues();
    }

    /** The tombstone of a moved key may be among the records that another partition has lost since the key's value. */
    private void invalidateMovedValues() {
        long movedMillis = placement.getMaxMovedTimeMillis();
        if (movedMillis != Long.MIN_VALUE) {
            table.invalidateValues(position -> {
                long timeMillis = position.timeMillis() - delayMillis;
                return timeMillis <= movedMillis
                        && partitions.entrySet().stream()
                                .anyMatch(other -> other.getKey() != position.partition()
                                        && other.getValue().removalMillis >= timeMillis);
            });
        }
    }

    private Partition getPartition(int partition) {
        return partitions.computeIfAbsent(partition, unused -> new Partition());
    }
}
