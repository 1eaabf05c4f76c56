package io.keylane.node.transport;

import static io.keylane.node.Await.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.node.security.CertificateScope;
import io.keylane.node.security.ClusterAuthority;
import io.keylane.node.security.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the rotation in docs/operations/security.md. During a rolling restart, nodes of two adjacent steps run. */
class CredentialRotationTest extends TransportFixture {
    @TempDir
    Path target;

    @Test
    void connectsNodesOfAdjacentStepsAndFinallyRefusesOldSecret() throws Exception {
        ClusterAuthority.issueCredentials(
                directory.resolve("own"), target, "node", List.of(), CertificateScope.UNRESTRICTED);
        TestNode original = startNode("original", true);

        replaceFile("ca.crt", "own", "foreign");
        replaceFile("cluster.secret", "own", "foreign");
        TestNode first = startPeer("first", original);

        replaceFile("node.crt", "foreign");
        replaceFile("node.key", "foreign");
        TestNode second = startPeer("second", first);

        replaceFile("ca.crt", "foreign");
        replaceFile("cluster.secret", "foreign");
        TestNode third = startPeer("third", second);

        TestNode stale = startNode("stale", 0, credentials, foreignCredentials.loadTlsContexts());
        stale.sendCall(third, 3);
        assertThat(takeNext(stale.disconnects)).isEqualTo("third");
        assertThat(third.callIds).isEmpty();
    }

    private TestNode startPeer(String name, TestNode previous) throws InterruptedException {
        ClusterCredentials current = ClusterCredentials.load(target);
        TestNode node = startNode(name, 0, current, current.loadTlsContexts());
        node.sendCall(previous, 1);
        previous.sendCall(node, 2);
        assertThat(takeNext(previous.callIds)).isEqualTo(1);
        assertThat(takeNext(node.callIds)).isEqualTo(2);
        return node;
    }

    private void replaceFile(String fileName, String... sourceDirectories) throws IOException {
        StringBuilder text = new StringBuilder();
        for (String source : sourceDirectories) {
            text.append(Files.readString(directory.resolve(source).resolve(fileName)));
        }
        Files.writeString(target.resolve(fileName), text);
    }
}
