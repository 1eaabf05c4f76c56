package io.keylane.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.keylane.node.admin.AdminAuthenticator.BearerAccess;
import io.keylane.node.security.ClusterAuthority;
import io.keylane.node.security.ClusterCredentials;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminAuthenticationTest {
    private final List<String> receivedRequests = new CopyOnWriteArrayList<>();
    private Path securityDirectory;
    private ClusterCredentials credentials;
    private AdminAuthenticator authenticator;
    private HttpServer mockServer;
    private Duration responseTimeout = Duration.ofSeconds(10);

    @BeforeEach
    void startMockServer(@TempDir Path directory) throws IOException {
        securityDirectory = directory.resolve("security");
        ClusterAuthority.createCluster(securityDirectory);
        credentials = ClusterCredentials.load(securityDirectory);
        authenticator = new AdminAuthenticator(
                "storage/storage-0", credentials.listAdminKeys().get(0), credentials.getMonitorToken(), false);
        mockServer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        mockServer.start();
    }

    @AfterEach
    void stopMockServer() {
        mockServer.stop(0);
    }

    private static HttpRequest createRequest(String uri) {
        return new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, uri);
    }

    private HttpHeaders issueChallenge(String nonce, int port) {
        HttpRequest request = createRequest(AdminSigner.CHALLENGE_PATH);
        request.headers().set(AdminSigner.NONCE_HEADER, nonce);
        HttpHeaders headers = new DefaultHttpHeaders();
        authenticator.issueChallenge(request, new InetSocketAddress(InetAddress.getLoopbackAddress(), port), headers);
        return headers;
    }

    /** The mock returns the challenges of a node at {@code provenPort}, and signs no response. */
    private void callMockServer(int provenPort) throws IOException {
        mockServer.createContext("/", exchange -> {
            receivedRequests.add(exchange.getRequestURI() + " "
                    + exchange.getRequestHeaders().entrySet());
            String nonce = exchange.getRequestHeaders().getFirst(AdminSigner.NONCE_HEADER);
            if (nonce != null) {
                issueChallenge(nonce, provenPort)
                        .forEach(header -> exchange.getResponseHeaders().set(header.getKey(), header.getValue()));
            }
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        AdminClient.create(securityDirectory, false)
                .withTimeout(responseTimeout)
                .sendRequest(
                        "POST", new AdminTarget("storage", "storage-0", mockServer.getAddress()), "/stop", Map.of());
    }

    @Test
    void sendsNoRequestToServerWhoseProofIsForAnotherPort() {
        assertThatThrownBy(() -> callMockServer(mockServer.getAddress().getPort() - 1))
                .hasMessageContaining("did not prove");
        assertThat(receivedRequests)
                .singleElement()
                .asString()
                .startsWith(AdminSigner.CHALLENGE_PATH)
                .doesNotContain(credentials.listAdminKeys().get(0));
    }

    @Test
    void refusesUnsignedResponseAndNeverSendsToken() {
        assertThatThrownBy(() -> callMockServer(mockServer.getAddress().getPort()))
                .hasMessageContaining("no valid signature");
        assertThat(receivedRequests)
                .hasSize(2)
                .noneMatch(
                        request -> request.contains(credentials.listAdminKeys().get(0)));
    }

    @Test
    void namesNodeAndRequestAfterResponseTimeout() {
        // The exchange stays open.
        mockServer.createContext("/stop", exchange -> {});
        responseTimeout = Duration.ofSeconds(5);
        assertThatThrownBy(() -> callMockServer(mockServer.getAddress().getPort()))
                .isInstanceOf(IOException.class)
                .hasMessage("Node 'storage-0' did not answer POST /stop within 5000 ms");
    }

    @Test
    void acceptsSignatureOnceAndOnlyForItsUri() {
        assertThat(authenticator.authenticateRequest(signRequest("/stop", "/latency"), BearerAccess.NONE))
                .isFalse();
        HttpRequest request = signRequest("/stop", "/stop");
        assertThat(authenticator.authenticateRequest(request, BearerAccess.NONE))
                .isTrue();
        assertThat(authenticator.authenticateRequest(request, BearerAccess.NONE))
                .isFalse();
    }

    private HttpRequest signRequest(String signedUri, String sentUri) {
        String challenge = issueChallenge("", 1).get(AdminSigner.CHALLENGE_HEADER);
        HttpRequest request = createRequest(sentUri);
        request.headers()
                .set(AdminSigner.CHALLENGE_HEADER, challenge)
                .set(
                        AdminSigner.PROOF_HEADER,
                        new AdminSigner(credentials.listAdminKeys().get(0)).signRequest(challenge, "POST", signedUri));
        return request;
    }
}
