package fraudchecker.broker;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;

/**
 * One controller and three brokers as child processes on loopback, for fault tests. Brokers have the ids 1 to 3. Topics have three
 * replicas and {@code min.insync.replicas=2} by default. It needs Linux, where all of 127.0.0.0/8 is loopback.
 */
public final class ReplicatedKafka implements AutoCloseable {
    public static final List<Integer> BROKER_IDS = List.of(1, 2, 3);

    private static final int CONTROLLER_ID = 0;
    private static final String HOST = "127.0.0.1";
    private static final Duration MEMBERSHIP_TIMEOUT = Duration.ofMinutes(2);
    private static final long POLL_INTERVAL_MILLIS = 50;
    private static final int RESPONSE_TIMEOUT_MILLIS = 2000;

    private final Path directory;
    private final String classPath;
    private final List<Integer> ports;
    private final Map<String, String> overrides;
    private final Uuid clusterId = Uuid.randomUuid();
    private final Map<Integer, Process> processes = new ConcurrentHashMap<>();
    private final List<TcpRelay> controllerRelays = new ArrayList<>();
    private final List<RelayedListener> relayedListeners = new ArrayList<>();

    /**
     * Starts nothing.
     *
     * @param classPath has the checker and its dependencies
     * @param ports the controller's port, then one for each broker
     * @param overrides properties of all nodes
     */
    public ReplicatedKafka(Path directory, String classPath, List<Integer> ports, Map<String, String> overrides) {
        this.directory = directory.toAbsolutePath();
        this.classPath = classPath;
        this.ports = List.copyOf(ports);
        this.overrides = Map.copyOf(overrides);
    }

    /** Gives the brokers a further listener on {@code listenerPorts}. Call it before {@link #startNodes}. */
    public RelayedListener addListener(String name, List<Integer> listenerPorts) throws IOException {
        RelayedListener listener = new RelayedListener(name, listenerPorts);
        relayedListeners.add(listener);
        return listener;
    }

