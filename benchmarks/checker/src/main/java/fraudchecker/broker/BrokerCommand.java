package fraudchecker.broker;

import fraudchecker.util.Json;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "broker", description = "Runs a KRaft Kafka broker in the foreground, alone or in a cluster.")
public final class BrokerCommand implements Callable<Integer> {
    @Option(names = "--port", required = true, description = "Client port. The controller uses port + 1.")
    int port;

    @Option(names = "--data", required = true, description = "Data directory. Existing data is reused.")
    Path dataDirectory;

    @Option(names = "--host", defaultValue = "127.0.0.1", description = "Listen address of the client port.")
    String host;

    @Option(names = "--advertised-host", description = "Host name that clients connect to. Default: --host.")
    @Nullable
    String advertisedHost;

    @Option(
            names = "--brokers",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The advertised addresses of all brokers of a replicated cluster, in the same order on each.")
    List<String> brokerAddresses = List.of();

    @Option(names = "--rack", description = "The broker's failure domain in a cluster.")
    @Nullable
    String rack;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Overrides a broker property.")
    Map<String, String> overrides = new HashMap<>();

    @Override
    public Integer call() throws Exception {
        Path logDirectory = dataDirectory.toAbsolutePath().resolve("log");
        String advertisedAddress = (advertisedHost == null ? host : advertisedHost) + ":" + port;
        Properties properties = createProperties(logDirectory, advertisedAddress);
        Uuid clusterId = Uuid.randomUuid();
        if (!brokerAddresses.isEmpty()) {
            BrokerCluster cluster = new BrokerCluster(brokerAddresses);
            cluster.configureMember(properties, advertisedAddress, host, rack);
            clusterId = cluster.computeClusterId();
        }
        properties.putAll(overrides);
        if (!Files.exists(logDirectory.resolve("meta.properties"))) {
            formatStorage(dataDirectory, properties, clusterId);
        }
        KafkaRaftServer server = new KafkaRaftServer(KafkaConfig.fromProps(properties, false), Time.SYSTEM);
        server.startup();
        Runtime.getRuntime().addShutdownHook(new Thread(server::shutdown));
        Json.printLine(Map.of(
                "ready",
                true,
                "bootstrap_servers",
                advertisedAddress,
                "pid",
                ProcessHandle.current().pid()));
        server.awaitShutdown();
        return 0;
    }

    static Properties loadDefaults() throws IOException {
        Properties properties = new Properties();
        try (var defaults = BrokerCommand.class.getResourceAsStream("/broker.properties")) {
            properties.load(defaults);
        }
        return properties;
    }

    private Properties createProperties(Path logDirectory, String advertisedAddress) throws IOException {
        Properties properties = loadDefaults();
        String controllerAddress = "127.0.0.1:" + (port + 1);
        properties.put("listeners", "PLAINTEXT://" + host + ":" + port + ",CONTROLLER://" + controllerAddress);
        properties.put("advertised.listeners", "PLAINTEXT://" + advertisedAddress);
        properties.put("controller.quorum.voters", "1@" + controllerAddress);
        properties.put("log.dirs", logDirectory.toString());
        return properties;
    }

    static void formatStorage(Path dataDirectory, Properties properties, Uuid clusterId) throws IOException {
        Path configFile = Files.createDirectories(dataDirectory).resolve("server.properties");
        try (Writer writer = Files.newBufferedWriter(configFile)) {
            properties.store(writer, null);
        }
        String[] arguments = {"format", "--config", configFile.toString(), "--cluster-id=" + clusterId};
        int exitCode = StorageTool.execute(arguments, System.err);
        if (exitCode != 0) {
            throw new IOException("formatting " + dataDirectory + " failed with exit code " + exitCode);
        }
    }
}
