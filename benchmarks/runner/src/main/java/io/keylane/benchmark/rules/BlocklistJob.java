package io.keylane.benchmark.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.broadcast.BroadcastState;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.examples.fraud.FraudJob;
import io.keylane.examples.fraud.FraudOptions;
import io.keylane.examples.fraud.card.Score;
import io.keylane.examples.fraud.payment.Payment;
import io.keylane.json.JsonFormat;
import io.keylane.kafka.KafkaBroadcastSource;
import io.keylane.kafka.KafkaCluster;
import io.keylane.kafka.KafkaSink;
import io.keylane.kafka.KafkaSource;
import java.util.List;

/**
 * The fraud job, except that each payment also reads its card in a blocklist, and fails if the answer is wrong. A second source of probes
 * reads the keys that change meanwhile. A probe's value is its time, and its result is the text {@code TIME VALUE}.
 */
public final class BlocklistJob implements Job {
    public static final String NAME = "blocklist";

    static final String BLOCKLIST = "blocklist";
    static final String PROBES = "probes";
    static final String RESULTS = "probe-results";

    /** A probe or its result. */
    public record Probe(String key, String text) {}

    /** Selects a tenth of the cards. The value of each is its hash code, without the sign. */
    static boolean isBlocked(String cardId) {
        return cardId.hashCode() % 10 == 0;
    }

    static long getBlockedValue(String cardId) {
        return Integer.toUnsignedLong(cardId.hashCode());
    }

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        KafkaCluster kafka = FraudOptions.parseArguments(arguments).createKafkaCluster();
        BroadcastState<String, Long> blocklist = graph.broadcast(
                BLOCKLIST,
                KafkaBroadcastSource.create(kafka, BLOCKLIST, Serializers.STRING, JsonFormat.forClass(Long.class)));
        new FraudJob(function -> new CardLookup(function, blocklist)).defineGraph(graph, arguments);
        graph.readFrom(
                        PROBES,
                        KafkaSource.builder(kafka, PROBES)
                                .build()
                                .decodeRecords(record ->
                                        new Probe(new String(record.key(), UTF_8), new String(record.value(), UTF_8))))
                .keyBy(Probe::key, Serializers.STRING, Serializers.forRecord(Probe.class))
                .process("probe", new ProbeLookup(blocklist))
                .writeTo(KafkaSink.create(kafka, RESULTS, (result, writer) -> {
                    writer.writeKey(result.key());
                    writer.writeValue(result.text().getBytes(UTF_8));
                }));
    }

    private record CardLookup(KeyedFunction<String, Payment, Score> delegate, BroadcastState<String, Long> blocklist)
            implements KeyedFunction<String, Payment, Score> {
        @Override
        public List<State<?>> getStates() {
            return delegate.getStates();
        }

        @Override
        public Callback<Score> processRecord(String cardId, Payment payment, StateReader reader) {
            // The workload's event times are simulated, and precede the blocklist.
            StateFuture<Long> entry = reader.read(blocklist, cardId, System.currentTimeMillis());
            Callback<Score> callback = delegate.processRecord(cardId, payment, reader);
            return context -> {
                Long value = entry.get();
                if (isBlocked(cardId) ? value == null || value != getBlockedValue(cardId) : value != null) {
                    throw new IllegalStateException(
                            "The blocklist has value=%s for cardId=%s".formatted(value, cardId));
                }
                callback.run(context);
            };
        }

        @Override
        public Callback<Score> processTimer(String cardId, Timer timer, StateReader reader) {
            return delegate.processTimer(cardId, timer, reader);
        }
    }

    private record ProbeLookup(BroadcastState<String, Long> blocklist) implements KeyedFunction<String, Probe, Probe> {
        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<Probe> processRecord(String key, Probe probe, StateReader reader) {
            StateFuture<Long> entry = reader.read(blocklist, key, Long.parseLong(probe.text()));
            return context -> context.emit(new Probe(key, probe.text() + " " + entry.get()));
        }
    }
}
