package io.keylane.node.admin;

import io.keylane.node.security.CertificateScope;
import io.keylane.node.security.ClusterCredentials;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Map;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Calls the admin API of a cluster's nodes. An error response throws {@link AdminException}; an unreachable or silent
 * node throws another {@link IOException}. It never sends the token, and sends a request only to a server that has proved
 * to be the addressed node, as {@link AdminSigner} describes. Immutable.
 */
public final class AdminClient {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration DEFAULT_RESPONSE_TIMEOUT = Duration.ofSeconds(10);

    /** {@code signer} has the key that the node has proved. */
    private record Challenge(String text, AdminSigner signer) {}

    private final ClusterCredentials credentials;
    private final @Nullable SSLSocketFactory socketFactory;
    private final Duration responseTimeout;

    private AdminClient(
            ClusterCredentials credentials, @Nullable SSLSocketFactory socketFactory, Duration responseTimeout) {
        this.credentials = credentials;
        this.socketFactory = socketFactory;
        this.responseTimeout = responseTimeout;
    }

    /** Creates a client with the token, and with TLS the certificate, of {@code securityDirectory}. */
    public static AdminClient create(Path securityDirectory, boolean isTlsEnabled) {
        ClusterCredentials credentials = ClusterCredentials.load(securityDirectory);
        credentials.requireAdminToken();
        SSLSocketFactory factory = isTlsEnabled ? credentials.loadTlsContexts().createSocketFactory() : null;
        return new AdminClient(credentials, factory, DEFAULT_RESPONSE_TIMEOUT);
    }

    /** Returns a client that waits up to {@code timeout} for a response, instead of 10 s. */
    public AdminClient withTimeout(Duration timeout) {
        return new AdminClient(credentials, socketFactory, timeout);
    }

    /** Sends a GET request, and maps the response to a record, an array of records or a {@code JsonNode}. */
    public <T> T getJson(AdminTarget target, String path, Map<String, String> parameters, Class<T> type)
            throws IOException {
        return AdminJson.MAPPER.readValue(sendRequest("GET", target, path, parameters), type);
    }

    /** Sends a POST request, and maps the response like {@link #getJson}. */
    public <T> T postJson(AdminTarget target, String path, Map<String, String> parameters, Class<T> type)
            throws IOException {
        return AdminJson.MAPPER.readValue(sendRequest("POST", target, path, parameters), type);
    }

    /** Returns whether the node's role has started. */
    public boolean isHealthy(AdminTarget target) {
        try {
            sendRequest("GET", target, "/health", Map.of());
            return true;
        } catch (IOException exception) {
            return false;
        }
    }

    /**
     * Sends a request to whichever node of the cluster listens at {@code address}, for a client that only observes and does not know
     * the nodes' names. A command that acts on the answer must name its target.
     */
    public String sendRequest(String method, InetSocketAddress address, String path, Map<String, String> parameters)
            throws IOException {
        HttpURLConnection connection = openConnection(address, AdminSigner.CHALLENGE_PATH);
        String[] identity;
        try {
            connection.getResponseCode();
            identity = String.valueOf(connection.getHeaderField(AdminSigner.IDENTITY_HEADER))
                    .split("/", 2);
        } finally {
            connection.disconnect();
        }
        // The server must still prove the identity that it has claimed.
        return sendRequest(
                method, new AdminTarget(identity[0], identity[identity.length - 1], address), path, parameters);
    }

    /** Sends a request and returns the body of the response. */
    public String sendRequest(String method, AdminTarget target, String path, Map<String, String> parameters)
            throws IOException {
        QueryStringEncoder query = new QueryStringEncoder(path);
        parameters.forEach(query::addParam);
        String uri = query.toString();
        Challenge challenge = requestChallenge(target);
        HttpURLConnection connection = openConnection(target.address(), uri);
        try {
            connection.setRequestProperty(AdminSigner.CHALLENGE_HEADER, challenge.text());
            connection.setRequestProperty(
                    AdminSigner.PROOF_HEADER, challenge.signer().signRequest(challenge.text(), method, uri));
            connection.setRequestMethod(method);
            if (method.equals("POST")) {
                // In streaming mode, the JDK does not silently repeat a request.
                connection.setDoOutput(true);
                connection.setFixedLengthStreamingMode(0);
                connection.getOutputStream().close();
            }
            return readResponse(connection, challenge);
        } catch (SocketTimeoutException exception) {
            throw new IOException(
                    "Node '%s' did not answer %s %s within %d ms"
                            .formatted(target.nodeName(), method, path, responseTimeout.toMillis()),
                    exception);
        } finally {
            connection.disconnect();
        }
    }

