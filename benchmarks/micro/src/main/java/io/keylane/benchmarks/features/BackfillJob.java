package io.keylane.benchmarks.features;

import io.keylane.api.Backfill;
import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.files.JsonLinesSource;
import io.keylane.kafka.KafkaCluster;
import io.keylane.kafka.KafkaSink;
import io.keylane.kafka.KafkaSource;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** Scores payments and sets timers. Arguments: BOOTSTRAP_SERVERS, and HISTORY_DIRECTORY to add rolling features with a backfill. */
public final class BackfillJob implements Job {
    static final int PARTITION_COUNT = 4;
    static final long TIMER_DELAY_MILLIS = 1000;

    /** Counts each card's payments. Every tenth payment also has a timer, whose result has no values. */
    private static final class Scorer implements KeyedFunction<String, Payment, Result> {
        private static final ValueState<Long> COUNT = ValueState.declare("count", Serializers.LONG);

        @Override
        public List<State<?>> getStates() {
            return List.of(COUNT);
        }

        @Override
        public Callback<Result> processRecord(String card, Payment payment, StateReader reader) {
            StateFuture<Long> stored = reader.read(COUNT);
            return context -> {
                long count = stored.getOrDefault(0L) + 1;
                context.put(COUNT, count);
                context.emit(Result.create(card, payment.id(), (double) count));
                if (hasTimer(payment.id())) {
                    context.setTimer(payment.time() + TIMER_DELAY_MILLIS, Long.toString(payment.id()));
                }
            };
        }

        @Override
        public Callback<Result> processTimer(String card, Timer timer, StateReader reader) {
            return context -> context.emit(Result.create(card, Long.parseLong(timer.tag())));
        }
    }

    static boolean hasTimer(long paymentId) {
        return paymentId % 10 == 0;
    }

    @Override
    public String getName() {
        return "backfill-benchmark";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        KafkaCluster kafka = KafkaCluster.builder(arguments.get(0)).build();
        DataStream<Payment> payments = graph.readFrom(
                "payments", KafkaSource.builder(kafka, "payments").build().decodeValues(Payment.JSON));
        KeyedStream<String, Payment> byCard = keyPayments(payments.withEventTime(Payment::time, Duration.ZERO));
        DataStream<Result> results = byCard.process("score", new Scorer());
        if (arguments.size() > 1) {
            DataStream<Payment> missed = Backfill.builder(payments, Collections.nCopies(PARTITION_COUNT, 0L))
                    .setHistory(JsonLinesSource.create(Path.of(arguments.get(1)), Payment.JSON)
                            .withIndependentFiles())
                    .readRecords(FeatureJob.FEATURES);
            results = results.union(byCard.aggregateRolling(
                            "features",
                            FeatureJob.FEATURES,
                            keyPayments(missed),
                            (payment, values) -> payment.belongsToSample()
                                    ? List.of(Result.create(
                                            payment.card(), payment.id(), FeatureJob.createVector(values)))
                                    : List.<Result>of())
                    .<Result>flatMap((samples, output) -> samples.forEach(output::emit)));
        }
        results.writeTo(KafkaSink.create(kafka, "results", Result::card, Serializers.STRING, Result.JSON));
    }

    private static KeyedStream<String, Payment> keyPayments(DataStream<Payment> payments) {
        return payments.keyBy(Payment::card, Serializers.STRING, Payment.BINARY);
    }
}
