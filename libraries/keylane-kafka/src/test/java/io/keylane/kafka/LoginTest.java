package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.keylane.api.connector.ConnectorUnavailableException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.config.provider.FileConfigProvider;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class LoginTest {
    private static final String LOGIN_MODULE = "org.apache.kafka.common.security.plain.PlainLoginModule required ";
    private static final String ALLOWED_URLS_PROPERTY = "org.apache.kafka.sasl.oauthbearer.allowed.urls";
    private static TestBroker broker;

    @BeforeAll
    static void startBroker(@TempDir Path directory) throws IOException {
        broker = new TestBroker(
                directory,
                null,
                Map.of(
                        "listener.security.protocol.map",
                                "PLAINTEXT:PLAINTEXT,PROXIED:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT",
                        "sasl.enabled.mechanisms", "PLAIN",
                        "listener.name.proxied.plain.sasl.jaas.config", LOGIN_MODULE + "user_job=\"correct\";"));
        broker.createTopic("input", Map.of());
    }

    @AfterAll
    static void stopBroker() throws IOException {
        broker.close();
    }

    @Test
    void readsPasswordFromConfigProviderAgainAfterRefusal(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("secrets"), "password=expired");
        KafkaSource source = createSource("${file:%s:password}".formatted(file));
        assertThatThrownBy(source::discoverPartitions).hasMessageContaining("Authentication failed");

        Files.writeString(file, "password=correct");
        do {
            Thread.sleep(20);
        } while (!source.describeOutage().isEmpty());

        assertThat(source.discoverPartitions()).hasSize(1);
    }

    @Test
    void connectsIfLoginTakesFourSeconds() {
        broker.getProxy().setRequestDelay(apiKey -> apiKey == ApiKeys.SASL_AUTHENTICATE ? 4000 : 0);
        try {
            assertThat(createSource("correct").discoverPartitions()).hasSize(1);
        } finally {
            broker.getProxy().setRequestDelay(apiKey -> 0);
        }
    }

    @Test
    void reportsTokenEndpointAsUnavailable() throws IOException {
        HttpServer endpoint = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        endpoint.createContext("/", exchange -> {
            exchange.sendResponseHeaders(503, -1);
            exchange.close();
        });
        endpoint.start();
        String url = "http://127.0.0.1:%d/token".formatted(endpoint.getAddress().getPort());
        try {
            assertThatThrownBy(createOauthSource(url)::discoverPartitions)
                    .isNotInstanceOf(ConnectorUnavailableException.class)
                    .hasMessageContaining(ALLOWED_URLS_PROPERTY);
            System.setProperty(ALLOWED_URLS_PROPERTY, url + "2");
            assertThatThrownBy(createOauthSource(url + "2")::discoverPartitions)
                    .isInstanceOf(ConnectorUnavailableException.class)
                    .hasMessageContaining("OAUTHBEARER login");
        } finally {
            System.clearProperty(ALLOWED_URLS_PROPERTY);
            endpoint.stop(0);
        }
    }

    private static KafkaSource createOauthSource(String url) {
        KafkaCluster cluster = KafkaCluster.builder(broker.getProxy().getAddress())
                .setProperty("security.protocol", "SASL_PLAINTEXT")
                .setProperty("sasl.mechanism", "OAUTHBEARER")
                .setProperty("sasl.oauthbearer.token.endpoint.url", url)
                .setProperty("sasl.login.retry.backoff.max.ms", "100")
                .setProperty("sasl.login.callback.handler.class", OAuthBearerLoginCallbackHandler.class.getName())
                .setProperty(
                        "sasl.jaas.config",
                        OAuthBearerLoginModule.class.getName() + " required clientId=\"job\" clientSecret=\"secret\";")
                .build();
        return KafkaSource.builder(cluster, "input").build();
    }

    private static KafkaSource createSource(String password) {
        KafkaCluster cluster = KafkaCluster.builder(broker.getProxy().getAddress())
                .setProperty("config.providers", "file")
                .setProperty("config.providers.file.class", FileConfigProvider.class.getName())
                .setProperty("security.protocol", "SASL_PLAINTEXT")
                .setProperty("sasl.mechanism", "PLAIN")
                .setProperty("sasl.jaas.config", LOGIN_MODULE + "username=\"job\" password=\"%s\";".formatted(password))
                .build();
        return KafkaSource.builder(cluster, "input").build();
    }
}
