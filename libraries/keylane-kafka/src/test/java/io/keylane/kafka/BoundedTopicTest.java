package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.HybridSource;
import io.keylane.api.connector.OffsetRange;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.kafka.AddedPartitionTest.ManualAlignment;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A topic with 5 records in each of three partitions, which end at offsets 2, 5 and 6. */
class BoundedTopicTest extends BrokerFixture {
    @BeforeEach
    void createBoundedSource() throws Exception {
        topic += "-bounded";
        broker.createTopic(new NewTopic(topic, 3, (short) 1));
        source = KafkaSource.builder(cluster, topic)
                .endAtOffsets(Map.of(0, 2L, 1, 5L, 2, 6L))
                .build();
        broker.produceRecords(IntStream.range(0, 15)
                .mapToObj(index -> new ProducerRecord<>(topic, index % 3, "key" + index, "value"))
                .toList());
    }

    @Test
    void omitsPausedPartition() throws Exception {
        try (var reader = new TestReader(source, source.discoverPartitions())) {
            reader.isBounded = true;
            reader.pausedPartitions.add(0);
            reader.awaitEndOffset(2);
            reader.pollUntil(() -> reader.records.size() >= 10);
            reader.readAvailableRecords();

            assertThat(reader.records).map(ConsumerRecord::partition).containsOnly(1, 2);
        }
    }

    @Test
    void mergesWithoutPartitionThatHasEnded() throws Exception {
        try (var reader =
                new TestReader(source, source.discoverPartitions().subList(1, 3), new ManualAlignment(List.of(2, 3)))) {
            readToEnd(reader, 2);

            assertThat(reader.records)
                    .map(ConsumerRecord::partition)
                    .hasSize(11)
                    .containsOnly(1, 2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresRetentionBeyondEndOffset(boolean isMerged) throws Exception {
        List<PartitionOffset> found = source.discoverPartitions();
        var starts = List.of(new PartitionOffset(0, found.get(0).identity(), 2), found.get(1), found.get(2));
        broker.deleteRecords(new TopicPartition(topic, 0), 4);

        try (var reader = new TestReader(source, starts, new ManualAlignment(isMerged ? List.of(2, 3) : List.of(3)))) {
            reader.isBounded = true;
            // Each response follows a confirmation of the leader, which would report the missing offset.
            while (reader.getResponseCount(2) < 4) {
                reader.readAvailableRecords();
                Thread.sleep(10);
            }
            readToEnd(reader, 3);

            assertThat(reader.records).hasSize(11);
        }
    }

    @Test
    void marksPartitionWithoutEndOffsetInHybridSource() {
        KafkaSource live = KafkaSource.builder(cluster, topic)
                .endAtOffsets(Map.of(0, 2L, 1, 0L))
                .build();

        var hybrid = HybridSource.create(HybridSource.createFinishedHistory(0), live, List.of(0L, 0L, 0L));

        assertThat(hybrid.discoverPartitions())
                .map(PartitionOffset::getEndOffset)
                .containsExactly(2L, 0L, OffsetRange.UNDECLARED_END);
    }

    /** A wrapper that was written for release 0.4.0 can drop the range, but keeps the offset. */
    @Test
    void givesNewJobNoStartInPartitionWithoutEndOffset() {
        source = KafkaSource.builder(cluster, topic)
                .endAtOffsets(Map.of(0, 2L, 1, 0L))
                .build();

        assertThat(source.discoverPartitions())
                .map(PartitionOffset::offset)
                .containsExactly(0L, 0L, PartitionOffset.UNDECLARED_END_OFFSET);
    }

    @Test
    void marksPartitionWithoutEndOffsetBehindWrapperThatDropsRanges() {
        source = KafkaSource.builder(cluster, topic)
                .endAtOffsets(Map.of(0, 2L, 1, 0L))
                .build();
        var hybrid = HybridSource.create(HybridSource.createFinishedHistory(0), source, List.of(0L, 0L, 0L));

        assertThat(List.of(source.discoverPartitions(), source.listPartitions(), hybrid.discoverPartitions()))
                .allSatisfy(partitions -> assertThat(partitions)
                        .map(found -> new PartitionOffset(found.partition(), found.identity(), found.offset()))
                        .map(PartitionOffset::getEndOffset)
                        .containsExactly(OffsetRange.NO_END, OffsetRange.NO_END, OffsetRange.UNDECLARED_END));
    }

    /** A wrapper has dropped the ranges and replaced the start offsets. A hybrid source has one partition of history. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesReaderOfPartitionWhoseUndeclaredEndWasHidden(boolean isHybrid) {
        source = KafkaSource.builder(cluster, topic)
                .endAtOffsets(Map.of(0, 2L, 1, 0L))
                .build();
        var outerSource = isHybrid
                ? HybridSource.create(HybridSource.createFinishedHistory(1), source, List.of(0L, 0L, 0L))
                : source;
        List<PartitionOffset> starts = outerSource.discoverPartitions().stream()
                .skip(isHybrid ? 1 : 0)
                .map(found -> new PartitionOffset(found.partition(), found.identity(), 0))
                .toList();
        int partitionCount = isHybrid ? 4 : 3;
        var alignment = new ManualAlignment(List.of(partitionCount));
        outerSource.setAlignment(alignment);

        alignment.firstPermittedPartition = partitionCount - 1;
        outerSource.openReader(starts, () -> {}).close();
        alignment.firstPermittedPartition = partitionCount;

        assertThatThrownBy(() -> outerSource.openReader(starts, () -> {}).close())
                .isInstanceOf(ConnectorException.class)
                .hasMessageContaining("lacks partition=2");
    }

    @Test
    void startsAfterAddition() throws Exception {
        broker.setPartitionCount(topic, 4);
        while (source.listPartitions().size() < 4) {
            Thread.sleep(20);
        }

        List<PartitionOffset> partitions = source.discoverPartitions();

        assertThat(partitions)
                .map(PartitionOffset::getEndOffset)
                .containsExactly(2L, 5L, 6L, OffsetRange.UNDECLARED_END);
        // An existing job reads an added partition from offset 0.
        List<PartitionOffset> starts = partitions.stream()
                .map(found -> new PartitionOffset(found.partition(), found.identity(), 0))
                .toList();
        try (var reader = new TestReader(source, starts)) {
            readToEnd(reader, 4);

            assertThat(reader.records).hasSize(13);
        }
    }

    private void readToEnd(TestReader reader, int partitionCount) throws Exception {
        reader.isBounded = true;
        broker.produceRecords(List.of(new ProducerRecord<>(topic, 2, "last", "value")));
        reader.pollUntil(() -> reader.endedPartitions.size() == partitionCount);
    }
}
