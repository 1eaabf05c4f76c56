package io.keylane.kafka;

import io.keylane.api.broadcast.PlacementCheck;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Compares the partitions of a topic's records with the default partitioners. Kafka records neither a topic's former partition counts
 * nor its producers' partitioners.
 */
final class KeyPlacementCheck implements PlacementCheck<ConsumerRecord<byte[], byte[]>> {
    private final int partitionCount;

    /** For each partitioner that explains all records with some count: the latest time of one that needs a lower count than the present. */
    private final Map<KeyPlacement, Long> movedTimes = new EnumMap<>(KeyPlacement.class);

    KeyPlacementCheck(int partitionCount) {
        this.partitionCount = partitionCount;
        for (KeyPlacement placement : KeyPlacement.values()) {
            movedTimes.put(placement, Long.MIN_VALUE);
        }
    }

    @Override
    public void addRecord(ConsumerRecord<byte[], byte[]> record, long timeMillis) {
        if (record.key() == null || partitionCount == 1) {
            return;
        }
        long hashes = KeyPlacement.computeHashes(record.key());
        int partition = record.partition();
        for (KeyPlacement placement : KeyPlacement.values()) {
            if (movedTimes.containsKey(placement) && placement.selectPartition(hashes, partitionCount) != partition) {
                if (IntStream.range(partition + 1, partitionCount)
                        .anyMatch(count -> placement.selectPartition(hashes, count) == partition)) {
                    movedTimes.merge(placement, timeMillis, Math::max);
                } else {
                    movedTimes.remove(placement);
                }
            }
        }
    }

    @Override
    public long getMaxMovedTimeMillis() {
        // Another partitioner with an addition explains many small topics by chance.
        return movedTimes.getOrDefault(KeyPlacement.JAVA_PRODUCER, Long.MAX_VALUE) == Long.MIN_VALUE
                ? Long.MIN_VALUE
                : movedTimes.values().stream().max(Long::compare).orElse(Long.MAX_VALUE);
    }
}
