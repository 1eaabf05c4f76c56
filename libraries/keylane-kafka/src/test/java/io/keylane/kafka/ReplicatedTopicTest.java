package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.EncodedRecords;
import io.keylane.api.connector.KeyMovement;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.WriteTxnMarkersResponse;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Leader changes among three brokers. Broker 1 is the controller and never stops. */
@Timeout(120)
class ReplicatedTopicTest {
    private static final long POLL_INTERVAL_NANOS = 20_000_000;

    /** A restarted broker cannot register until its former session has expired. */
    private static final Map<String, String> CONTROLLER_PROPERTIES = Map.of(
            "replica.selector.class", "org.apache.kafka.common.replica.RackAwareReplicaSelector",
            "broker.session.timeout.ms", "4000");

    private static TestBroker first;
    private static TestBroker second;
    private static TestBroker third;

    @BeforeAll
    static void startBrokers(@TempDir Path directory) throws IOException {
        first = new TestBroker(directory.resolve("1"), null, CONTROLLER_PROPERTIES);
        // The transaction log and the progress topic must be on the broker that stays up.
        first.openProducer("creates-transaction-log").close();
        first.createTopic("keylane-progress", Map.of("cleanup.policy", "compact"));
        second = new TestBroker(directory.resolve("2"), first, Map.of("broker.rack", "near"));
        third = new TestBroker(directory.resolve("3"), first, Map.of("node.id", "3"));
    }

    @AfterAll
    static void stopBrokers() throws IOException {
        third.close();
        second.close();
        first.close();
    }

    @Test
    void followsLeaderThroughFailureAndReassignment() throws Exception {
        try (var topic = new OpenTopic("moving", List.of(2, 3), Map.of())) {
            topic.transferValue("a");
            second.stopServer();
            topic.transferValue("b");
            second.startServer();
            var reassignment = Map.of(topic.partition, Optional.of(new NewPartitionReassignment(List.of(1))));
            topic.session.sendRequest(
                    admin -> admin.alterPartitionReassignments(reassignment).all());
            topic.waitUntil(info -> hasLeader(info, 1));
            assertThat(topic.transferValue("c")).containsExactly("a", "b", "c");
            assertThat(topic.reader.replicaIds).hasSizeGreaterThanOrEqualTo(3);
        }
    }

    @Test
    void readsFromFollowerInSameRackUntilItStops() throws Exception {
        try (var topic = new OpenTopic("nearby", List.of(1, 2), Map.of("consumer.client.rack", "near"))) {
            topic.transferValue("a");
            topic.transferValue("b");
            second.stopServer();
            assertThat(topic.transferValue("c")).containsExactly("a", "b", "c");
            second.startServer();
        }
    }

    @Test
    @Timeout(30)
    void discoversPartitionsWhileFollowerInSyncIsUnreachable() throws Exception {
        try (var topic = new OpenTopic("unreachable-follower", List.of(1, 3), Map.of())) {
            topic.transferValue("a");
            third.getProxy().setReachable(false);
            KafkaCluster proxied = KafkaCluster.builder(first.getProxy().getAddress())
                    .setProperty("client.id", "unreachable-follower")
                    .build();
            KafkaSource source =
                    KafkaSource.builder(proxied, topic.partition.topic()).build();

            assertThat(source.discoverKeyMovement()).isEqualTo(KeyMovement.ON_ADDITION);
            try (var reader = new TestReader(source, source.discoverPartitions())) {
                assertThat(reader.readThrough("a")).containsExactly("a");
            }
        } finally {
            third.getProxy().setReachable(true);
        }
    }

