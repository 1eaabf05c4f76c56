package io.keylane.benchmark.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import fraudchecker.lookup.ProfileAnswer;
import fraudchecker.produce.Manifest;
import fraudchecker.util.Clocks;
import fraudchecker.workload.EventGenerator;
import io.keylane.node.admin.AdminJson;
import io.keylane.protocol.runtime.EventLoop;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.HdrHistogram.Histogram;

/**
 * Looks up one card per two events of the measured phase, on a fixed schedule from which latency counts. The cards have the
 * distribution of the events. Another thread parses the answers and writes them to a file, so that neither that nor a long garbage collection delays a request.
 *
 * <p>Thread ownership: {@code loop}, until {@code completion} is done.
 */
final class LookupSender {
    static final int KEYS_PER_REQUEST = 10;

    private static final int EVENTS_PER_REQUEST = 2 * KEYS_PER_REQUEST;

    /** Of the steady state, in microseconds. */
    final Histogram latencies = new Histogram(3);

    final Map<Long, Histogram> latenciesBySecond = new TreeMap<>();

    long answerCount;
    long errorCount;

    private final EventLoop loop;
    private final GatewayConnections connections;
    private final Manifest manifest;
    private final EventGenerator generator;
    private final SplittableRandom random;
    private final DataOutput answers;
    private final CompletableFuture<Boolean> completion;
    private final ExecutorService answerWriter =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("answers", true));
    private long nextEventIndex;
    private int openRequestCount;

    LookupSender(
            EventLoop loop,
            GatewayConnections connections,
            Manifest manifest,
            DataOutput answers,
            CompletableFuture<Boolean> completion) {
        this.loop = loop;
        this.connections = connections;
        this.manifest = manifest;
        this.generator = new EventGenerator(manifest.workload());
        this.random = new SplittableRandom(manifest.workload().seed());
        this.answers = answers;
        this.completion = completion;
        this.nextEventIndex = manifest.startIndex();
    }

    void sendDueRequests() {
        long nowMicros = Clocks.getEpochMicros();
        for (;
                nextEventIndex < manifest.endIndex() && manifest.getScheduledEpochMicros(nextEventIndex) <= nowMicros;
                nextEventIndex += EVENTS_PER_REQUEST) {
            // The rate rises during the first 10% of the phase, which no figure includes, while both sides compile.
            if (random.nextLong(manifest.endIndex() - manifest.startIndex())
                    < 10 * (nextEventIndex - manifest.startIndex())) {
                sendRequest(nextEventIndex);
            }
        }
        if (nextEventIndex < manifest.endIndex()) {
            loop.schedule(1000 * (manifest.getScheduledEpochMicros(nextEventIndex) - nowMicros), this::sendDueRequests);
        }
        completeIfFinished();
    }

    private void sendRequest(long eventIndex) {
        List<String> cardIds = random.longs(KEYS_PER_REQUEST, manifest.startIndex(), manifest.endIndex())
                .mapToObj(generator::getCardId)
                .toList();
        openRequestCount++;
        try {
            connections.postLookup(
                    AdminJson.MAPPER.writeValueAsBytes(
                            Map.of("operator", "card", "keys", cardIds, "states", List.of("profile"))),
                    response -> handleResponse(eventIndex, cardIds, response));
        } catch (IOException exception) {
            completion.completeExceptionally(exception);
        }
    }

    private void handleResponse(long eventIndex, List<String> cardIds, FullHttpResponse response) {
        long nowMicros = Clocks.getEpochMicros();
        if (response.status().equals(HttpResponseStatus.OK)) {
            if (manifest.isInSteadyState(eventIndex)) {
                latencies.recordValue(manifest.computeLatencyMicros(eventIndex, nowMicros));
            }
            latenciesBySecond
                    .computeIfAbsent((nowMicros - manifest.startEpochMicros()) / 1_000_000, second -> new Histogram(2))
                    .recordValue(Math.max(0, manifest.computeLatencyMicros(eventIndex, nowMicros)));
            byte[] body = ByteBufUtil.getBytes(response.content());
            answerWriter.execute(() -> storeAnswers(cardIds, body, nowMicros));
        } else if (errorCount++ == 0) {
            System.err.println("The first error is " + response.content().toString(UTF_8));
        }
        openRequestCount--;
        completeIfFinished();
    }

    private void storeAnswers(List<String> cardIds, byte[] body, long nowMicros) {
        try {
            JsonNode results = AdminJson.MAPPER.readTree(body).path("results");
            for (int index = 0; index < cardIds.size(); index++, answerCount++) {
                JsonNode result = results.path(index);
                ProfileAnswer.fromValues(
                                cardIds.get(index),
                                result.path("checkpoint").asText(),
                                result.path("values"),
                                nowMicros)
                        .writeAnswer(answers);
            }
        } catch (IOException | RuntimeException exception) {
            completion.completeExceptionally(exception);
        }
    }

    private void completeIfFinished() {
        if (openRequestCount == 0 && nextEventIndex >= manifest.endIndex()) {
            answerWriter.execute(() -> completion.complete(true));
        }
    }
}
