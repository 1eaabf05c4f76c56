package io.keylane.gatewayclient;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Looks up committed state through a gateway. It reuses connections, and does not retry. Thread-safe. */
public final class GatewayClient {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);
    private static final String JSON_TYPE = "application/json";

    /** Names the fields of keys as an export does, and keeps all digits of numbers. */
    private static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNumberLength(Integer.MAX_VALUE)
                            .maxNameLength(Integer.MAX_VALUE)
                            .build())
                    .build())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    private final HttpClient httpClient;
    private final URI lookupUri;
    private final String authorization;
    private final Duration timeout;

    /** {@code url} is the one that the gateway prints, and {@code token} the content of a reader's token file. */
    public GatewayClient(URI url, String token) {
        this(url, token, HttpClient.newHttpClient(), DEFAULT_TIMEOUT);
    }

    /** For HTTPS, the SSL context of {@code httpClient} must trust the cluster's authority; see {@link #createHttpsClient}. */
    public GatewayClient(URI url, String token, HttpClient httpClient, Duration timeout) {
        this.httpClient = httpClient;
        this.lookupUri = URI.create(url.toString().replaceFirst("/$", "") + "/v1/lookup");
        this.authorization = "Bearer " + token.strip();
        this.timeout = timeout;
    }

    /** Returns a client that trusts only the certificates in {@code authorityFile}, the cluster's {@code ca.crt}. */
    public static HttpClient createHttpsClient(Path authorityFile) throws IOException {
        try (InputStream input = Files.newInputStream(authorityFile)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate authority : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                store.setCertificateEntry(Integer.toString(store.size()), authority);
            }
            if (store.size() == 0) {
                throw new IOException("authorityFile=%s has no certificate".formatted(authorityFile));
            }
            var trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trustManagers.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trustManagers.getTrustManagers(), null);
            return HttpClient.newBuilder().sslContext(context).build();
        } catch (GeneralSecurityException exception) {
            throw new IOException("authorityFile=%s is not a certificate file".formatted(authorityFile), exception);
        }
    }

    /**
     * Returns one result per key, in their order.
     *
     * @throws GatewayException if the gateway answers with an error
     */
    public List<KeyValues> lookUpKeys(LookupQuery query) throws IOException, InterruptedException {
        try {
            return lookUpKeysAsync(query).get();
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof IOException failure ? failure : new IOException(exception.getCause());
        }
    }

    /** Like {@link #lookUpKeys}, without blocking. */
    public CompletableFuture<List<KeyValues>> lookUpKeysAsync(LookupQuery query) {
        var exchange = httpClient.sendAsync(createRequest(query), HttpResponse.BodyHandlers.ofByteArray());
        // The timeout of a request ends with the response's headers.
        return exchange.copy()
                .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
                .exceptionallyCompose(failure -> {
                    exchange.cancel(true);
                    return CompletableFuture.failedFuture(
                            failure instanceof TimeoutException
                                    ? new HttpTimeoutException("The lookup did not finish within timeout=" + timeout)
                                    : failure);
                })
                .thenApply(response -> {
                    try {
                        return parseResponse(response);
                    } catch (IOException exception) {
                        throw new CompletionException(exception);
                    }
                });
    }

    private HttpRequest createRequest(LookupQuery query) {
        try {
            return HttpRequest.newBuilder(lookupUri)
                    .version(HttpClient.Version.HTTP_1_1)
                    .timeout(timeout)
                    .header("Authorization", authorization)
                    .header("Content-Type", JSON_TYPE)
                    .POST(HttpRequest.BodyPublishers.ofByteArray(MAPPER.writeValueAsBytes(query.getFields())))
                    .build();
        } catch (JsonProcessingException exception) {
            throw new IllegalArgumentException("A key of the query cannot be written as JSON", exception);
        }
    }

    private static List<KeyValues> parseResponse(HttpResponse<byte[]> response) throws IOException {
        boolean isJson =
                response.headers().firstValue("Content-Type").orElse("").startsWith(JSON_TYPE);
        JsonNode body = isJson ? MAPPER.readTree(response.body()) : MAPPER.missingNode();
        if (response.statusCode() != 200 || !body.has("results")) {
            throw new GatewayException(
                    response.statusCode(),
                    body.path("code").asText("unknown"),
                    body.path("error").asText("the response is not from a gateway"));
        }
        List<List<KeyValues.AppliedOffset>> offsetLists = new ArrayList<>();
        for (JsonNode offsets : body.path("applied_offsets")) {
            offsetLists.add(List.of(MAPPER.treeToValue(offsets, KeyValues.AppliedOffset[].class)));
        }
        List<KeyValues> results = new ArrayList<>();
        for (JsonNode result : body.path("results")) {
            JsonNode offsetsIndex = result.get("applied_offsets_index");
            results.add(new KeyValues(
                    result.path("key"),
                    body.path("job_instance_id").asText(),
                    result.path("checkpoint").asText(),
                    result.path("values"),
                    offsetsIndex == null ? List.of() : offsetLists.get(offsetsIndex.asInt())));
        }
        return results;
    }
}
