package io.keylane.kafka;

import io.keylane.api.connector.ReaderAlignment;
import io.keylane.kafka.client.TopicGrowth;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Decides how far one reader may run ahead of the slowest partition. Added partitions move keys when each producer learns of them,
 * which is near the <b>switch</b>: the timestamp of the first record in an added partition.
 *
 * <ul>
 *   <li>All records up to the switch precede all later ones.
 *   <li>Around the switch, no partition is more than {@link #STEP_MILLIS} ahead of the slowest. Each step takes one checkpoint.
 * </ul>
 *
 * <p>Thread ownership: the task's thread.
 */
final class ReadLimit {
    private static final long STEP_MILLIS = 1000;

    /** A producer's first records after its switch may all belong to old partitions. */
    private static final long BEFORE_SWITCH_MILLIS = 60_000;

    /** Exceeds the producers' default {@code metadata.max.age.ms}. */
    private static final long AFTER_SWITCH_MILLIS = 330_000;

    private record Switch(int oldCount, int newCount, long timestamp) {
        /** Returns whether the default partitioner has selected the record's partition with {@code newCount}, but would not with {@code oldCount}. */
        boolean isMoved(ConsumerRecord<byte[], byte[]> record) {
            return record.partition() >= oldCount
                    || (record.key() != null
                            && RecordPartitioner.hashKey(record.key(), newCount) == record.partition()
                            && RecordPartitioner.hashKey(record.key(), oldCount) != record.partition());
        }
    }

    private final @Nullable ReaderAlignment alignment;
    private @Nullable TopicGrowth growth;
    private List<Switch> switches = List.of();

    /** All partitions have passed the ranges of the switches up to this partition count. */
    private int passedCount;

    /** Without an {@code alignment} there is no limit. */
    ReadLimit(@Nullable ReaderAlignment alignment) {
        this.alignment = alignment;
    }

    /** Must precede the calls for records that were released with {@code newGrowth}. */
    void setGrowth(TopicGrowth newGrowth) {
        if (alignment == null || (switches.isEmpty() && newGrowth.equals(growth))) {
            return;
        }
        growth = newGrowth;
        switches = new ArrayList<>();
        List<Integer> readCounts = alignment.getPartitionCounts();
        long slowest = alignment.getSlowestTimestamp();
        long passedTimestamp = slowest == Long.MAX_VALUE ? System.currentTimeMillis() : slowest;
        for (List<Integer> addition : newGrowth.listAdditions(readCounts)) {
            Long timestamp = newGrowth.findFirstTimestamp(addition);
            int newCount = addition.get(0) + addition.size();
            if (timestamp == null || newCount <= passedCount) {
                continue;
            }
            if (switches.isEmpty() && passedTimestamp >= timestamp + AFTER_SWITCH_MILLIS) {
                passedCount = newCount;
            } else {
                switches.add(new Switch(addition.get(0), newCount, timestamp));
            }
        }
        if (passedCount >= readCounts.get(readCounts.size() - 1)) {
            alignment.finishAlignment();
        }
    }

    /** Returns the timestamp by which {@code record} is ordered. A moved record just before a switch belongs behind it. */
    long getOrderTimestamp(ConsumerRecord<byte[], byte[]> record) {
        long timestamp = record.timestamp();
        for (int index = 0; index < switches.size(); index++) {
            Switch change = switches.get(index);
            if (timestamp <= change.timestamp
                    && timestamp >= change.timestamp - STEP_MILLIS
                    && change.isMoved(record)) {
                timestamp = change.timestamp + 1;
            }
        }
        return timestamp;
    }

    /** It holds for the slowest timestamp itself, so some partition can always advance. */
    boolean permitsTimestamp(long orderTimestamp) {
        for (int index = 0; alignment != null && index < switches.size(); index++) {
            long switchTimestamp = switches.get(index).timestamp;
            long requiredTimestamp = Math.min(orderTimestamp - STEP_MILLIS, switchTimestamp + AFTER_SWITCH_MILLIS);
            if (orderTimestamp > switchTimestamp) {
                requiredTimestamp = Math.max(requiredTimestamp, switchTimestamp + 1);
            }
            if (orderTimestamp >= switchTimestamp - BEFORE_SWITCH_MILLIS
                    && alignment.getSlowestTimestamp() < requiredTimestamp) {
                return false;
            }
        }
        return true;
    }
}
