package io.keylane.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class BootstrapServersTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    @Test
    void usesCanonicalNameOnlyIfConfigured() {
        assertThat(resolveNodes("resolve_canonical_bootstrap_servers_only"))
                .containsExactly(new Node(-1, LOOPBACK.getCanonicalHostName(), 9092));
        assertThat(resolveNodes("use_all_dns_ips")).containsExactly(new Node(-1, LOOPBACK.getHostAddress(), 9092));
    }

    private static List<Node> resolveNodes(String lookup) {
        var config = new AdminClientConfig(
                Map.of("bootstrap.servers", LOOPBACK.getHostAddress() + ":9092", "client.dns.lookup", lookup));
        return new BootstrapServers(config).resolveNodes();
    }
}