    @Test
    void confirmsEndOffsetWhileOneOfTwoFollowersIsUnreachable() throws Exception {
        String name = "confirmed-by-two";
        try (var topic = new OpenTopic(name, List.of(1, 2, 3), Map.of())) {
            first.changeConfig(new ConfigResource(ConfigResource.Type.TOPIC, name), "min.insync.replicas", "2");
            third.getProxy().setReachable(false);
            KafkaCluster proxied = KafkaCluster.builder(first.getProxy().getAddress())
                    .setProperty("client.id", name)
                    .build();
            KafkaSource source =
                    KafkaSource.builder(proxied, topic.partition.topic()).build();

            try (var reader = new TestReader(source, source.discoverPartitions())) {
                assertThat(TestReader.awaitAnswer(reader.requestEndOffsetAfterAppends(0)))
                        .isZero();
                while (reader.getResponseCount(0) == 0) {
                    Thread.sleep(20);
                }
            }
        } finally {
            third.getProxy().setReachable(true);
        }
    }

    @Test
    void confirmsNoAppendsWhileFormerLeaderRemainsEligible() throws Exception {
        String name = "eligible";
        try (var topic = new OpenTopic(name, List.of(3, 2), Map.of())) {
            first.changeConfig(new ConfigResource(ConfigResource.Type.TOPIC, name), "min.insync.replicas", "2");
            LongSupplier request;
            third.stopServer();
            try {
                topic.waitUntil(info -> hasLeader(info, 2));
                request = topic.reader.requestEndOffsetAfterAppends(0);
                for (int queryCount = 0; queryCount < 5; queryCount++) {
                    TestReader.awaitAnswer(topic.reader.requestEndOffset(0));
                }
                assertThat(request.getAsLong()).isEqualTo(Long.MAX_VALUE);
            } finally {
                third.startServer();
            }
            assertThat(TestReader.awaitAnswer(request)).isZero();
        }
    }

    @Test
    void reportsPartitionWithoutLeaderAndKeepsItFromIdleness() throws Exception {
        try (var topic = new OpenTopic("offline", List.of(3), Map.of("client.id", "offline"))) {
            while (topic.reader.getResponseCount(0) == 0) {
                Thread.sleep(20);
            }
            third.stopServer();
            try {
                while (!topic.source.describeOutage().equals("Kafka has no leader for partition offline-0")) {
                    Thread.sleep(20);
                }
                while (!topic.reader.hasUnreadInput(0)) {
                    Thread.sleep(20);
                }
            } finally {
                third.startServer();
            }
            assertThat(topic.transferValue("a")).containsExactly("a");
        }
    }

    @Test
    void replicatesBoundariesToStoppedBrokerAndRefusesAdditionWithoutQuorum() throws Exception {
        KafkaCluster cluster = KafkaCluster.builder(first.getAddress()).build();
        try (var topic = new OpenTopic("growing", List.of(1, 2, 3), Map.of());
                var addition = new PartitionAddition(cluster, "growing", 2)) {
            Deque<TestBroker> stoppedBrokers = new ArrayDeque<>();
            try {
                third.stopServer();
                stoppedBrokers.push(third);
                awaitBrokerCount(topic.session, 2);

                addition.createLogTopic();

                assertThat(topic.session
                                .describeTopic(BoundaryLog.LOG_TOPIC)
                                .partitions()
                                .get(0)
                                .replicas())
                        .hasSize(3);

                second.stopServer();
                stoppedBrokers.push(second);
                awaitBrokerCount(topic.session, 1);

                // Like a new process, another client has no cached metadata.
                KafkaCluster laterCluster = KafkaCluster.builder(first.getAddress())
                        .setProperty("client.id", "later")
                        .build();
                try (var later = new PartitionAddition(laterCluster, "growing", 2)) {
                    assertThatThrownBy(() -> later.addPartitions(() -> fail("The producers must not be paused")))
                            .isInstanceOf(ConnectorException.class)
                            .hasMessageContaining("min.insync.replicas=2");
                }
            } finally {
                stoppedBrokers.forEach(TestBroker::startServer);
            }
        }
    }

