package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.ConnectorUnavailableException;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.StreamWriter;
import io.keylane.kafka.AddedPartitionTest.ManualAlignment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job with SASL and only the documented permissions. */
class PermissionsTest {
    private static final String LOGIN_MODULE = "org.apache.kafka.common.security.plain.PlainLoginModule required ";
    private static final Map<String, String> BROKER_PROPERTIES = Map.of(
            "listener.security.protocol.map", "PLAINTEXT:PLAINTEXT,PROXIED:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT",
            "sasl.enabled.mechanisms", "PLAIN",
            "listener.name.proxied.plain.sasl.jaas.config", LOGIN_MODULE + "user_job=\"correct\";",
            "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
            "super.users", "User:ANONYMOUS");

    @Test
    @Timeout(120)
    void needsClusterPermissionOnlyToAvoidTransactions(@TempDir Path directory) throws Exception {
        try (TestBroker broker = new TestBroker(directory, null, BROKER_PROPERTIES)) {
            broker.createTopic("job-output", TestOutput.SEQUENCE_CONFIG);
            assertThatThrownBy(() -> TestOutput.openSink(createCluster(broker, "wrong"), "job-output"))
                    .isExactlyInstanceOf(ConnectorException.class)
                    .hasMessageContaining("Authentication failed");
            grantOperations(
                    broker,
                    ResourceType.TOPIC,
                    "job-",
                    AclOperation.READ,
                    AclOperation.WRITE,
                    AclOperation.DESCRIBE_CONFIGS,
                    AclOperation.CREATE);
            grantOperations(broker, ResourceType.TRANSACTIONAL_ID, "keylane-", AclOperation.WRITE);
            KafkaCluster cluster = createCluster(broker, "correct");
            assertThatThrownBy(KafkaSource.builder(cluster, "forbidden").build()::discoverPartitions)
                    .isExactlyInstanceOf(ConnectorUnavailableException.class)
                    .hasMessageContaining("authorization failed");

            KafkaSink<String> sink = TestOutput.openSink(cluster, "job-output");
            try (StreamWriter writer = sink.getDestination().openStream("job", 0)) {
                writer.startAttempt(new byte[1]);
                TestOutput.publishRecords(sink, writer, List.of("a"));
                assertThat(writer.defersProgress()).isFalse();

                grantOperations(broker, ResourceType.CLUSTER, "kafka-cluster", AclOperation.DESCRIBE_CONFIGS);
                sink.discoverPartitionCounts();
                TestOutput.assertVisibleOutput(
                        sink, writer, KafkaSource.builder(cluster, "job-output").build(), "a");
                assertThat(writer.defersProgress()).isTrue();
            }
            assertFinishedStreamNeedsNoFormerTopic(broker, cluster);
            assertOnlyAdditionNeedsBoundaries(broker, cluster);
            assertDenialsAreTransient(broker, sink);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(120)
    void ignoresUnusedBrokerThatRefusesAuthentication(boolean hasClusterPermission, @TempDir Path directory)
            throws Exception {
        Map<String, String> properties = new HashMap<>(BROKER_PROPERTIES);
        if (hasClusterPermission) {
            properties.remove("authorizer.class.name");
        }
        try (TestBroker broker = new TestBroker(directory.resolve("first"), null, properties)) {
            broker.createTopic("job-output", Map.of());
            broker.createTopic("job-progress", Map.of("cleanup.policy", "compact"));
            broker.produceRecords(List.of(new ProducerRecord<>("job-output", "a")));
            if (!hasClusterPermission) {
                grantOperations(broker, ResourceType.TOPIC, "job-", AclOperation.READ);
                grantOperations(broker, ResourceType.TOPIC, "refused", AclOperation.READ);
            }
            properties.put("listener.name.proxied.plain.sasl.jaas.config", LOGIN_MODULE + "user_job=\"other\";");
            try (TestBroker unused = new TestBroker(directory.resolve("second"), broker, properties)) {
                unused.createTopic(new NewTopic("refused", Map.of(0, List.of(2))));
                KafkaCluster cluster = createCluster(broker, "correct");

                assertThat(KafkaSource.builder(cluster, "job-output").build().discoverPartitions())
                        .hasSize(1);
                var monitor = SharedClients.forProperties(cluster.getProperties()).monitor;
                assertThat(monitor.getView().brokers()).hasSize(2);
                assertThat(monitor.describeOutage()).isEmpty();
                KafkaSource source = KafkaSource.builder(cluster, "job-output").build();
                try (var reader = new TestReader(source, source.discoverPartitions())) {
                    assertThat(reader.readThrough("a")).containsExactly("a");
                }
                if (!hasClusterPermission) {
                    assertOldestRecordsMayExpire(broker, cluster);
                }
                monitor.watchTopic("refused");
                while (monitor.describeOutage().isEmpty()) {
                    Thread.sleep(20);
                }
                assertThat(monitor.describeOutage()).contains(unused.getProxy().getAddress(), "Authentication failed");
            }
        }
    }

    /** A {@link ConnectorException} would stop the job, or end a starting worker. */
    private static void assertDenialsAreTransient(TestBroker broker, KafkaSink<String> sink)
            throws InterruptedException {
        List<AclBinding> denials = new ArrayList<>();
        denials.add(
                createBinding(ResourceType.TRANSACTIONAL_ID, "keylane-", AclOperation.WRITE, AclPermissionType.DENY));
        for (String topic : List.of("job-output", "job-progress")) {
            for (var operation : List.of(AclOperation.WRITE, AclOperation.READ, AclOperation.DESCRIBE_CONFIGS)) {
                denials.add(createBinding(ResourceType.TOPIC, topic, operation, AclPermissionType.DENY));
            }
        }
        for (AclBinding denial : denials) {
            setBinding(broker, denial, true);
            assertThatThrownBy(() -> runAttempt(sink), "denial=%s", denial)
                    .isInstanceOfAny(AuthorizationException.class, ConnectorUnavailableException.class);
            setBinding(broker, denial, false);
            runAttempt(sink);
        }
    }

    private static void runAttempt(KafkaSink<String> sink) {
        sink.open();
        sink.discoverPartitionCounts();
        try (StreamWriter writer = sink.getDestination().openStream("denied", 0)) {
            sink.getDestination().claimTargets("job", "denied", claims -> {});
            writer.startAttempt(new byte[1]);
            TestOutput.publishRecords(sink, writer, List.of("b"));
            writer.storeProgress(true);
        }
    }

    /** The job lacks DescribeConfigs on the topic, which gets the offsets 0 to 3. */
    private static void assertOldestRecordsMayExpire(TestBroker broker, KafkaCluster cluster) throws Exception {
        broker.produceRecords(Collections.nCopies(3, new ProducerRecord<>("job-output", "b")));
        var answer = new CountDownLatch(1);
        var retention = new RetentionMonitor(
                new Fetcher.Topic(cluster.getProperties(), "job-output", ""), 1, answer::countDown);
        retention.requestLookup();
        answer.await();

        assertThat(retention.isExpiring(0, 0, System.currentTimeMillis())).isTrue();
        assertThat(retention.isExpiring(0, 1, 0)).isFalse();
    }

    private static void assertOnlyAdditionNeedsBoundaries(TestBroker broker, KafkaCluster cluster) throws Exception {
        broker.createTopic(new NewTopic("job-input", 2, (short) 1));
        KafkaSource source = KafkaSource.builder(cluster, "job-input").build();
        List<PartitionOffset> starts = source.discoverPartitions();
        String identity = starts.get(0).identity();
        var merge = new ManualAlignment(List.of(1, 2));

        assertThat(source.discoverBoundaries(identity, 2)).isEmpty();
        new TestReader(source, starts, new ManualAlignment(List.of(2))).close();
        assertThatThrownBy(() ->
                        new TestReader(KafkaSource.builder(cluster, "job-input").build(), starts, merge).close())
                .hasMessageContaining(BoundaryLog.LOG_TOPIC);

        try (var addition =
                new PartitionAddition(KafkaCluster.builder(broker.getAddress()).build(), "job-input", 3)) {
            PartitionBoundary boundary = addition.addPartitions(() -> {});
            assertThatThrownBy(() -> source.discoverBoundaries(identity, 3))
                    .hasMessageContaining(BoundaryLog.LOG_TOPIC);
            grantOperations(broker, ResourceType.TOPIC, BoundaryLog.LOG_TOPIC, AclOperation.READ);

            assertThat(source.discoverBoundaries(identity, 3)).containsExactly(boundary);
            new TestReader(source, starts, merge).close();
        }
    }

    /** Only the broker's anonymous user may use the former topic. */
    private static void assertFinishedStreamNeedsNoFormerTopic(TestBroker broker, KafkaCluster cluster) {
        broker.createTopic("former-output", Map.of());
        KafkaSink<String> formerSink = TestOutput.openSink(
                KafkaCluster.builder(broker.getAddress())
                        .setProgressTopic("job-progress")
                        .build(),
                "former-output");
        try (StreamWriter writer = formerSink.getDestination().openStream("job", 1)) {
            TestOutput.publishRecords(formerSink, writer, List.of("a"), 5);
        }
        try (StreamWriter takeover = formerSink.getDestination().openStream("job", 1)) {
            assertThat(takeover.readProgress()).containsExactly(5);
            takeover.finishStream();
        }
        try (StreamWriter takeover = cluster.getDestination().openStream("job", 1)) {
            assertThat(takeover.readProgress()).containsExactly(5);
        }
    }

    private static KafkaCluster createCluster(TestBroker broker, String password) {
        return KafkaCluster.builder(broker.getProxy().getAddress())
                .setProgressTopic("job-progress")
                .setProperty("security.protocol", "SASL_PLAINTEXT")
                .setProperty("sasl.mechanism", "PLAIN")
                .setProperty("sasl.jaas.config", LOGIN_MODULE + "username=\"job\" password=\"%s\";".formatted(password))
                .build();
    }

    private static void grantOperations(TestBroker broker, ResourceType type, String prefix, AclOperation... operations)
            throws InterruptedException {
        for (AclOperation operation : operations) {
            setBinding(broker, createBinding(type, prefix, operation, AclPermissionType.ALLOW), true);
        }
    }

    private static AclBinding createBinding(
            ResourceType type, String prefix, AclOperation operation, AclPermissionType permission) {
        return new AclBinding(
                new ResourcePattern(type, prefix, PatternType.PREFIXED),
                new AccessControlEntry("User:job", "*", operation, permission));
    }

    private static void setBinding(TestBroker broker, AclBinding binding, boolean isPresent)
            throws InterruptedException {
        try (AdminSession session = broker.openAdmin()) {
            if (isPresent) {
                session.sendRequest(admin -> admin.createAcls(List.of(binding)).all());
            } else {
                session.sendRequest(
                        admin -> admin.deleteAcls(List.of(binding.toFilter())).all());
            }
            while (session.sendRequest(admin ->
                                    admin.describeAcls(binding.toFilter()).values())
                            .isEmpty()
                    == isPresent) {
                Thread.sleep(10);
            }
        }
    }
}
