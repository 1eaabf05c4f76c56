package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.testing.TestPorts;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.Writer;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import kafka.server.BrokerServer;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import scala.Option;

/** A real Kafka broker in the test's JVM. It has a second listener that clients reach through a {@link RequestProxy}. */
final class TestBroker implements AutoCloseable {
    static final TestPorts PORTS = new TestPorts(Integer.getInteger("keylane.first-kafka-port", 14_000));

    private static final String CLUSTER_ID = "a2V5bGFuZS10ZXN0LWlkMQ";

    private final Properties properties = new Properties();
    private final String address = findFreeAddress();
    private final String controllerAddress;
    private final RequestProxy proxy;
    private KafkaRaftServer server;

    /** Starts a new cluster if {@code controller} is null, and otherwise joins its cluster. */
    TestBroker(Path directory, TestBroker controller) throws IOException {
        this(directory, controller, Map.of());
    }

    TestBroker(Path directory, TestBroker controller, Map<String, String> extraProperties, String... formatOptions)
            throws IOException {
        boolean isController = controller == null;
        controllerAddress = isController ? findFreeAddress() : controller.controllerAddress;
        String proxiedAddress = findFreeAddress();
        proxy = new RequestProxy(Integer.parseInt(proxiedAddress.substring(proxiedAddress.indexOf(':') + 1)));
        properties.put("process.roles", isController ? "broker,controller" : "broker");
        properties.put("node.id", isController ? "1" : "2");
        properties.put("controller.quorum.voters", "1@" + controllerAddress);
        properties.put("controller.listener.names", "CONTROLLER");
        properties.put(
                "listeners",
                "PLAINTEXT://%s,PROXIED://%s".formatted(address, proxiedAddress)
                        + (isController ? ",CONTROLLER://" + controllerAddress : ""));
        properties.put("advertised.listeners", "PLAINTEXT://%s,PROXIED://%s".formatted(address, proxy.getAddress()));
        properties.put("listener.security.protocol.map", "PLAINTEXT:PLAINTEXT,PROXIED:PLAINTEXT,CONTROLLER:PLAINTEXT");
        properties.put(
                "log.dirs", Files.createDirectories(directory).resolve("log").toString());
        properties.put("log.cleaner.backoff.ms", "50");
        properties.put("auto.create.topics.enable", "false");
        properties.put("broker.heartbeat.interval.ms", "200");
        properties.put("log.cleaner.dedupe.buffer.size", "2097152");
        properties.put("transaction.state.log.replication.factor", "1");
        properties.put("transaction.state.log.min.isr", "1");
        properties.put("transaction.state.log.num.partitions", "1");
        properties.put("producer.id.expiration.check.interval.ms", "100");
        properties.put("offsets.topic.replication.factor", "1");
        properties.put("offsets.topic.num.partitions", "1");
        properties.putAll(extraProperties);
        Path configFile = directory.resolve("server.properties");
        try (Writer writer = Files.newBufferedWriter(configFile)) {
            properties.store(writer, null);
        }
        String[] arguments = Stream.concat(
                        Stream.of(
                                "format",
                                "--config",
                                configFile.toString(),
                                "--cluster-id=" + properties.getProperty("cluster.id", CLUSTER_ID)),
                        Stream.of(formatOptions))
                .toArray(String[]::new);
        assertThat(StorageTool.execute(arguments, new PrintStream(OutputStream.nullOutputStream())))
                .isZero();
        startServer();
    }

    static String findFreeAddress() throws IOException {
        return "127.0.0.1:" + PORTS.takePort();
    }

    void startServer() {
        server = new KafkaRaftServer(KafkaConfig.fromProps(properties, false), Time.SYSTEM);
        server.startup();
    }

    void stopServer() {
        server.shutdown();
        server.awaitShutdown();
    }

    String getAddress() {
        return address;
    }

    RequestProxy getProxy() {
        return proxy;
    }

    AdminSession openAdmin() {
        return new AdminSession(new ClientProperties(address, Map.of()));
    }

    void createTopic(String topic, Map<String, String> config) {
        createTopic(new NewTopic(topic, 1, (short) 1).configs(config));
    }

    void createTopic(NewTopic topic) {
        try (AdminSession session = openAdmin()) {
            session.sendRequest(admin -> admin.createTopics(List.of(topic)).all());
            session.describeTopic(topic.name());
        }
    }

    /** Returns once {@code cluster} has metadata of the new topic. */
    void recreateTopic(KafkaCluster cluster, String topic, int partitionCount) throws InterruptedException {
        recreateTopic(cluster, new NewTopic(topic, partitionCount, (short) 1));
    }