    private static void awaitBrokerCount(AdminSession session, int brokerCount) {
        while (session.sendRequest(admin -> admin.describeCluster().nodes()).size() != brokerCount) {
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
    }

    @Test
    void stopsWhenUncleanElectionTruncatesInput() throws Exception {
        try (var topic = new OpenTopic("truncated", List.of(2, 3), Map.of())) {
            topic.transferValue("a");
            third.stopServer();
            topic.transferValue("lost");
            List<PartitionOffset> checkpoint = topic.reader.getCheckpoint();
            second.stopServer();
            third.startServer();
            topic.session.sendRequest(admin -> admin.electLeaders(ElectionType.UNCLEAN, Set.of(topic.partition))
                    .all());
            assertThatThrownBy(() -> topic.reader.pollUntil(() -> false))
                    .isInstanceOf(ConnectorException.class)
                    .hasMessageContaining("truncation");
            assertThatThrownBy(() -> topic.transferValue("next")).hasMessageContaining("lost output");
            try (var producer = first.openProducer("other")) {
                producer.beginTransaction();
                for (int index = 0; index < 10; index++) {
                    producer.send(new ProducerRecord<>("truncated", "new")).get();
                }
                producer.commitTransaction();
            }
            try (var restarted = new TestReader(topic.source, checkpoint)) {
                assertThatThrownBy(() -> restarted.pollUntil(() -> !restarted.records.isEmpty()))
                        .as("after the log has grown again")
                        .hasMessageContaining("truncation");
            }

            second.startServer();
        }
    }

    @Test
    void findsLossOfAllRecordsOfProducerAfterOthersHaveRefilledLog() throws Exception {
        KafkaCluster cluster = KafkaCluster.builder(first.getAddress())
                .setAllowsUnsafeTopics(true)
                .build();
        first.createTopic(new NewTopic("refilled", Map.of(0, List.of(2, 3))));
        first.createTopic(
                new NewTopic("refilled-sequenced", Map.of(0, List.of(2, 3))).configs(TestOutput.SEQUENCE_CONFIG));
        KafkaSink<String> transactional = TestOutput.openSink(cluster, "refilled");
        KafkaSink<String> sequenced = TestOutput.openSink(cluster, "refilled-sequenced");
        var sinksByStream = List.of(List.of(transactional), List.of(transactional, transactional), List.of(sequenced));
        third.stopServer();
        for (int stream = 0; stream < sinksByStream.size(); stream++) {
            try (StreamWriter writer = cluster.getDestination().openStream("refilled", stream)) {
                writer.startAttempt(new byte[1]);
                sinksByStream.get(stream).forEach(sink -> TestOutput.publishRecords(sink, writer, List.of("lost"), 1));
                if (stream == 2) {
                    writer.storeProgress(true);
                }
            }
        }
        second.stopServer();
        third.startServer();
        for (String name : List.of("refilled", "refilled-sequenced")) {
            try (AdminSession session = first.openAdmin()) {
                session.sendRequest(
                        admin -> admin.electLeaders(ElectionType.UNCLEAN, Set.of(new TopicPartition(name, 0)))
                                .all());
            }
            first.produceRecords(Collections.nCopies(10, new ProducerRecord<>(name, "other")));
        }
        second.startServer();

        try (StreamWriter writer = cluster.getDestination().openStream("refilled", 0)) {
            assertThat(writer.readProgress())
                    .as("the progress before the lost transaction")
                    .containsExactly(0);
        }
        for (int stream : List.of(1, 2)) {
            try (StreamWriter writer = cluster.getDestination().openStream("refilled", stream)) {
                assertThatThrownBy(writer::readProgress).hasMessageContaining("lost output");
            }
        }
    }

    @Test
    void republishesOnlyPartitionWhoseCommitMarkerKafkaOmitted() throws Exception {
        try (var unmarked = new OpenTopic("unmarked", List.of(3), Map.of());
                var marked = new OpenTopic("marked", List.of(1), Map.of())) {
            EncodedRecords records = commitWithOmittedMarker(unmarked, marked, "omitting");
            try (StreamWriter current = marked.sink.getDestination().openStream("omitting", 0)) {
                assertThat(current.readProgress()).isNull();
                current.publishRecords(records, new byte[1]);
            }
            assertThat(unmarked.transferValue("b")).containsExactly("a", "b");
            assertThat(marked.transferValue("b")).containsExactly("a", "b");
        }
    }

    @Test
    void writesOmittedMarkerAfterTakeoversHaveExhaustedProducerEpochs() throws Exception {
        try (var unmarked = new OpenTopic("exhausted-unmarked", List.of(3), Map.of());
                var marked = new OpenTopic("exhausted-marked", List.of(1), Map.of())) {
            EncodedRecords records = commitWithOmittedMarker(unmarked, marked, "exhausted");
            first.setProducerEpoch("keylane-exhausted-0", Short.MAX_VALUE - 1);

            try (StreamWriter failed = marked.sink.getDestination().openStream("exhausted", 0)) {
                assertThat(failed.readProgress()).isNull();
            }
            try (StreamWriter current = marked.sink.getDestination().openStream("exhausted", 0)) {
                assertThat(current.readProgress()).isNull();
                current.publishRecords(records, new byte[1]);
            }
            assertThat(unmarked.transferValue("b")).containsExactly("a", "b");
            assertThat(marked.transferValue("b")).containsExactly("a", "b");
        }
    }

    @KnownIssue("known-17: each takeover takes an epoch, and a transaction of a former producer id needs Alter.")
    @Test
    void failsToEndTransactionOfFormerProducerIdWithoutAlter() throws Exception {
        try (var unmarked = new OpenTopic("denied-unmarked", List.of(3), Map.of());
                var marked = new OpenTopic("denied-marked", List.of(1), Map.of())) {
            commitWithOmittedMarker(unmarked, marked, "denied");
            first.setProducerEpoch("keylane-denied-0", Short.MAX_VALUE - 1);
            KafkaCluster proxied = KafkaCluster.builder(first.getProxy().getAddress())
                    .setAllowsUnsafeTopics(true)
                    .setProperty("client.id", "denied")
                    .build();
            // These brokers have no authorizer, so the proxy returns its error.
            third.getProxy().setResponseEditor("denied", response -> {
                if (response instanceof WriteTxnMarkersResponse markers) {
                    var topic = markers.data().markers().get(0).topics().get(0);
                    topic.partitions().get(0).setErrorCode(Errors.CLUSTER_AUTHORIZATION_FAILED.code());
                }
            });

            try (StreamWriter takeover = TestOutput.openSink(proxied, "denied-marked")
                    .getDestination()
                    .openStream("denied", 0)) {
                assertThatThrownBy(() -> assertThatNoException().isThrownBy(takeover::readProgress))
                        .isInstanceOf(AssertionError.class)
                        .hasMessageContaining("Grant the job Alter");
            } finally {
                third.getProxy().setResponseEditor("denied", null);
            }
        }
    }

    /** Returns the records of the transaction. The only replica of {@code unmarked} must be on the third broker. */
    private EncodedRecords commitWithOmittedMarker(OpenTopic unmarked, OpenTopic marked, String instanceId)
            throws Exception {
        EncodedRecords records = consumer -> List.of(unmarked.sink, marked.sink).forEach(sink -> {
            ByteWriter bytes = new ByteWriter();
            sink.encodeRecord("a", bytes);
            consumer.accept(new ByteReader(bytes.toByteArray()));
        });
        KafkaCluster proxied = KafkaCluster.builder(first.getProxy().getAddress())
                .setAllowsUnsafeTopics(true)
                .setProperty("request.timeout.ms", "100000")
                .build();
        try (StreamWriter former = TestOutput.openSink(proxied, marked.partition.topic())
                .getDestination()
                .openStream(instanceId, 0)) {
            var interception = first.getProxy().holdNextRequest(ApiKeys.END_TXN);
            var publication = CompletableFuture.runAsync(() -> former.publishRecords(records, new byte[1]));
            RequestProxy.HeldRequest commit = interception.get();
            third.stopServer();
            unmarked.waitUntil(info -> !hasLeader(info, 3));
            commit.client().close();
            first.awaitCommit("keylane-" + instanceId + "-0");
            third.startServer();
            assertThatThrownBy(publication::get).hasMessageContaining("omitted a commit marker");
        }
        return records;
    }

    @Test
    void publishesToOtherBrokerWhileOneDelaysAndStoresOnlyVisibleProgress() throws Exception {
        first.createTopic(new NewTopic("slow", Map.of(0, List.of(3))).configs(TestOutput.SEQUENCE_CONFIG));
        first.createTopic(new NewTopic("fast", Map.of(0, List.of(1))).configs(TestOutput.SEQUENCE_CONFIG));
        KafkaCluster cluster = KafkaCluster.builder(first.getProxy().getAddress())
                .setAllowsUnsafeTopics(true)
                .setProperty("request.timeout.ms", "110000")
                .build();
        KafkaSink<String> slow = TestOutput.openSink(cluster, "slow");
        KafkaSink<String> fast = TestOutput.openSink(cluster, "fast");
        KafkaSource fastSource = KafkaSource.builder(cluster, "fast").build();
        try (StreamWriter former = slow.getDestination().openStream("overlapping", 0);
                var reader = new TestReader(fastSource, fastSource.discoverPartitions())) {
            former.startAttempt(new byte[1]);
            TestOutput.publishRecords(fast, former, List.of("a"), 1);
            var interception = third.getProxy().holdNextRequest(ApiKeys.PRODUCE);
            var publications = CompletableFuture.runAsync(() -> {
                TestOutput.publishRecords(slow, former, List.of("b"), 2);
                TestOutput.publishRecords(fast, former, List.of("c"), 3);
            });
            RequestProxy.HeldRequest delayed = interception.get();
            former.announcePublication();
            reader.readThrough("c");
            former.announcePublication();
            publications.get();
            assertThat(former.getPendingPublicationCount()).isEqualTo(2);
            delayed.deliverRequest();
            former.storeProgress(true);
        }
        try (StreamWriter current = slow.getDestination().openStream("overlapping", 0)) {
            assertThat(current.readProgress()).containsExactly(1);
            assertThat(current.defersProgress()).isTrue();
            TestOutput.publishRecords(slow, current, List.of("b"), 2);
            TestOutput.publishRecords(fast, current, List.of("c"), 3);
            TestOutput.assertVisibleOutput(fast, current, fastSource, "a", "c");
            TestOutput.assertVisibleOutput(
                    slow, current, KafkaSource.builder(cluster, "slow").build(), "b");
        }
    }

    @Test
    void findsPartitionThatOnlyOneDelayedBrokerHasApplied() throws Exception {
        String name = "applied-late";
        try (var topic = new OpenTopic(name, List.of(1), Map.of())) {
            topic.transferValue("a");
            List<PartitionOffset> starts = topic.source.discoverPartitions();
            first.setPartitionCount(name, 2);
            first.getProxy().setResponseEditor(name, response -> hideAddition(response, name));
            second.getProxy().setResponseEditor(name, response -> hideAddition(response, name));
            third.getProxy().setRequestDelay(apiKey -> apiKey == ApiKeys.API_VERSIONS ? 0 : 700);
            third.getProxy().setResponseEditor(name, response -> {
                if (response instanceof MetadataResponse) {
                    hideAddition(response, name);
                }
            });
            KafkaCluster proxied = KafkaCluster.builder(first.getProxy().getAddress())
                    .setProperty("client.id", name)
                    .build();
            var alignment = new AddedPartitionTest.ManualAlignment(List.of(1));

            try (var reader = new TestReader(KafkaSource.builder(proxied, name).build(), starts, alignment)) {
                reader.pollUntil(() -> alignment.hasAddedPartitions || !reader.records.isEmpty());
                assertThat(reader.records).isEmpty();
            }
        } finally {
            List.of(first, second, third).forEach(broker -> broker.getProxy().setResponseEditor(name, null));
            third.getProxy().setRequestDelay(apiKey -> 0);
        }
    }

    /** Answers as a broker that has fetched the addition of partition 1, but has not applied it. */
    private static void hideAddition(AbstractResponse response, String topic) {
        if (response instanceof ApiVersionsResponse versions) {
            versions.data().setFinalizedFeaturesEpoch(0);
        } else if (response instanceof MetadataResponse metadata
                && metadata.data().topics().find(topic) != null) {
            metadata.data().topics().find(topic).partitions().removeIf(partition -> partition.partitionIndex() == 1);
        } else if (response instanceof ListOffsetsResponse offsets) {
            offsets.topics().stream()
                    .flatMap(result -> result.partitions().stream())
                    .filter(partition -> partition.partitionIndex() == 1)
                    .forEach(partition -> partition.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code()));
        }
    }

