package io.keylane.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers of a topic that has grown from 2 to 3 partitions, which moves keys between all of them. */
class AddedPartitionTest extends BrokerFixture {
    private static final int KEY_COUNT = 30;
    private static final long START_MILLIS = 1_700_000_000_000L;

    private final List<ConsumerRecord<byte[], byte[]>> emitted = new ArrayList<>();
    private int roundCount;

    @BeforeEach
    void produceAroundAddition() throws Exception {
        topic += "-growing";
        broker.createTopic(new NewTopic(topic, 3, (short) 1).configs(Map.of("retention.ms", "-1")));
        source = KafkaSource.builder(cluster, topic).build();
        produceRound(2, 0);
        // The first producer switches within a millisecond. A second one of the same keys lags by five minutes.
        produceRound(2, 600_000);
        produceRound(3, 600_000 + KEY_COUNT);
        produceRound(2, 602_000);
        produceRound(3, 604_000);
        produceRound(2, 899_000);
        produceRound(3, 2_000_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void keepsOrderOfKeysThatMoveBetweenPartitions(int partitionsPerReader) throws Exception {
        var alignment = new ManualAlignment(List.of(2, 3));
        readPartitions(alignment, 3, partitionsPerReader);

        assertThat(emitted).hasSize(roundCount * KEY_COUNT);
        assertKeyOrder();
        assertThat(alignment.isFinished).isTrue();
    }

    @Test
    void alignsOldPartitionsBeforeAttemptReadsAddedOne() throws Exception {
        readPartitions(new ManualAlignment(List.of(2)), 2, 1);

        assertThat(emitted).hasSizeGreaterThan(4 * KEY_COUNT);
        assertKeyOrder();
    }

    private void produceRound(int partitionCount, long delayMillis) throws Exception {
        String value = Integer.toString(roundCount++);
        broker.produceRecords(IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> "key-" + index)
                .map(key -> {
                    int partition = RecordPartitioner.hashKey(key.getBytes(UTF_8), partitionCount);
                    // Moved keys reach the old partitions before any reaches the added one.
                    return new ProducerRecord<>(topic, partition, START_MILLIS + delayMillis + partition, key, value);
                })
                .toList());
    }

    /** Each pass over the readers stands for one checkpoint. */
    private void readPartitions(ManualAlignment alignment, int partitionCount, int partitionsPerReader)
            throws InterruptedException {
        assertThat(source.setAlignment(alignment)).isTrue();
        List<PartitionOffset> starts = source.discoverPartitions();
        List<TestReader> readers = new ArrayList<>();
        for (int first = 0; first < partitionCount; first += partitionsPerReader) {
            readers.add(new TestReader(source, starts.subList(first, first + partitionsPerReader)));
        }
        while (alignment.slowestTimestamp < Long.MAX_VALUE) {
            readers.forEach(reader -> emitted.addAll(reader.readAvailableRecords()));
            alignment.slowestTimestamp = alignment.readers.stream()
                    .mapToLong(LongSupplier::getAsLong)
                    .min()
                    .orElseThrow();
            Thread.sleep(5);
        }
        readers.forEach(TestReader::close);
    }

    private void assertKeyOrder() {
        Map<String, List<String>> valuesByKey = emitted.stream()
                .collect(Collectors.groupingBy(
                        record -> new String(record.key(), UTF_8),
                        Collectors.mapping(record -> new String(record.value(), UTF_8), Collectors.toList())));
        valuesByKey.forEach((key, values) -> assertThat(values).as(key).isSorted());
    }

    private static final class ManualAlignment implements ReaderAlignment {
        final List<Integer> partitionCounts;
        final List<LongSupplier> readers = new ArrayList<>();
        long slowestTimestamp = Long.MIN_VALUE;
        boolean isFinished;

        ManualAlignment(List<Integer> partitionCounts) {
            this.partitionCounts = partitionCounts;
        }

        @Override
        public List<Integer> getPartitionCounts() {
            return partitionCounts;
        }

        @Override
        public void addReader(int partitionCount, LongSupplier getUnreadTimestamp, Runnable onProgress) {
            readers.add(getUnreadTimestamp);
        }

        @Override
        public long getSlowestTimestamp() {
            return slowestTimestamp;
        }

        @Override
        public void finishAlignment() {
            isFinished = true;
        }
    }
}
