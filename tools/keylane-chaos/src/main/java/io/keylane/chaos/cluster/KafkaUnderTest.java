package io.keylane.chaos.cluster;

import fraudchecker.broker.RelayedListener;
import fraudchecker.broker.ReplicatedKafka;
import fraudchecker.kafka.Clients;
import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import io.keylane.chaos.probe.ProbeClient;
import io.keylane.launcher.process.Installation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.TransactionState;

/** A Kafka of three brokers, with the primitive faults. */
public final class KafkaUnderTest implements AutoCloseable {
    public static final int PORT_COUNT = 10;
    private static final long MARKER_POLL_MILLIS = 20;

    /** How a broker fails. */
    public enum BrokerFault {
        KILLED,
        PAUSED,
        /** It loses only its controller, and so keeps answering as leader after the failover. */
        DEPOSED
    }

    private final ReplicatedKafka kafka;

    /** The load and the checks lose a faulty broker at once, so that their own timeouts are not measured. */
    private final RelayedListener checkerListener;

    private final RelayedListener zoneListener;
    private final List<Integer> ports;
    private final Topics topics;
    private final boolean usesTransactions;

    /** Starts no process. It uses {@link #PORT_COUNT} ports from {@code firstPort}. */
    public KafkaUnderTest(
            Installation installation,
            Path directory,
            int firstPort,
            String topicPrefix,
            Map<String, String> properties,
            boolean usesTransactions)
            throws IOException {
        this.usesTransactions = usesTransactions;
        ports = IntStream.range(firstPort, firstPort + PORT_COUNT).boxed().toList();
        kafka = new ReplicatedKafka(
                directory,
                installation.homeDirectory().resolve("checker/lib/*").toString(),
                ports.subList(0, 4),
                properties);
        checkerListener = kafka.addListener("CHECKER", ports.subList(4, 7));
        zoneListener = kafka.addListener("ZONE", ports.subList(7, 10));
        topics = new Topics(checkerListener.getBootstrapServers(), topicPrefix);
    }

    /** Starts the brokers, and creates topics whose settings select the publishing mode. */
    public void startKafka(int partitionCount) throws Exception {
        kafka.startNodes();
        Map<String, String> config =
                usesTransactions ? Map.of("message.timestamp.before.max.ms", Long.toString(Long.MAX_VALUE)) : Map.of();
        try (TopicAdmin admin = new TopicAdmin(topics)) {
            admin.createTopics(
                    partitionCount,
                    topics.getJobTopics().stream().collect(Collectors.toMap(topic -> topic, topic -> config)),
                    Map.of());
        }
        ProbeClient.createTopics(topics, partitionCount, usesTransactions);
    }

    /** Returns the topics, at the addresses for the load and the checks. */
    public Topics getTopics() {
        return topics;
    }

    /** Returns the addresses for a worker. Only those of an isolable one are subject to {@link #setIsolated}. */
    public String getWorkerBootstrapServers(boolean isIsolable) {
        return isIsolable ? zoneListener.getBootstrapServers() : kafka.getBootstrapServers();
    }

    public List<Integer> getPorts() {
        return ports;
    }

    public void setIsolated(boolean isIsolated) {
        zoneListener.setSuspended(isIsolated);
    }

    /** Returns the broker that leads partition 0 of {@code topic}. */
    public int findLeader(String topic) {
        try (var consumer = Clients.createConsumer(topics)) {
            return consumer.partitionsFor(topic).stream()
                    .filter(partition -> partition.partition() == 0)
                    .findFirst()
                    .orElseThrow()
                    .leader()
                    .id();
        }
    }

    public void startFault(int brokerId, BrokerFault fault) throws IOException, InterruptedException {
        // A broker without its controller serves correctly until the failover.
        checkerListener.setConnected(brokerId, fault == BrokerFault.DEPOSED);
        switch (fault) {
            case KILLED -> kafka.killNode(brokerId);
            case PAUSED -> kafka.setPaused(brokerId, true);
            case DEPOSED -> kafka.setControllerReachable(brokerId, false);
        }
    }

    /** Returns when the other brokers lead all partitions. */
    public void waitForFailover(int brokerId) throws IOException, InterruptedException {
        kafka.awaitActiveBrokers(
                ReplicatedKafka.BROKER_IDS.stream().filter(id -> id != brokerId).toList());
        checkerListener.setConnected(brokerId, false);
    }

    /**
     * If output is published in transactions, returns once Kafka has written the markers that are pending now. A coordinator sends
     * them to the new leader only when its request to the hung one has timed out.
     */
    public void waitForMarkers() throws ExecutionException, InterruptedException {
        long startMillis = System.currentTimeMillis();
        if (usesTransactions) {
            try (Admin admin = Clients.createAdmin(topics)) {
                var options = new ListTransactionsOptions()
                        .filterStates(List.of(TransactionState.PREPARE_COMMIT, TransactionState.PREPARE_ABORT));
                while (!admin.listTransactions(options.filterOnDuration(System.currentTimeMillis() - startMillis))
                        .all()
                        .get()
                        .isEmpty()) {
                    Thread.sleep(MARKER_POLL_MILLIS);
                }
            }
        }
    }

    /** Returns when all brokers are active again. */
    public void endFault(int brokerId, BrokerFault fault) throws IOException, InterruptedException {
        switch (fault) {
            case KILLED -> kafka.startNode(brokerId);
            case PAUSED -> kafka.setPaused(brokerId, false);
            case DEPOSED -> kafka.setControllerReachable(brokerId, true);
        }
        checkerListener.setConnected(brokerId, true);
        kafka.awaitActiveBrokers(ReplicatedKafka.BROKER_IDS);
    }

    @Override
    public void close() {
        try {
            kafka.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