    @Test
    void checksPartitionCountThroughControllerWithoutAskingAllBrokers() throws Exception {
        String name = "checked-by-controller";
        var probeCount = new AtomicInteger();
        try (var topic = new OpenTopic(name, List.of(1), Map.of())) {
            for (TestBroker broker : List.of(first, second, third)) {
                broker.getProxy().setResponseEditor(name, response -> {
                    if (response instanceof ListOffsetsResponse offsets
                            && offsets.errorCounts().containsKey(Errors.UNKNOWN_TOPIC_OR_PARTITION)) {
                        probeCount.incrementAndGet();
                    }
                });
            }
            KafkaCluster proxied = KafkaCluster.builder(first.getProxy().getAddress())
                    .setProperty("client.id", name)
                    .build();
            KafkaSource source = KafkaSource.builder(proxied, name).build();

            try (var reader = new TestReader(source, source.discoverPartitions())) {
                // A slow controller makes the checks of one second ask all brokers.
                for (int index = 0, unprobedCount = 0; unprobedCount < 5; index++) {
                    assertThat(index)
                            .as("records until 5 checks have asked no broker")
                            .isLessThan(500);
                    int formerCount = probeCount.get();
                    topic.transferValue("value-" + index);
                    reader.readThrough("value-" + index);
                    unprobedCount += probeCount.get() == formerCount ? 1 : 0;
                }
            }
        } finally {
            List.of(first, second, third).forEach(broker -> broker.getProxy().setResponseEditor(name, null));
        }
    }

