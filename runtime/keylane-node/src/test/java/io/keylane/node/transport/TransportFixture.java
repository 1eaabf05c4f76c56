package io.keylane.node.transport;

import io.keylane.node.security.ClusterAuthority;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.node.security.TlsContexts;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Starts nodes of two clusters, and closes them after each test. */
abstract class TransportFixture {
    @TempDir
    static Path directory;

    static ClusterCredentials credentials;
    static ClusterCredentials foreignCredentials;

    private final List<TestNode> nodes = new ArrayList<>();

    @BeforeAll
    static void createClusters() {
        ClusterAuthority.createCluster(directory.resolve("own"));
        ClusterAuthority.createCluster(directory.resolve("foreign"));
        credentials = ClusterCredentials.load(directory.resolve("own"));
        foreignCredentials = ClusterCredentials.load(directory.resolve("foreign"));
    }

    @AfterEach
    void closeNodes() {
        nodes.forEach(TestNode::close);
    }

    TestNode startNode(String name, boolean isTlsEnabled) {
        return startNode(name, 0, credentials, isTlsEnabled ? credentials.loadTlsContexts() : null);
    }

    TestNode startNode(String name, int port, ClusterCredentials nodeCredentials, TlsContexts tls) {
        return addNode(new TestNode(name, port, nodeCredentials, tls, TransportSettings.DEFAULTS));
    }

    TestNode addNode(TestNode node) {
        nodes.add(node);
        return node;
    }
}
