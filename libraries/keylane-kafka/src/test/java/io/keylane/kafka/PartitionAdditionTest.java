package io.keylane.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.KeyMovement;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.kafka.AddedPartitionTest.ManualAlignment;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.RetryLoop;
import java.io.DataOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Planned additions, and what a new job learns of a topic with a custom partitioner. */
class PartitionAdditionTest extends BrokerFixture {
    private static final int KEY_COUNT = 120;
    private static final long START_MILLIS = 1_700_000_000_000L;

    @BeforeEach
    void createTopicWithRecords() throws Exception {
        createEmptyTopic(2);
        produceRound(2, "key", 0, "before");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsReadersAtBoundaryWithinTransaction(boolean isMerged) throws Exception {
        var alignment = new ManualAlignment(isMerged ? List.of(1, 2) : List.of(2));
        try (var producer = broker.openProducer(topic)) {
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(topic, 1, "aborted", "aborted")).get();
            producer.abortTransaction();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(topic, 0, "open", "before")).get();
            alignment.offsetLimits = addPartitions(3).offsets();
            producer.send(new ProducerRecord<>(topic, 0, "open", "after")).get();
            producer.commitTransaction();
        }
        produceRound(3, "key", -5000, "after");

        try (var reader = new TestReader(source, source.discoverPartitions().subList(0, 2), alignment)) {
            reader.pollUntil(() -> IntStream.range(0, 2)
                    .allMatch(partition ->
                            reader.nextOffsets.getOrDefault(partition, 0L) >= alignment.getOffsetLimit(partition)));
            reader.readAvailableRecords();

            assertThat(reader.records)
                    .map(record -> new String(record.value(), UTF_8))
                    .hasSize(KEY_COUNT + 1)
                    .containsOnly("before");
            assertThat(reader.nextOffsets.values()).containsExactly(61L, 62L);
            assertThat(reader.hasUnreadInput(0)).isTrue();
        }
    }

    @Test
    void givesNewJobAllBoundariesInsteadOfMerge() throws Exception {
        createEmptyTopic(2);
        produceHashedRound(2);
        PartitionBoundary first = addPartitions(3);
        produceRound(3, "key", 0, "between");
        PartitionBoundary second = addPartitions(4);
        produceRound(4, "key", 0, "after");

        assertThat(source.discoverKeyMovement())
                .as("without discoverBoundaries")
                .isEqualTo(KeyMovement.POSSIBLY_MOVED);
        assertThat(addPartitions(4))
                .isEqualTo(second)
                .isEqualTo(new PartitionBoundary(
                        List.of(first.offsets().get(0) + 40, first.offsets().get(1) + 40, 40L), 4));
        assertThat(discoverBoundaries(3)).containsExactly(first);
        assertThat(discoverBoundaries(4)).containsExactly(first, second);
        assertThat(source.discoverKeyMovement()).isEqualTo(KeyMovement.ON_ADDITION);

        addUnplannedPartitions(5);
        assertThat(source.discoverKeyMovement()).isEqualTo(KeyMovement.POSSIBLY_MOVED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void finishesAdditionAfterCrash(boolean hasCreatedPartitions) throws Exception {
        try (var producer = broker.openProducer(topic)) {
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(topic, 0, "open", "before")).get();
            proposeBoundary(3);
            producer.commitTransaction();
            broker.awaitCommit(topic);
        }
        if (hasCreatedPartitions) {
            addUnplannedPartitions(3);
            assertThatThrownBy(() -> awaitBoundariesBriefly(3))
                    .hasMessageContaining("repeat \"keylane add-partitions\"");
        } else {
            assertThat(discoverBoundaries(2)).isEmpty();
            produceRound(2, "key", 0, "before");
        }

        PartitionBoundary boundary = addPartitions(3);

        assertThat(boundary.offsets()).isEqualTo(hasCreatedPartitions ? List.of(61L, 60L) : List.of(122L, 120L));
        assertThat(discoverBoundaries(3)).containsExactly(boundary);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void ignoresUnconfirmedBoundaryThatProducerHasPassed(int partition) throws Exception {
        proposeBoundary(3);
        addUnplannedPartitions(3);
        broker.produceRecords(List.of(new ProducerRecord<>(topic, partition, "key", "early")));

        assertThatThrownBy(() -> addPartitions(3)).hasMessageContaining("has written to partition=" + partition);
        assertThat(discoverBoundaries(3)).isEmpty();
    }

    @Test
    void ignoresProposalThatLaterAdditionHasSuperseded() {
        proposeBoundary(3);
        PartitionBoundary boundary = addPartitions(4);

        awaitBoundariesBriefly(4);

        assertThat(discoverBoundaries(4)).containsExactly(boundary);
    }

    @Test
    void refusesCountThatAddsNoPartition() {
        assertThatThrownBy(() -> addPartitions(1)).hasMessageContaining("cannot reduce");
        assertThatThrownBy(() -> addPartitions(2)).hasMessageContaining("already has partitionCount=2");
    }

    @Test
    void refusesLogTopicWhoseRecordsExpire() throws Exception {
        proposeBoundary(3);
        var logTopic = new ConfigResource(ConfigResource.Type.TOPIC, BoundaryLog.LOG_TOPIC);
        broker.changeConfig(logTopic, "cleanup.policy", "compact,delete");
        try {
            assertThatThrownBy(() -> addPartitions(3)).hasMessageContaining("cleanup.policy=compact,delete");
            assertThat(source.discoverPartitions()).hasSize(2);
        } finally {
            broker.changeConfig(logTopic, "cleanup.policy", "compact");
        }
    }

    @Test
    void samplesDefaultPartitionerInFewRequestsWithoutMerge() throws Exception {
        createEmptyTopic(60);
        produceHashedRound(60);
        source = KafkaSource.builder(
                        createClusterBuilder(broker.getProxy().getAddress()).build(), topic)
                .build();
        int formerCount = broker.getProxy().getRequestCount();

        assertThat(source.discoverKeyMovement()).isEqualTo(KeyMovement.ON_ADDITION);
        assertThat(broker.getProxy().getRequestCount() - formerCount).isLessThan(60);
    }

    @Test
    void repeatsSampleAfterUnknownServerError() throws Exception {
        createEmptyTopic(3);
        produceHashedRound(3);
        source = KafkaSource.builder(
                        createClusterBuilder(broker.getProxy().getAddress()).build(), topic)
                .build();
        var fetch = broker.getProxy().holdNextRequest(ApiKeys.FETCH);
        var movement = CompletableFuture.supplyAsync(source::discoverKeyMovement);

        ByteBuffer request = ByteBuffer.wrap(fetch.get().frame()).position(Integer.BYTES);
        RequestHeader header = RequestHeader.parse(request);
        var response = AbstractRequest.parseRequest(ApiKeys.FETCH, header.apiVersion(), new ByteBufferAccessor(request))
                .request
                .getErrorResponse(Errors.UNKNOWN_SERVER_ERROR.exception());
        ByteBuffer bytes = RequestUtils.serialize(
                header.toResponseHeader().data(),
                header.toResponseHeader().headerVersion(),
                response.data(),
                header.apiVersion());
        try (var output = new DataOutputStream(fetch.get().client().getOutputStream())) {
            output.writeInt(bytes.remaining());
            output.write(Utils.toArray(bytes));
        }

        assertThat(movement.get()).isEqualTo(KeyMovement.ON_ADDITION);
    }

    /** Neither disjoint keys nor timestamps rule an addition out. */
    @ParameterizedTest
    @CsvSource({"3, key, 0", "3, other, 60000", "3, other, 0", "3, other, -60000", "2, key, 0"})
    void detectsUnplannedAdditionWithCustomPartitioner(int producerPartitionCount, String keyPrefix, long delayMillis)
            throws Exception {
        addUnplannedPartitions(3);
        produceRound(producerPartitionCount, keyPrefix, delayMillis, "after");

        assertThat(source.discoverKeyMovement()).isEqualTo(KeyMovement.POSSIBLY_MOVED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsRecordsWithFormerCountBeyondBoundary(boolean isPartitionerDefault) throws Exception {
        if (isPartitionerDefault) {
            topic += "-hashed";
            createEmptyTopic(2);
            produceHashedRound(2);
        }
        PartitionBoundary boundary = addPartitions(4);
        for (int producerPartitionCount : new int[] {2, 4}) {
            if (isPartitionerDefault) {
                produceHashedRound(producerPartitionCount);
            } else {
                produceRound(producerPartitionCount, "key", 0, "after");
            }
        }

        List<Long> staleOffsets = discoverBoundaries(4).get(0).staleOffsets();

        assertThat(staleOffsets).hasSize(2);
        for (int partition = 0; partition < 2; partition++) {
            long offset = boundary.offsets().get(partition);
            assertThat(staleOffsets.get(partition)).isBetween(offset + 1, 2 * offset);
        }
    }

    @Test
    void reportsProducerWithFormerCountWhileItWrites() throws Exception {
        createEmptyTopic(3);
        produceHashedRound(3);
        PartitionBoundary boundary = addPartitions(4);
        produceHashedRound(4);
        assertThat(discoverBoundaries(4)).containsExactly(boundary);

        produceHashedRound(3);
        assertThat(discoverBoundaries(4).get(0).staleOffsets()).containsOnly(PartitionBoundary.END_OF_PARTITION);

        produceHashedRound(4);
        assertThat(discoverBoundaries(4).get(0).staleOffsets()).hasSize(3).allMatch(offset -> offset < 3 * KEY_COUNT);
    }

    @Test
    void replacesSampleWithDeclaredCounts() throws Exception {
        assertThat(discoverDeclaredMovement(2, 1)).isEqualTo(KeyMovement.POSSIBLY_MOVED);
        assertThatThrownBy(() -> discoverDeclaredMovement(2, 2)).hasMessageContaining("must be below partitionCount=2");
        addPartitions(3);
        assertThat(discoverDeclaredMovement(3, 2)).isEqualTo(KeyMovement.ON_ADDITION);
        addUnplannedPartitions(4);
        assertThat(discoverDeclaredMovement(4, 2, 3)).isEqualTo(KeyMovement.POSSIBLY_MOVED);
        assertThat(discoverDeclaredMovement(4)).isEqualTo(KeyMovement.ON_ADDITION);
    }

    private KeyMovement discoverDeclaredMovement(int partitionCount, int... formerCounts) {
        source = KafkaSource.builder(cluster, topic)
                .setFormerPartitionCounts(formerCounts)
                .build();
        discoverBoundaries(partitionCount);
        return source.discoverKeyMovement();
    }

    private PartitionBoundary addPartitions(int partitionCount) {
        try (var addition = new PartitionAddition(cluster, topic, partitionCount)) {
            return addition.addPartitions(() -> {});
        }
    }

    private void addUnplannedPartitions(int partitionCount) throws InterruptedException {
        broker.setPartitionCount(topic, partitionCount);
        while (source.discoverPartitions().size() < partitionCount) {
            Thread.sleep(20);
        }
    }

    private void proposeBoundary(int partitionCount) {
        try (var addition = new PartitionAddition(cluster, topic, partitionCount)) {
            addition.createLogTopic();
            addition.proposeBoundary();
        }
    }

    private List<PartitionBoundary> discoverBoundaries(int partitionCount) {
        return source.discoverBoundaries(source.discoverPartitions().get(0).identity(), partitionCount);
    }

    private void awaitBoundariesBriefly(int partitionCount) {
        PartitionOffset start = source.discoverPartitions().get(0);
        try (BrokerClient client =
                SharedClients.forProperties(cluster.getProperties()).consumers.openClient()) {
            new BoundaryLog(
                            new RetryLoop(client, "read boundaries", 2000),
                            new Fetcher.Topic(cluster.getProperties(), topic, start.identity()))
                    .awaitBoundaries(partitionCount, true);
        }
    }

    private void createEmptyTopic(int partitionCount) {
        topic += "-" + partitionCount;
        broker.createTopic(new NewTopic(topic, partitionCount, (short) 1).configs(Map.of("retention.ms", "-1")));
        source = KafkaSource.builder(cluster, topic).build();
        assertThat(source.discoverPartitions()).hasSize(partitionCount);
    }

    private void produceHashedRound(int partitionCount) throws Exception {
        broker.produceRecords(IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> "key" + index)
                .map(key -> new ProducerRecord<>(
                        topic, RecordPartitioner.hashKey(key.getBytes(UTF_8), partitionCount), key, "value"))
                .toList());
    }

    private void produceRound(int partitionCount, String keyPrefix, long delayMillis, String value) throws Exception {
        broker.produceRecords(IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> new ProducerRecord<>(
                        topic, index % partitionCount, START_MILLIS + delayMillis, keyPrefix + index, value))
                .toList());
    }
}
