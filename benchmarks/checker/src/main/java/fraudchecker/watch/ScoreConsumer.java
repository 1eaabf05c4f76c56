package fraudchecker.watch;

import fraudchecker.kafka.Clients;
import fraudchecker.kafka.Topics;
import fraudchecker.produce.Manifest;
import fraudchecker.util.Clocks;
import fraudchecker.util.Utf8;
import fraudchecker.watch.Observation.Range;
import fraudchecker.workload.Identifiers;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/** Reads partitions of {@code scores} live. Each thread updates only the elements of {@code ranges} that it owns. */
record ScoreConsumer(Topics topics, Manifest manifest, Measurements measurements, Range[] ranges) {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final byte[] HOT_CARD_KEY = Utf8.encodeText(Identifiers.HOT_CARD_ID);

    Void consumePartitions(List<TopicPartition> assignment, BooleanSupplier isFinished) {
        try (var consumer = Clients.createConsumer(topics)) {
            consumer.assign(assignment);
            assignment.forEach(partition -> consumer.seek(partition, ranges[partition.partition()].startOffset()));
            while (!isFinished.getAsBoolean()) {
                ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
                if (!records.isEmpty()) {
                    addRecords(records, Clocks.getEpochMicros());
                }
            }
        }
        return null;
    }

    private void addRecords(ConsumerRecords<byte[], byte[]> records, long epochMicros) {
        for (TopicPartition partition : records.partitions()) {
            var partitionRecords = records.records(partition);
            ScoreBatch batch = new ScoreBatch(
                    partition.partition(),
                    epochMicros,
                    new LongArrayList(),
                    new LongArrayList(partitionRecords.size()));
            Range range = ranges[partition.partition()];
            for (var record : partitionRecords) {
                range = range.addRecord(record);
                long eventIndex = EventIndexParser.parseEventIndex(record.value());
                if (eventIndex >= manifest.startIndex() && eventIndex < manifest.endIndex()) {
                    boolean isHotCard = Arrays.equals(record.key(), HOT_CARD_KEY);
                    (isHotCard ? batch.hotCardIndexes() : batch.otherCardIndexes()).add(eventIndex);
                }
            }
            ranges[partition.partition()] = range;
            measurements.addBatch(batch);
        }
    }
}
