package io.keylane.kafka.client;

import java.net.InetSocketAddress;
import java.util.List;
import org.apache.kafka.clients.ClientDnsLookup;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.utils.Utils;

/** The nodes of {@code bootstrap.servers}, which have negative ids. Not thread-safe. */
final class BootstrapServers {
    /** The JVM does not cache reverse lookups. */
    private static final long LOOKUP_INTERVAL_MILLIS = 5000;

    private final List<String> addresses;
    private final ClientDnsLookup lookup;
    private List<Node> nodes = List.of();
    private long nextLookupMillis = Long.MIN_VALUE;

    BootstrapServers(AbstractConfig config) {
        addresses = config.getList(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG);
        lookup = ClientDnsLookup.forConfig(config.getString(CommonClientConfigs.CLIENT_DNS_LOOKUP_CONFIG));
    }

    /** Blocks if {@code client.dns.lookup} requires canonical names. */
    List<Node> resolveNodes() {
        if (BrokerClient.getMonotonicMillis() >= nextLookupMillis) {
            List<InetSocketAddress> literals =
                    addresses.stream().map(BootstrapServers::parseAddress).toList();
            nodes = Cluster.bootstrap(
                            lookup == ClientDnsLookup.RESOLVE_CANONICAL_BOOTSTRAP_SERVERS_ONLY
                                    ? ClientUtils.parseAddresses(addresses, lookup)
                                    : literals)
                    .nodes();
            nextLookupMillis = BrokerClient.getMonotonicMillis() + LOOKUP_INTERVAL_MILLIS;
        }
        return nodes;
    }

    String formatAddresses() {
        return String.join(",", addresses);
    }

    private static InetSocketAddress parseAddress(String address) {
        String host = Utils.getHost(address);
        Integer port = Utils.getPort(address);
        if (host == null || port == null) {
            throw new ConfigException("bootstrapServers has the address '%s', expected HOST:PORT".formatted(address));
        }
        return InetSocketAddress.createUnresolved(host, port);
    }
}