    /** Returns a challenge of {@code target}. Any node can derive a key from the cluster secret, so none counts for a coordinator. */
    private Challenge requestChallenge(AdminTarget target) throws IOException {
        InetSocketAddress address = target.address();
        HttpURLConnection connection = openConnection(address, AdminSigner.CHALLENGE_PATH);
        try {
            String nonce = AdminSigner.generateNonce();
            connection.setRequestProperty(AdminSigner.NONCE_HEADER, nonce);
            CertificateScope certificateScope = connectAndReadScope(connection);
            int statusCode = connection.getResponseCode();
            String challenge = connection.getHeaderField(AdminSigner.CHALLENGE_HEADER);
            InetSocketAddress expectedAddress =
                    socketFactory == null ? new InetSocketAddress(address.getHostString(), address.getPort()) : null;
            String proof = connection.getHeaderField(AdminSigner.PROOF_HEADER);
            String identity = connection.getHeaderField(AdminSigner.IDENTITY_HEADER);
            for (String key : target.isCoordinator() ? credentials.listAdminTokens() : credentials.listAdminKeys()) {
                AdminSigner signer = new AdminSigner(key);
                if (statusCode == HttpURLConnection.HTTP_OK
                        && challenge != null
                        && identity != null
                        && AdminSigner.isSameSecret(
                                signer.signChallenge(nonce, challenge, identity, expectedAddress), proof)) {
                    checkIdentity(target, identity, certificateScope);
                    return new Challenge(challenge, signer);
                }
            }
            throw new AdminException(
                    HttpURLConnection.HTTP_UNAUTHORIZED,
                    "The server at port=%d did not prove that it has the admin token; it may belong to another cluster, or not be %s"
                            .formatted(address.getPort(), target.formatIdentity()));
        } finally {
            connection.disconnect();
        }
    }

    private static CertificateScope connectAndReadScope(HttpURLConnection connection) throws IOException {
        connection.connect();
        try {
            return connection instanceof HttpsURLConnection secureConnection
                    ? CertificateScope.fromCertificate(
                            (X509Certificate) secureConnection.getServerCertificates()[0])
                    : CertificateScope.UNRESTRICTED;
        } catch (CertificateParsingException exception) {
            throw new IOException("The server's certificate is malformed", exception);
        }
    }

    private static void checkIdentity(AdminTarget target, String identity, CertificateScope scope)
            throws AdminException {
        String violation = identity.equals(target.formatIdentity())
                ? scope.findNodeViolation(target.nodeName(), target.roleName())
                : "The server at port=%d is %s, expected %s"
                        .formatted(target.address().getPort(), identity, target.formatIdentity());
        if (violation != null) {
            throw new AdminException(HttpURLConnection.HTTP_UNAUTHORIZED, violation);
        }
    }

    private String readResponse(HttpURLConnection connection, Challenge challenge) throws IOException {
        int statusCode = connection.getResponseCode();
        InputStream stream =
                statusCode == HttpURLConnection.HTTP_OK ? connection.getInputStream() : connection.getErrorStream();
        String body = stream == null ? "" : new String(stream.readAllBytes(), StandardCharsets.UTF_8);
        if (!AdminSigner.isSameSecret(
                challenge.signer().signResponse(challenge.text(), statusCode, body),
                connection.getHeaderField(AdminSigner.PROOF_HEADER))) {
            // For example, the node has restarted since it issued the challenge.
            throw new IOException("The response with HTTP status=%d has no valid signature".formatted(statusCode));
        }
        if (statusCode == HttpURLConnection.HTTP_OK) {
            return body;
        }
        String fallback = "HTTP status " + statusCode;
        throw new AdminException(
                statusCode,
                "application/json".equals(connection.getContentType())
                        ? AdminJson.MAPPER.readTree(body).path("error").asText(fallback)
                        : fallback);
    }

    private HttpURLConnection openConnection(InetSocketAddress address, String uri) throws IOException {
        String host = address.getHostString();
        if (socketFactory == null && !InetAddress.getByName(host).isLoopbackAddress()) {
            throw new IOException("Cannot send an admin request to host=%s without TLS".formatted(host));
        }
        String scheme = socketFactory == null ? "http" : "https";
        URL url = new URL(scheme, host, address.getPort(), uri);
        HttpURLConnection connection = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
        if (connection instanceof HttpsURLConnection secureConnection) {
            secureConnection.setSSLSocketFactory(socketFactory);
            // The factory trusts only the cluster's authority, whose certificates are valid on any host.
            secureConnection.setHostnameVerifier((hostName, session) -> true);
        }
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout((int) CONNECT_TIMEOUT.toMillis());
        connection.setReadTimeout((int) Math.max(1, Math.min(Integer.MAX_VALUE, responseTimeout.toMillis())));

        return connection;
    }
}