    void recreateTopic(KafkaCluster cluster, NewTopic newTopic) throws InterruptedException {
        String topic = newTopic.name();
        Uuid topicId;
        try (AdminSession session = openAdmin()) {
            session.sendRequest(admin -> admin.deleteTopics(List.of(topic)).all());
            topicId = session.sendRequest(
                    admin -> admin.createTopics(List.of(newTopic)).topicId(topic));
        }
        var monitor = SharedClients.forProperties(cluster.getProperties()).monitor;
        while (monitor.getView().topics().values().stream()
                .noneMatch(found -> found.id().equals(topicId))) {
            Thread.sleep(20);
        }
    }

    /** Restarts the broker so that it builds the producer states of {@code partition} from the log, as a new replica does. */
    void rebuildProducerStates(TopicPartition partition) throws IOException {
        stopServer();
        Path directory = Path.of(properties.getProperty("log.dirs"), partition.toString());
        try (var snapshots = Files.newDirectoryStream(directory, "*.snapshot")) {
            for (Path snapshot : snapshots) {
                Files.delete(snapshot);
            }
        }
        Files.delete(directory.resolveSibling("recovery-point-offset-checkpoint"));
        Files.delete(directory.resolveSibling(".kafka_cleanshutdown"));
        startServer();
    }

    /** Returns the lock under which the broker assigns the time of a batch, and writes it. */
    Object getLogLock(TopicPartition partition) throws ReflectiveOperationException {
        Field lock = UnifiedLog.class.getDeclaredField("lock");
        lock.setAccessible(true);
        return lock.get(getBrokerServer().replicaManager().localLogOrException(partition));
    }

    private BrokerServer getBrokerServer() throws ReflectiveOperationException {
        Method getBroker = KafkaRaftServer.class.getDeclaredMethod("broker");
        getBroker.setAccessible(true);
        return (BrokerServer) ((Option<?>) getBroker.invoke(server)).get();
    }

    /** Saves the thousands of transactions that would lead to {@code producerEpoch}. */
    void setProducerEpoch(String transactionalId, int producerEpoch) throws ReflectiveOperationException {
        getBrokerServer()
                .transactionCoordinator()
                .transactionManager()
                .getTransactionState(transactionalId)
                .toOption()
                .get()
                .get()
                .transactionMetadata()
                .setProducerEpoch((short) producerEpoch);
    }

    /** Returns once the broker reports the new value. */
    void changeConfig(ConfigResource resource, String name, String value) throws InterruptedException {
        var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
        try (AdminSession session = openAdmin()) {
            session.sendRequest(admin -> admin.incrementalAlterConfigs(Map.of(resource, List.of(change)))
                    .all());
            while (!session.sendRequest(
                            admin -> admin.describeConfigs(List.of(resource)).all())
                    .get(resource)
                    .get(name)
                    .value()
                    .equals(value)) {
                Thread.sleep(10);
            }
        }
    }

    void setPartitionCount(String topic, int partitionCount) {
        try (AdminSession session = openAdmin()) {
            session.sendRequest(admin -> admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitionCount)))
                    .all());
        }
    }

    void deleteRecords(TopicPartition partition, long endOffset) {
        try (AdminSession session = openAdmin()) {
            session.sendRequest(admin -> admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(endOffset)))
                    .all());
        }
    }

    void expireProducerStates(TopicPartition partition) throws InterruptedException {
        var resource = new ConfigResource(ConfigResource.Type.BROKER, "1");
        changeConfig(resource, "producer.id.expiration.ms", "1");
        try (AdminSession session = openAdmin()) {
            while (!session.describeProducers(partition).isEmpty()) {
                Thread.sleep(20);
            }
        }
        changeConfig(resource, "producer.id.expiration.ms", "86400000");
    }

    /** Returns once the coordinator has written or omitted all commit markers of {@code transactionalId}. */
    void awaitCommit(String transactionalId) throws InterruptedException {
        try (AdminSession session = openAdmin()) {
            while (session.sendRequest(admin -> admin.describeTransactions(List.of(transactionalId))
                                    .description(transactionalId))
                            .state()
                    != TransactionState.COMPLETE_COMMIT) {
                Thread.sleep(20);
            }
        }
    }

    /** Sends {@code records} with a new producer and without a transaction, and returns the offset of the last. */
    long produceRecords(List<ProducerRecord<String, String>> records) throws ExecutionException, InterruptedException {
        try (var producer = openPlainProducer(true)) {
            long offset = -1;
            for (var result : records.stream().map(producer::send).toList()) {
                offset = result.get().offset();
            }
            return offset;
        }
    }

    KafkaProducer<String, String> openPlainProducer(boolean isIdempotent) {
        Map<String, Object> config = Map.of("bootstrap.servers", address, "enable.idempotence", isIdempotent);
        return new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    }

    /** Returns a producer with initialized transactions. */
    KafkaProducer<String, String> openProducer(String transactionalId) {
        Map<String, Object> config =
                Map.of("bootstrap.servers", address, "transactional.id", transactionalId, "retry.backoff.ms", 5);
        var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
        producer.initTransactions();
        return producer;
    }

    @Override
    public void close() throws IOException {
        proxy.close();
        stopServer();
    }
}
