package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.connector.HybridSource;
import io.keylane.api.connector.MergeProgress;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.connector.ReplaySource;
import io.keylane.api.connector.Source;
import io.keylane.api.function.Timer;
import io.keylane.kafka.AddedPartitionTest.ManualAlignment;
import io.keylane.protocol.AlignmentPlan;
import io.keylane.protocol.SourcePosition;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A bounded topic with one partition is the history of a {@link HybridSource}. */
@Timeout(60)
class TopicHistoryTest extends BrokerFixture {
    private static final int RECORD_COUNT = 5;
    private static final List<Long> START_OFFSETS = List.of(0L);

    @BeforeEach
    void createTopics() throws Exception {
        broker.createTopic(topic + "-live", Map.of());
        broker.produceRecords(IntStream.range(0, RECORD_COUNT)
                .mapToObj(index -> new ProducerRecord<>(topic, 0, "key" + index, "value"))
                .toList());
    }

    @Test
    void readsToEndAfterAddition() throws Exception {
        var hybrid = createHybrid(createHistory());
        List<PartitionOffset> starts = hybrid.discoverPartitions().subList(0, 1);
        var plan = new AlignmentPlan(hybrid.discoverBoundaries("", 2), false, MergeProgress.INITIAL);
        var alignment = new ManualAlignment(List.of(1));
        alignment.offsetLimits = List.of(plan.getOffsetLimit(0));
        addPartition();

        try (var reader = new TestReader(hybrid, starts, alignment)) {
            assertReadsHistory(reader);
        }
    }

    @Test
    void keepsNumbersOfLivePartitionsAfterAddition() throws Exception {
        List<PartitionOffset> former = createHybrid(createHistory()).discoverPartitions();
        addPartition();

        assertThat(createHybrid(createHistory()).discoverPartitions())
                .map(PartitionOffset::identity)
                .isEqualTo(former.stream().map(PartitionOffset::identity).toList());
    }

    /** For a new job, the end offsets have forgotten the partition. */
    @Test
    void withholdsLiveStartOffsetsIfEndOffsetsLackPartition() throws Exception {
        addPartition();
        var hybrid = createHybrid(createHistory());
        var outer = HybridSource.create(HybridSource.createFinishedHistory(0), hybrid, List.of(0L, 0L));

        assertThat(List.of(hybrid, outer)).allSatisfy(source -> {
            PartitionOffset live = source.discoverPartitions().get(1);
            assertThat(live.offset()).isEqualTo(PartitionOffset.UNDECLARED_END_OFFSET);
            assertThat(live.range().firstOffset()).isEqualTo(PartitionOffset.UNKNOWN_OFFSET);
        });
    }

    /** A preview opens all partitions beyond a boundary of the history. */
    @Test
    void keepsLivePartitionActiveInReaderOfHistory() {
        var hybrid = createHybrid(createHistory());
        hybrid.setAlignment(ReaderAlignment.UNORDERED);

        try (var reader = hybrid.openReader(hybrid.discoverPartitions(), () -> {})) {
            assertThat(reader.hasUnreadInput(1)).isTrue();
        }
    }

    @Test
    void continuesHybridSourceAsHistory() throws Exception {
        var inner = HybridSource.create(HybridSource.createFinishedHistory(0), createHistory(), START_OFFSETS);
        var outer = createHybrid(inner);
        List<PartitionOffset> partitions = outer.discoverPartitions();

        assertThat(partitions.subList(0, 1)).isEqualTo(inner.discoverPartitions());
        assertThat(partitions.get(1).offset()).isZero();
        try (var reader = new TestReader(outer, partitions.subList(0, 1))) {
            assertReadsHistory(reader);
        }
    }

    @Test
    void readsWrappedHybridSourceAsHistory() throws Exception {
        var inner = HybridSource.create(HybridSource.createFinishedHistory(0), createHistory(), START_OFFSETS);
        var outer = createHybrid(new DecodingSource<>(inner, record -> record));
        List<PartitionOffset> starts = outer.discoverPartitions().subList(0, 1);

        try (var reader = new TestReader(outer, starts)) {
            assertReadsHistory(reader);
        }
        var formerPosition = new SourcePosition(
                "input", 0, inner.discoverPartitions().get(0).identity(), RECORD_COUNT, Timer.END_OF_INPUT_MILLIS);
        assertThat(formerPosition.matchesIdentity(starts.get(0).identity())).isTrue();
    }

    @Test
    void replacesEachTierWithFinishedHistory() {
        Source<ConsumerRecord<byte[], byte[]>> finished = HybridSource.createFinishedHistory(1);
        String liveIdentity = createHybrid(HybridSource.create(finished, createHistory(), START_OFFSETS))
                .discoverPartitions()
                .get(2)
                .identity();

        assertThat(createHybrid(HybridSource.create(finished, finished, START_OFFSETS))
                        .discoverPartitions())
                .map(PartitionOffset::identity)
                .containsExactly("", "", liveIdentity);
    }

    @Test
    void backfillsFromLastTier() {
        var hybrid = createHybrid(
                HybridSource.create(HybridSource.createFinishedHistory(1), createHistory(), START_OFFSETS));
        var replay = new ReplaySource<>(hybrid, new ReplaySource.Options(null, "live", List.of(), START_OFFSETS, 1));
        replay.setEndOffsets(hybrid.discoverPartitions().stream()
                .map(start -> new ReplaySource.EndOffset(start.identity(), 0, true))
                .toList());

        assertThat(replay.countHistoryPartitions()).isEqualTo(2);
        assertThat(replay.discoverPartitions())
                .singleElement()
                .matches(
                        start -> hybrid.discoverPartitions().get(2).identity().startsWith(start.identity() + " after"));
    }

    private static void assertReadsHistory(TestReader reader) throws InterruptedException {
        reader.isBounded = true;
        reader.pollUntil(() -> !reader.endedPartitions.isEmpty());
        assertThat(reader.records).hasSize(RECORD_COUNT);
    }

    private KafkaSource createHistory() {
        return KafkaSource.builder(cluster, topic)
                .endAtOffsets(Map.of(0, (long) RECORD_COUNT))
                .build();
    }

    private HybridSource<ConsumerRecord<byte[], byte[]>> createHybrid(Source<ConsumerRecord<byte[], byte[]>> history) {
        return HybridSource.create(
                history, KafkaSource.builder(cluster, topic + "-live").build(), START_OFFSETS);
    }

    private void addPartition() throws InterruptedException {
        broker.setPartitionCount(topic, 2);
        while (source.listPartitions().size() < 2) {
            Thread.sleep(20);
        }
    }
}
