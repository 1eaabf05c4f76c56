package io.keylane.node.transport;

import static io.keylane.node.Await.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.node.security.CertificateScope;
import io.keylane.node.security.ClusterAuthority;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.node.security.UntrustedClients;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.TrafficClass;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransportSecurityTest extends TransportFixture {
    /** Copies the own security directory, with {@code fileNames} from the foreign one. */
    private static ClusterCredentials mixCredentials(Path target, String... fileNames) throws IOException {
        ClusterAuthority.issueCredentials(
                directory.resolve("own"), target, "mixed", List.of(), CertificateScope.UNRESTRICTED);
        for (String name : fileNames) {
            Files.writeString(
                    target.resolve(name),
                    Files.readString(directory.resolve("foreign").resolve(name)));
        }
        return ClusterCredentials.load(target);
    }

    private static void assertRefusedBothWays(TestNode member, TestNode outsider) throws InterruptedException {
        outsider.sendCall(member, 1);
        assertThat(takeNext(outsider.disconnects)).isEqualTo(member.endpoint.name());
        member.sendCall(outsider, 2);
        assertThat(takeNext(member.disconnects)).isEqualTo(outsider.endpoint.name());
        assertThat(member.callIds).isEmpty();
        assertThat(outsider.callIds).isEmpty();
    }

    @Test
    void acceptsCertificateIssuedLater(@TempDir Path target) throws Exception {
        ClusterCredentials issued = mixCredentials(target);
        TestNode server = startNode("server", true);
        startNode("client", 0, issued, issued.loadTlsContexts()).sendCall(server, 1);
        assertThat(takeNext(server.callIds)).isEqualTo(1);
        assertThat(target.resolve("ca.key")).doesNotExist();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(target.resolve("node.key"))))
                .isEqualTo("rw-------");
    }

    @Test
    void refusesOtherClusterWithoutTls() throws Exception {
        assertRefusedBothWays(startNode("member", false), startNode("outsider", 0, foreignCredentials, null));
    }

    @Test
    void refusesKnownClusterIdWithoutSecret(@TempDir Path target) throws Exception {
        TestNode outsider = startNode("outsider", 0, mixCredentials(target, "cluster.secret"), null);
        assertRefusedBothWays(startNode("member", false), outsider);
    }

    @Test
    void refusesForeignCertificateEvenWithSecret() throws Exception {
        TestNode outsider = startNode("outsider", 0, credentials, foreignCredentials.loadTlsContexts());
        assertRefusedBothWays(startNode("member", true), outsider);
    }

    @Test
    void refusesPlainConnectionEvenWithSecret() throws Exception {
        assertRefusedBothWays(startNode("member", true), startNode("outsider", false));
    }

    @ParameterizedTest(name = "hasForeignCertificate={0}")
    @ValueSource(booleans = {false, true})
    void refusesClientThatTrustsServerButHasNoValidCertificate(boolean hasForeignCertificate) throws Exception {
        TestNode server = startNode("server", true);
        SSLSocketFactory factory = UntrustedClients.createSocketFactory(
                directory.resolve("own"), hasForeignCertificate ? directory.resolve("foreign") : null);
        try (RawClient client = new RawClient(factory.createSocket("127.0.0.1", server.endpoint.port()))) {
            assertThatThrownBy(() -> client.authenticate(credentials, "client", "server"))
                    .isInstanceOfAny(SSLException.class, SocketException.class, UncheckedIOException.class);
        }
    }

    @Test
    void refusesNodeWithUnexpectedName() throws Exception {
        TestNode client = startNode("client", false);
        TestNode server = startNode("server", false);
        client.transport.registerEndpoint(new NodeEndpoint("other", "127.0.0.1", server.endpoint.port()));
        client.transport.sendMessage("other", TestNode.createCall(1));
        assertThat(takeNext(client.disconnects)).isEqualTo("other");
        assertThat(server.callIds).isEmpty();
    }

    @Test
    void refusesReplayedHandshake() {
        Handshake.Identity serverIdentity = new Handshake.Identity("server", 2);
        Handshake client =
                new Handshake(credentials, new Handshake.Identity("client", 1), "server", TrafficClass.CONTROL);
        Handshake server = new Handshake(credentials, serverIdentity, null, TrafficClass.CONTROL);
        List<byte[]> clientFrames = new ArrayList<>();
        client.start(clientFrames::add);
        server.handleFrame(clientFrames.get(0), hello -> client.handleFrame(hello, clientFrames::add));
        assertThat(server.handleFrame(clientFrames.get(1), proof -> {})).isNotNull();

        Handshake secondServer = new Handshake(credentials, serverIdentity, null, TrafficClass.CONTROL);
        secondServer.handleFrame(clientFrames.get(0), hello -> {});
        assertThatThrownBy(() -> secondServer.handleFrame(clientFrames.get(1), proof -> {}))
                .hasMessageContaining("secret");
        assertThatThrownBy(() -> client.handleFrame(clientFrames.get(1), proof -> {}))
                .hasMessageContaining("secret");
    }

    @Test
    void refusesWorldReadableSecretAndSecondInitialization(@TempDir Path target) throws IOException {
        mixCredentials(target);
        assertThatThrownBy(() -> ClusterAuthority.createCluster(target))
                .hasMessageContaining("already holds credentials");
        Files.setPosixFilePermissions(target.resolve("cluster.secret"), PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> ClusterCredentials.load(target)).hasMessageContaining("readable by all users");
    }
}