    private static boolean hasLeader(TopicPartitionInfo info, int nodeId) {
        Node leader = info.leader();
        return leader != null && leader.id() == nodeId;
    }

    /** A topic with one partition, a stream that writes it and a reader. */
    private static final class OpenTopic implements AutoCloseable {
        final TopicPartition partition;
        final AdminSession session = first.openAdmin();
        final KafkaSink<String> sink;
        final StreamWriter writer;
        final KafkaSource source;
        final TestReader reader;

        OpenTopic(String name, List<Integer> replicas, Map<String, String> properties) {
            partition = new TopicPartition(name, 0);
            first.createTopic(new NewTopic(name, Map.of(0, replicas)));
            waitUntil(info -> hasLeader(info, replicas.get(0)) && info.isr().size() == replicas.size());
            KafkaCluster cluster = KafkaCluster.builder(first.getAddress())
                    .setProperties(properties)
                    .setAllowsUnsafeTopics(true)
                    .build();
            sink = KafkaSink.create(cluster, name, (text, record) -> record.writeValue(text));
            sink.open();
            writer = sink.getDestination().openStream(name, 0);
            source = KafkaSource.builder(cluster, name).build();
            reader = new TestReader(source, source.discoverPartitions());
        }

        /** Publishes {@code value}, and returns all values that the reader has received with it. */
        List<String> transferValue(String value) throws InterruptedException {
            TestOutput.publishRecords(sink, writer, List.of(value));
            return reader.readThrough(value);
        }

        void waitUntil(Predicate<TopicPartitionInfo> condition) {
            while (!condition.test(
                    session.describeTopic(partition.topic()).partitions().get(0))) {
                LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            }
        }

        @Override
        public void close() {
            reader.close();
            writer.close();
            session.close();
        }
    }
}
