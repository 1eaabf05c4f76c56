package io.keylane.gatewayclient;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class GatewayClientTest {
    private static final LookupQuery QUERY = LookupQuery.forKeys("card", List.of("a"));
    private static final String NUMBER = "1." + "2".repeat(1500) + "0";
    private static final String RESULT =
            "{\"key\":\"a\",\"checkpoint\":\"1-5\",\"values\":{\"rate\":%s}}".formatted(NUMBER);

    private HttpServer server;
    private String results = "[%1$s,%1$s]".formatted(RESULT);

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void timesOutWithinResponseBody() throws IOException {
        var client = new GatewayClient(startServer(false), "token", HttpClient.newHttpClient(), Duration.ofSeconds(1));

        assertThatThrownBy(() -> client.lookUpKeys(QUERY)).isInstanceOf(HttpTimeoutException.class);
        assertThatThrownBy(() -> client.lookUpKeysAsync(QUERY).get()).hasCauseInstanceOf(HttpTimeoutException.class);
    }

    @Test
    void keepsAllDigitsOfLongNumber() throws Exception {
        var client = new GatewayClient(startServer(true), "token", HttpClient.newHttpClient(), Duration.ofMinutes(1));

        assertThat(client.lookUpKeys(QUERY).get(0).findValue("rate").orElseThrow())
                .hasToString(NUMBER);
    }

    @Test
    void resolvesAppliedOffsetsOfEachResult() throws Exception {
        results = "[%s,{'applied_offsets_index':0}],'applied_offsets':[[{'source':'input','partition':3,'offset':17}]]"
                .replace('\'', '"')
                .formatted(RESULT);
        var client = new GatewayClient(startServer(true), "token", HttpClient.newHttpClient(), Duration.ofMinutes(1));

        assertThat(client.lookUpKeys(QUERY))
                .map(KeyValues::appliedOffsets)
                .containsExactly(List.of(), List.of(new KeyValues.AppliedOffset("input", 3, 17)));
    }

    @Test
    void pythonClientPrintsResultsUnchanged(@TempDir Path directory) throws Exception {
        Path tokenFile = Files.writeString(directory.resolve("reader.token"), "token");
        Process process = new ProcessBuilder(
                        "python3",
                        "../../examples/lookups/lookup.py",
                        startServer(true).toString(),
                        tokenFile.toString(),
                        "card",
                        "a",
                        "a")
                .redirectErrorStream(true)
                .start();

        assertThat(process.inputReader(UTF_8).lines()).containsExactly(RESULT, RESULT);
        assertThat(process.waitFor()).isZero();
    }

    private URI startServer(boolean finishesBody) throws IOException {
        byte[] body = "{\"results\":%s,\"job_instance_id\":\"first\"}"
                .formatted(results)
                .getBytes(UTF_8);
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            exchange.getResponseHeaders().add("Content-Type", "application/json");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body, 0, finishesBody ? body.length : 10);
            exchange.getResponseBody().flush();
        });
        server.start();
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }
}
