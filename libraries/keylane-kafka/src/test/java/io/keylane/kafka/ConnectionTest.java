package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.StreamWriter;
import io.keylane.kafka.client.BrokerCall;
import io.keylane.kafka.client.ClusterView;
import io.keylane.testsupport.KnownIssue;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client continues where Kafka's own clients do. Each test has its own client id. */
@Timeout(60)
class ConnectionTest extends BrokerFixture {
    private final RequestProxy proxy = broker.getProxy();

    @Override
    KafkaCluster.Builder createClusterBuilder(String address) {
        return super.createClusterBuilder(proxy.getAddress()).setProperty("client.id", topic);
    }

    @AfterEach
    void resetProxy() {
        proxy.setRequestDelay(apiKey -> 0);
        proxy.setResponseEditor(topic, null);
    }

    @Test
    void publishesAndListsOffsetsWhileResponsesTakeOverOneSecond() throws Exception {
        KafkaSink<String> sink = TestOutput.openSink(cluster, topic);
        try (StreamWriter writer = sink.getDestination().openStream(topic, 0)) {
            writer.startAttempt(new byte[1]);
            proxy.setRequestDelay(apiKey -> apiKey == ApiKeys.METADATA || apiKey == ApiKeys.LIST_OFFSETS ? 1700 : 0);

            TestOutput.assertVisibleOutput(sink, writer, source);
            assertThat(source.describeOutage()).isEmpty();
        }
    }

    @KnownIssue("reports-2: a publication consists of consecutive requests, and each takes one response time.")
    @Test
    void failsToPublishRecordWithOneRequest() {
        KafkaSink<String> sink = TestOutput.openSink(cluster, topic);
        try (StreamWriter writer = sink.getDestination().openStream(topic, 0)) {
            writer.startAttempt(new byte[1]);
            TestOutput.publishRecords(sink, writer, List.of("a"), 1);
            List<ApiKeys> requests = new CopyOnWriteArrayList<>();
            proxy.setRequestDelay(apiKey -> {
                // Metadata requests are also periodic.
                if (apiKey != ApiKeys.METADATA) {
                    requests.add(apiKey);
                }
                return 0;
            });

            TestOutput.publishRecords(sink, writer, List.of("b"), 2);

            assertThat(requests).contains(ApiKeys.PRODUCE);
            assertThatThrownBy(() -> assertThat(requests).hasSize(1)).isInstanceOf(AssertionError.class);
        }
    }

