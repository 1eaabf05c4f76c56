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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/** Reads partitions of {@code scores} live. Each thread updates only the elements of {@code ranges} that it owns. */
record ScoreConsumer(Topics topics, Manifest manifest, Measurements measurements, Range[] ranges) {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final byte[] NO_KEY = {};
    private static final byte[] HOT_CARD_PREFIX = Utf8.encodeText(Identifiers.HOT_CARD_ID);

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

    private void addScore(ScoreBatch batch, long eventIndex, byte[] key) {
        int prefixLength = Math.min(key.length, HOT_CARD_PREFIX.length);
        if (Arrays.equals(key, 0, prefixLength, HOT_CARD_PREFIX, 0, HOT_CARD_PREFIX.length)) {
            batch.hotCardIndexes().add(eventIndex);
        } else {
            batch.otherCardIndexes().add(eventIndex);
            batch.otherCardLocations().add(measurements.steadyGroups.locateKey(key, batch.partition()));
        }
    }

    private void addRecords(ConsumerRecords<byte[], byte[]> records, long epochMicros) {
        for (TopicPartition partition : records.partitions()) {
            var partitionRecords = records.records(partition);
            ScoreBatch batch = new ScoreBatch(
                    partition.partition(),
                    epochMicros,
                    new LongArrayList(),
                    new LongArrayList(partitionRecords.size()),
                    new ArrayList<>(partitionRecords.size()));
            Range range = ranges[partition.partition()];
            for (var record : partitionRecords) {
                range = range.addRecord(record);
                long eventIndex = EventIndexParser.parseEventIndex(record.value());
                if (eventIndex >= manifest.startIndex() && eventIndex < manifest.endIndex()) {
                    addScore(batch, eventIndex, Objects.requireNonNullElse(record.key(), NO_KEY));
                }
            }
            ranges[partition.partition()] = range;
            measurements.addBatch(batch);
        }
    }
}
