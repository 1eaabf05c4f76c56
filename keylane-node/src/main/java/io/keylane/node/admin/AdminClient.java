package io.keylane.node.admin;

import io.keylane.node.security.ClusterCredentials;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Calls the admin API of a cluster's nodes. An error response throws {@link AdminException}; an unreachable or silent
 * node throws another {@link IOException}. Immutable.
 */
public final class AdminClient {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration DEFAULT_RESPONSE_TIMEOUT = Duration.ofSeconds(10);

    private final String token;
    private final @Nullable SSLSocketFactory socketFactory;
    private final Duration responseTimeout;

    private AdminClient(String token, @Nullable SSLSocketFactory socketFactory, Duration responseTimeout) {
        this.token = token;
        this.socketFactory = socketFactory;
        this.responseTimeout = responseTimeout;
    }

    /** Creates a client with the token, and with TLS the certificate, of {@code securityDirectory}. */
    public static AdminClient create(Path securityDirectory, boolean isTlsEnabled) {
        ClusterCredentials credentials = ClusterCredentials.load(securityDirectory);
        SSLSocketFactory factory = isTlsEnabled ? credentials.loadTlsContexts().createSocketFactory() : null;
        return new AdminClient(credentials.getAdminToken(), factory, DEFAULT_RESPONSE_TIMEOUT);
    }

    /** Returns a client that waits up to {@code timeout} for a response, instead of 10 s. */
    public AdminClient withTimeout(Duration timeout) {
        return new AdminClient(token, socketFactory, timeout);
    }

    /** Sends a GET request, and maps the response to a record, an array of records or a {@code JsonNode}. */
    public <T> T getJson(InetSocketAddress address, String path, Map<String, String> parameters, Class<T> type)
            throws IOException {
        return AdminJson.MAPPER.readValue(sendRequest("GET", address, path, parameters), type);
    }

    /** Sends a POST request, and maps the response like {@link #getJson}. */
    public <T> T postJson(InetSocketAddress address, String path, Map<String, String> parameters, Class<T> type)
            throws IOException {
        return AdminJson.MAPPER.readValue(sendRequest("POST", address, path, parameters), type);
    }

    /** Returns whether the node's role has started. */
    public boolean isHealthy(InetSocketAddress address) {
        try {
            sendRequest("GET", address, "/health", Map.of());
            return true;
        } catch (IOException exception) {
            return false;
        }
    }

    /** Sends a request and returns the body of the response. */
    public String sendRequest(String method, InetSocketAddress address, String path, Map<String, String> parameters)
            throws IOException {
        HttpURLConnection connection = openConnection(address, path, parameters);
        try {
            connection.setRequestMethod(method);
            if (method.equals("POST")) {
                // In streaming mode, the JDK does not silently repeat a request.
                connection.setDoOutput(true);
                connection.setFixedLengthStreamingMode(0);
                connection.getOutputStream().close();
            }
            int statusCode = connection.getResponseCode();
            if (statusCode == HttpURLConnection.HTTP_OK) {
                return new String(connection.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            }
            throw new AdminException(statusCode, readError(connection, statusCode));
        } finally {
            connection.disconnect();
        }
    }

    private HttpURLConnection openConnection(InetSocketAddress address, String path, Map<String, String> parameters)
            throws IOException {
        String host = address.getHostString();
        if (socketFactory == null && !InetAddress.getByName(host).isLoopbackAddress()) {
            throw new IOException("Cannot send the admin token to host=%s without TLS".formatted(host));
        }
        QueryStringEncoder query = new QueryStringEncoder(path);
        parameters.forEach(query::addParam);
        String scheme = socketFactory == null ? "http" : "https";
        URL url = new URL(scheme, host, address.getPort(), query.toString());
        HttpURLConnection connection = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
        if (connection instanceof HttpsURLConnection secureConnection) {
            secureConnection.setSSLSocketFactory(socketFactory);
            // The factory trusts only the cluster's authority, whose certificates are valid on any host.
            secureConnection.setHostnameVerifier((hostName, session) -> true);
        }
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout((int) CONNECT_TIMEOUT.toMillis());
        connection.setReadTimeout((int) Math.max(1, Math.min(Integer.MAX_VALUE, responseTimeout.toMillis())));
        connection.setRequestProperty("Authorization", "Bearer " + token);
        return connection;
    }

    private static String readError(HttpURLConnection connection, int statusCode) throws IOException {
        if (statusCode == HttpURLConnection.HTTP_UNAUTHORIZED) {
            return "The node refused the admin token; it may belong to another cluster";
        }
        InputStream body = connection.getErrorStream();
        String fallback = "HTTP status " + statusCode;
        return body != null && "application/json".equals(connection.getContentType())
                ? AdminJson.MAPPER.readTree(body).path("error").asText(fallback)
                : fallback;
    }
}
