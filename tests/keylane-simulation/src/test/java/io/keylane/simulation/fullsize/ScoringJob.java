package io.keylane.simulation.fullsize;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.engine.model.EncodingSink;
import io.keylane.simulation.fullsize.PaymentTopic.Payment;
import io.keylane.simulation.fullsize.ScoreTopic.Score;
import java.util.List;

/** Has the shape and the CPU time of the fraud job: a payment is scored by the owner of its partition, and shuffled by its merchant. */
record ScoringJob(PaymentTopic payments, ScoreTopic scores, Machine machine, int scale, boolean shufflesCards)
        implements Job {
    static final String NAME = "scoring";

    private static final long PARSE_NANOS = 4000;
    private static final long CARD_NANOS = 8000;
    private static final long MERCHANT_NANOS = 4000;

    /** The records of a hot key share their reads and writes. */
    private static final int HOT_KEY_DIVISOR = 6;

    private static final int SHUFFLED_RECORD_BYTES = 40;
    private static final ValueState<Long> COUNT = ValueState.declare("count", Serializers.LONG);

    /** {@code padding} gives the exchange the bytes of the full rate, by which it grants credit. */
    public record Keyed(String key, int partition, int offset, String padding) {}

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        String padding = " ".repeat(SHUFFLED_RECORD_BYTES * scale);
        DataStream<Payment> parsed = graph.readFrom("payments", payments).map(payment -> {
            machine.consumeCpuTime(PARSE_NANOS * scale);
            return payment;
        });
        parsed.map(payment -> new Keyed(payment.card(), payment.partition(), payment.offset(), ""))
                .keyBy(
                        keyed -> shufflesCards ? keyed.key() + "#" : keyed.key(),
                        Serializers.STRING,
                        Serializers.forRecord(Keyed.class))
                .process("cards", new Counter(machine, CARD_NANOS * scale))
                .writeTo(new EncodingSink<>(scores, Score::write));
        parsed.map(payment -> new Keyed(payment.merchant(), payment.partition(), payment.offset(), padding))
                .keyBy(Keyed::key, Serializers.STRING, Serializers.forRecord(Keyed.class))
                .process("merchants", new Counter(machine, MERCHANT_NANOS * scale));
    }

    private record Counter(Machine machine, long recordNanos) implements KeyedFunction<String, Keyed, Score> {
        @Override
        public List<State<?>> getStates() {
            return List.of(COUNT);
        }

        @Override
        public Callback<Score> processRecord(String key, Keyed record, StateReader reader) {
            StateFuture<Long> count = reader.read(COUNT);
            return context -> {
                machine.consumeCpuTime(
                        record.key().equals(PaymentTopic.HOT_KEY) ? recordNanos / HOT_KEY_DIVISOR : recordNanos);
                long newCount = count.getOrDefault(0L) + 1;
                context.put(COUNT, newCount);
                context.emit(new Score(record.partition(), record.offset(), newCount));
            };
        }
    }
}