    /** The limit is that of the case {@code killed_worker}. A busy machine only adds to the duration. */
    @KnownIssue("known-33: each request of a takeover depends on the response to the previous one.")
    @Test
    void failsToTakeOverStreamWithinOneSecondWhileResponsesTake100Millis() throws Exception {
        broker.createTopic(topic + "-output", TestOutput.SEQUENCE_CONFIG);
        KafkaSink<String> sink = TestOutput.openSink(cluster, topic + "-output");
        try (StreamWriter former = sink.getDestination().openStream(topic, 0)) {
            former.startAttempt(new byte[1]);
            TestOutput.publishRecords(sink, former, List.of("first"), 1);
            former.storeProgress(false);
        }
        proxy.setRequestDelay(apiKey -> 100);

        long startNanos = System.nanoTime();
        try (StreamWriter writer = sink.getDestination().openStream(topic, 0)) {
            assertThat(writer.readProgress()).containsExactly(1);
            writer.startAttempt(new byte[] {2});
            Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);

            assertThatThrownBy(() -> assertThat(duration).isLessThan(Duration.ofSeconds(1)))
                    .isInstanceOf(AssertionError.class);
        }
    }

    @Test
    void startsTimeoutOfPipelinedRequestAtPreviousResponse() {
        connectWithProperty("request.timeout.ms", "1500");
        proxy.setRequestDelay(apiKey -> apiKey == ApiKeys.API_VERSIONS ? 450 : 0);

        assertThat(callBroker(5)).doesNotContainNull();
    }

    @Test
    void replacesConnectionThatWasIdleInPool() throws Exception {
        connectWithProperty("connections.max.idle.ms", "1500");
        Thread.sleep(1600);
        var handshakes = new Semaphore(0);
        proxy.setResponseEditor(topic, response -> handshakes.release(response instanceof ApiVersionsResponse ? 1 : 0));

        assertThat(callBroker(1)).doesNotContainNull();
        assertThat(handshakes.availablePermits())
                .as("the new socket's and the call's")
                .isGreaterThanOrEqualTo(2);
    }

    @Test
    void ignoresMetadataWithoutBrokers() throws Exception {
        source.discoverPartitions();
        CountDownLatch remaining = editResponses(MetadataResponse.class, 3, response -> {
            response.data().brokers().clear();
            response.data().topics().forEach(found -> found.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code()));
        });

        while (!remaining.await(10, TimeUnit.MILLISECONDS)) {
            assertThat(getView().topics()).containsKey(topic);
        }
    }

    @Test
    void reconnectsWhenBrokerRequiresRebootstrap() throws Exception {
        broker.produceRecords(List.of(new ProducerRecord<>(topic, "a")));
        try (TestReader reader = openReader()) {
            reader.readThrough("a");
            int formerCount = proxy.getAcceptedConnectionCount();
            editResponses(MetadataResponse.class, 1, response -> response.data()
                    .setErrorCode(Errors.REBOOTSTRAP_REQUIRED.code()));

            // The bootstrap server, the broker's metadata and the fetcher's two connections.
            while (proxy.getAcceptedConnectionCount() < formerCount + 4) {
                Thread.sleep(10);
            }
            broker.produceRecords(List.of(new ProducerRecord<>(topic, "b")));
            assertThat(reader.readThrough("b")).containsExactly("a", "b");
        }
    }

    @Test
    void adoptsLeaderEpochOfFetchErrorBeforeMetadataHasIt() throws Exception {
        try (TestReader reader = openReader()) {
            reader.awaitEndOffset(0);
            editResponses(FetchResponse.class, Integer.MAX_VALUE, response -> response.data()
                    .responses()
                    .forEach(found -> found.partitions()
                            .get(0)
                            .setErrorCode(Errors.FENCED_LEADER_EPOCH.code())
                            .currentLeader()
                            .setLeaderId(1)
                            .setLeaderEpoch(7)));
            broker.produceRecords(List.of(new ProducerRecord<>(topic, "a")));

            var partition = new TopicPartition(topic, 0);
            while (getView().findPartition(partition).leaderEpoch() == 0) {
                Thread.sleep(10);
            }
            assertThat(getView().findPartition(partition).leaderEpoch()).isEqualTo(7);
        }
    }

    @Test
    void fetchesIncrementallyAcrossReadersAndEvictedSessions() throws Exception {
        broker.produceRecords(List.of(new ProducerRecord<>(topic, "a")));
        TestReader first = openReader();
        try (first) {
            first.readThrough("a");
            var omissions = new Semaphore(0);
            editResponses(
                    FetchResponse.class,
                    Integer.MAX_VALUE,
                    response -> omissions.release(response.data().responses().isEmpty() ? 1 : 0));
            omissions.acquire();
        }
        try (TestReader second = new TestReader(source, first.getCheckpoint())) {
            second.awaitEndOffset(1);
            editResponses(FetchResponse.class, 1, response -> response.data()
                            .setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code()))
                    .await();
            broker.produceRecords(List.of(new ProducerRecord<>(topic, "b")));
            assertThat(second.readThrough("b")).containsExactly("b");
        }
    }

    @Test
    void reportsUnknownStartWhileTimestampSearchFails() throws Exception {
        broker.produceRecords(List.of(new ProducerRecord<>(topic, "a")));
        source = KafkaSource.builder(cluster, topic)
                .startAtTimestamp(Instant.EPOCH)
                .build();
        CountDownLatch remaining = editResponses(ListOffsetsResponse.class, Integer.MAX_VALUE, response -> {
            var result = response.topics().get(0).partitions().get(0);
            result.setErrorCode((result.timestamp() >= 0 ? Errors.UNKNOWN_SERVER_ERROR : Errors.NONE).code());
        });

        assertThat(source.listPartitions()).hasSize(1);
        assertThat(remaining.getCount()).isEqualTo(Integer.MAX_VALUE);
        assertThat(source.discoverPartitions())
                .map(PartitionOffset::offset)
                .containsExactly(PartitionOffset.UNKNOWN_OFFSET);
        resetProxy();
        assertThat(source.discoverPartitions()).map(PartitionOffset::offset).containsExactly(0L);
    }

    /** Returns the number of responses that are still to be edited. */
    private <T extends AbstractResponse> CountDownLatch editResponses(Class<T> type, int count, Consumer<T> editor) {
        var remaining = new CountDownLatch(count);
        proxy.setResponseEditor(topic, response -> {
            if (type.isInstance(response) && remaining.getCount() > 0) {
                editor.accept(type.cast(response));
                remaining.countDown();
            }
        });
        return remaining;
    }

    private void connectWithProperty(String name, String value) {
        cluster = createClusterBuilder(proxy.getAddress())
                .setProperty(name, value)
                .build();
        KafkaSource.builder(cluster, topic).build().discoverPartitions();
    }

    /** Returns null for each failed call. */
    private List<ApiVersionsResponse> callBroker(int callCount) {
        Node node = getView().brokers().get(1);
        return SharedClients.forProperties(cluster.getProperties()).runRequests("list versions", retries -> {
            List<BrokerCall> calls = Stream.generate(
                            () -> retries.getClient().startCall(node, new ApiVersionsRequest.Builder()))
                    .limit(callCount)
                    .toList();
            return calls.stream()
                    .map(call -> retries.awaitResponse(call, ApiVersionsResponse.class, view -> false))
                    .toList();
        });
    }

    private ClusterView getView() {
        return SharedClients.forProperties(cluster.getProperties()).monitor.getView();
    }
}
