package io.keylane.node.config;

import io.keylane.api.Limits;
import io.keylane.node.StartupException;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The settings of every node, and the values that follow from them. */
public final class CommonSettings {
    public static final Setting<String> NODE_NAME =
            new Setting<>("node.name", null, "The node's name, unique in the cluster.", SettingParsers::parseName);
    public static final Setting<Path> DATA_DIRECTORY = new Setting<>(
            "node.data-directory", null, "The directory for all that the node stores.", SettingParsers::parsePath);
    public static final Setting<String> BIND_HOST = new Setting<>(
            "node.bind-host",
            "127.0.0.1",
            "The address on which both ports listen.",
            SettingParsers::parseNonEmptyText);
    public static final Setting<Optional<String>> ADVERTISED_HOST = new Setting<>(
            "node.advertised-host",
            "auto",
            "The address at which other nodes reach this one; auto is node.bind-host.",
            SettingParsers.createOptionalParser("auto", SettingParsers::parseNonEmptyText));
    public static final Setting<Integer> PORT = new Setting<>(
            "node.port",
            null,
            "The port for other nodes; 0 selects a free one.",
            SettingParsers.createIntParser(0, 65535));
    public static final Setting<Integer> ADMIN_PORT = new Setting<>(
            "node.admin-port",
            null,
            "The port of the admin API and the metrics; 0 selects a free one.",
            SettingParsers.createIntParser(0, 65535));
    public static final Setting<String> ZONE = new Setting<>(
            "node.zone", "", "The node's failure domain, for the placement of replicas.", Function.identity());
    public static final Setting<Duration> POLL_INTERVAL = new Setting<>(
            "node.poll-interval",
            "2ms",
            "The shortest time between two batches of storage reads on a connection, and of input for a task. A longer one saves CPU time. Barriers, segments, lookups and control messages never wait.",
            SettingParsers.createDurationParser("0ms", "10ms"));
    public static final Setting<List<NodeEndpoint>> COORDINATORS = new Setting<>(
            "cluster.coordinators",
            null,
            "All coordinators, usually three or five, as name@host:port separated by commas.",
            SettingParsers::parseEndpoints);
    public static final Setting<Path> SECURITY_DIRECTORY = new Setting<>(
            "cluster.security-directory",
            null,
            "The directory with the cluster's credentials, from keylane init.",
            SettingParsers::parsePath);
    public static final Setting<Optional<Boolean>> TLS = new Setting<>(
            "cluster.tls",
            "auto",
            "Whether all connections use mutual TLS; auto is true unless node.bind-host is a loopback address.",
            SettingParsers.createOptionalParser("auto", SettingParsers::parseBoolean));
    public static final Setting<Boolean> FAULT_INJECTION = new Setting<>(
            "cluster.fault-injection",
            "false",
            "Whether the admin API may partition this node from others and change storage.latency, for fault tests.",
            SettingParsers::parseBoolean);

    /** This and the next setting are listed by the coordinators. A storage node reads them to divide its memory. */
    public static final Setting<Optional<Integer>> KEY_GROUPS = new Setting<>(
            "job.key-groups",
            "auto",
            "The key group count of a new job, which limits its task count. With auto, about 1,024, or fewer"
                    + " if the storage nodes have under 4 MiB per shard.",
            SettingParsers.createOptionalParser("auto", SettingParsers.createIntParser(1, Limits.MAX_KEY_GROUP_COUNT)));

    public static final Setting<Integer> EXPECTED_STORAGE_NODES = new Setting<>(
            "cluster.expected-storage-nodes",
            "3",
            "A new job waits up to 10 s for this many storage nodes before its shards are placed.",
            SettingParsers.createIntParser(Placement.REPLICA_COUNT, 10_000));

    public static final List<Setting<?>> ALL = List.of(
            NODE_NAME,
            DATA_DIRECTORY,
            BIND_HOST,
            ADVERTISED_HOST,
            PORT,
            ADMIN_PORT,
            ZONE,
            POLL_INTERVAL,
            COORDINATORS,
            SECURITY_DIRECTORY,
            TLS,
            FAULT_INJECTION);

    private CommonSettings() {}

    public static InetAddress resolveBindAddress(Configuration configuration) {
        String host = configuration.get(BIND_HOST);
        try {
            return InetAddress.getByName(host);
        } catch (UnknownHostException exception) {
            throw new StartupException("Cannot resolve %s=%s".formatted(BIND_HOST.name(), host), exception);
        }
    }

    /** Throws {@link StartupException} if TLS is disabled on an address that other machines can reach. */
    public static boolean isTlsEnabled(Configuration configuration) {
        boolean isRequired = !resolveBindAddress(configuration).isLoopbackAddress();
        boolean isEnabled = configuration.get(TLS).orElse(isRequired);
        if (isRequired && !isEnabled) {
            throw new StartupException("%s=false requires a loopback address, but %s=%s"
                    .formatted(TLS.name(), BIND_HOST.name(), configuration.get(BIND_HOST)));
        }
        return isEnabled;
    }

    /** Throws {@link IllegalArgumentException} unless the admin API may inject faults. */
    public static void requireFaultInjection(Configuration configuration) {
        if (!configuration.get(FAULT_INJECTION)) {
            throw new IllegalArgumentException("Injecting a fault requires " + FAULT_INJECTION.name() + "=true");
        }
    }

    public static String getAdvertisedHost(Configuration configuration) {
        return configuration.get(ADVERTISED_HOST).orElseGet(() -> {
            if (resolveBindAddress(configuration).isAnyLocalAddress()) {
                throw new StartupException("%s is required because %s=%s is a wildcard address"
                        .formatted(ADVERTISED_HOST.name(), BIND_HOST.name(), configuration.get(BIND_HOST)));
            }
            return configuration.get(BIND_HOST);
        });
    }
}
