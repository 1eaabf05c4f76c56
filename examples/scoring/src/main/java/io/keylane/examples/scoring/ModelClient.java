package io.keylane.examples.scoring;

import io.keylane.json.JsonFormat;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Sends batches of features to a model server. */
final class ModelClient implements AutoCloseable {
    record Features(double amount, boolean isNewCountry) {}

    record Request(List<Features> features) {}

    /** One risk from 0 to 1 per element of the request. */
    record Response(List<Double> risks) {}

    static final JsonFormat<Request> REQUEST_FORMAT = JsonFormat.forClass(Request.class);
    static final JsonFormat<Response> RESPONSE_FORMAT = JsonFormat.forClass(Response.class);

    private final URI modelUri;
    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private final HttpClient client = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .executor(executor)
            .build();

    ModelClient(URI modelUri) {
        this.modelUri = modelUri;
    }

    CompletableFuture<List<Double>> predictRisks(List<Features> features) {
        HttpRequest request = HttpRequest.newBuilder(modelUri)
                .POST(HttpRequest.BodyPublishers.ofByteArray(REQUEST_FORMAT.toBytes(new Request(features))))
                .build();
        return client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                .thenApply(response -> {
                    if (response.statusCode() != 200) {
                        throw new IllegalStateException(
                                "The model server answered with status=" + response.statusCode());
                    }
                    return RESPONSE_FORMAT.fromBytes(response.body()).risks();
                });
    }

    @Override
    public void close() {
        executor.shutdown();
    }
}