    /** Returns once all brokers are active. */
    public void startNodes() throws IOException, InterruptedException {
        startNode(CONTROLLER_ID);
        int controllerPort = ports.get(CONTROLLER_ID);
        for (int brokerId : BROKER_IDS) {
            controllerRelays.add(new TcpRelay(
                    new InetSocketAddress(getControllerHost(brokerId), controllerPort),
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), controllerPort)));
            startNode(brokerId);
        }
        awaitActiveBrokers(BROKER_IDS);
    }

    public String getAddress(int brokerId) {
        return HOST + ":" + ports.get(brokerId);
    }

    public String getBootstrapServers() {
        return BROKER_IDS.stream().map(this::getAddress).collect(Collectors.joining(","));
    }

    /** A broker without its controller keeps answering as leader after the controller has elected others. */
    public void setControllerReachable(int brokerId, boolean isReachable) throws IOException {
        controllerRelays.get(BROKER_IDS.indexOf(brokerId)).setConnected(isReachable);
    }

    /** Sends SIGSTOP or SIGCONT. */
    public void setPaused(int brokerId, boolean isPaused) throws IOException, InterruptedException {
        Process process = Objects.requireNonNull(processes.get(brokerId));
        if (!process.isAlive()) {
            throw new IOException("Broker %d has ended with exitCode=%d. Its log:%n%s"
                    .formatted(brokerId, process.exitValue(), Files.readString(getLogFile(brokerId))));
        }
        String command = "kill -%s %d".formatted(isPaused ? "STOP" : "CONT", process.pid());
        int exitCode = new ProcessBuilder("sh", "-c", command).start().waitFor();
        if (exitCode != 0) {
            throw new IOException("'%s' returned exitCode=%d".formatted(command, exitCode));
        }
    }

    /** Sends SIGKILL, and waits for the exit. */
    public void killNode(int nodeId) {
        Objects.requireNonNull(processes.remove(nodeId))
                .destroyForcibly()
                .onExit()
                .join();
    }

    /** Starts a node that is not running, with the data that it has. */
    public void startNode(int nodeId) throws IOException {
        Path nodeDirectory = Files.createDirectories(getNodeDirectory(nodeId));
        Path configFile = nodeDirectory.resolve("node.properties");
        try (Writer writer = Files.newBufferedWriter(configFile)) {
            createProperties(nodeId, nodeDirectory).store(writer, null);
        }
        // The controller advertises one name to all brokers. Each resolves it to its own relay.
        Path hostsFile = Files.writeString(
                nodeDirectory.resolve("hosts"),
                "%s controller%n%s localhost%n".formatted(getControllerHost(nodeId), HOST));
        var command = List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx768m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Djdk.net.hosts.file=" + hostsFile,
                "-cp",
                classPath,
                KafkaNode.class.getName(),
                configFile.toString(),
                clusterId.toString());
        processes.put(
                nodeId,
                new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.appendTo(
                                getLogFile(nodeId).toFile()))
                        .start());
    }

    /** Waits until each of {@code brokerIds} reports that the controller has fenced exactly the others. */
    public void awaitActiveBrokers(List<Integer> brokerIds) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + MEMBERSHIP_TIMEOUT.toNanos();
        for (int brokerId : brokerIds) {
            while (!listActiveBrokers(brokerId).equals(Set.copyOf(brokerIds))) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IOException("Broker %d does not report brokerIds=%s as active; see the logs in %s"
                            .formatted(brokerId, brokerIds, directory));
                }
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
        }
    }

    @Override
    public void close() throws IOException {
        List.copyOf(processes.keySet()).forEach(this::killNode);
        for (TcpRelay relay : controllerRelays) {
            relay.close();
        }
        for (RelayedListener listener : relayedListeners) {
            listener.closeRelays();
        }
    }

    /** Returns no broker if {@code brokerId} does not answer. An admin client could select the faulty broker instead. */
    private Set<Integer> listActiveBrokers(int brokerId) {
        MetadataRequest request = new MetadataRequest.Builder(List.of(), false).build();
        var header = new RequestHeader(request.apiKey(), request.version(), "checker", 0);
        byte[] body = Utils.toArray(request.serializeWithHeader(header));
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), ports.get(brokerId))) {
            socket.setSoTimeout(RESPONSE_TIMEOUT_MILLIS);
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(Integer.BYTES + body.length)
                            .putInt(body.length)
                            .put(body)
                            .array());
            var input = new DataInputStream(socket.getInputStream());
            ByteBuffer response = ByteBuffer.wrap(new byte[input.readInt()]);
            input.readFully(response.array());
            return ((MetadataResponse) AbstractResponse.parseResponse(response, header))
                    .brokersById()
                    .keySet();
        } catch (IOException exception) {
            return Set.of();
        }
    }

    private Path getNodeDirectory(int nodeId) {
        return directory.resolve("kafka-" + nodeId);
    }

    private Path getLogFile(int nodeId) {
        return getNodeDirectory(nodeId).resolve("node.log");
    }

    private static String getControllerHost(int nodeId) {
        return "127.0.0." + (nodeId + 1);
    }

    private Properties createProperties(int nodeId, Path nodeDirectory) throws IOException {
        Properties properties = BrokerCommand.loadDefaults();
        BrokerCluster.configureReplication(properties, BROKER_IDS.size());
        boolean isController = nodeId == CONTROLLER_ID;
        String controllerAddress = "controller:" + ports.get(CONTROLLER_ID);
        properties.put("node.id", Integer.toString(nodeId));
        properties.put("process.roles", isController ? "controller" : "broker");
        properties.put("log.dirs", nodeDirectory.resolve("log").toString());
        properties.put("controller.quorum.voters", CONTROLLER_ID + "@" + controllerAddress);
        properties.put("listeners", (isController ? "CONTROLLER://" : "PLAINTEXT://") + getAddress(nodeId));
        properties.put(
                "advertised.listeners",
                isController ? "CONTROLLER://" + controllerAddress : "PLAINTEXT://" + getAddress(nodeId));
        if (!isController) {
            relayedListeners.forEach(listener -> listener.configureBroker(nodeId, properties));
        }
        properties.put("log.cleaner.dedupe.buffer.size", "16777216");
        properties.putAll(overrides);
        return properties;
    }
}
