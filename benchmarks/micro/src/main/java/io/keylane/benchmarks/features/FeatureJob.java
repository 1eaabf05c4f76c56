package io.keylane.benchmarks.features;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.rolling.LongStatistics;
import io.keylane.api.rolling.RollingAccess;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.rolling.RollingValues;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.CollectionFuture;
import io.keylane.api.state.MapState;
import io.keylane.api.state.Page;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.api.window.Windows;
import io.keylane.files.JsonLinesSink;
import io.keylane.files.JsonLinesSource;
import io.keylane.sketches.Sketches;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** Applies one feature to a file of payments. Arguments: MODE INPUT OUTPUT_DIRECTORY. */
public final class FeatureJob implements Job {
    static final List<Duration> WINDOWS =
            List.of(Duration.ofMinutes(5), Duration.ofHours(1), Duration.ofDays(1), Duration.ofDays(30));
    static final Duration SESSION_GAP = Duration.ofMinutes(30);
    static final int FEATURE_COUNT = 10;

    static final RollingState<Payment> FEATURES = RollingState.builder("features", Payment::time)
            .setWindows(WINDOWS.toArray(Duration[]::new))
            .addStatistics("amount", Payment::amount)
            .addStatistics("foreign", Payment::amount, Payment::foreign)
            .addCount("declines", Payment::declined)
            .addFeature("merchants", Sketches.countDistinct(Payment::merchant))
            .build();

    record Profile(long count, long sum, String merchant) {}

    private static final ValueState<Profile> PROFILE =
            ValueState.declare("profile", Serializers.forRecord(Profile.class));
    private static final MapState<Long, Long> AMOUNTS = MapState.declare("amounts", Serializers.LONG, Serializers.LONG);

    private record PaymentFunction(List<State<?>> getStates, BiFunction<Payment, StateReader, Callback<Result>> body)
            implements KeyedFunction<String, Payment, Result> {
        @Override
        public Callback<Result> processRecord(String card, Payment payment, StateReader reader) {
            return body.apply(payment, reader);
        }
    }

    @Override
    public String getName() {
        return "feature-benchmark";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        KeyedStream<String, Payment> payments = graph.readFrom(
                        "payments", JsonLinesSource.create(Path.of(arguments.get(1)), Payment.JSON))
                .withEventTime(Payment::time, Duration.ofSeconds(1))
                .keyBy(Payment::card, Serializers.STRING, Payment.BINARY);
        applyFeature(arguments.get(0), payments).writeTo(JsonLinesSink.create(Path.of(arguments.get(2)), Result.JSON));
    }

    /** The mode "sliding-N" has windows of 30 days that slide by N minutes. */
    static Windows selectWindows(String mode) {
        return switch (mode) {
            case "tumbling" -> Windows.createTumbling(Duration.ofHours(1));
            case "session" -> Windows.createSessions(SESSION_GAP);
            default ->
                Windows.createSliding(
                        Duration.ofDays(30), Duration.ofMinutes(Long.parseLong(mode.replace("sliding-", ""))));
        };
    }

    static boolean isSampled(String card, long windowEndMillis) {
        return Math.floorMod(card.hashCode() + windowEndMillis, 997) == 0;
    }

    private static DataStream<Result> applyFeature(String mode, KeyedStream<String, Payment> payments) {
        return switch (mode) {
            case "value" -> payments.process("card", new PaymentFunction(List.of(PROFILE), FeatureJob::updateProfile));
            case "rolling" ->
                payments.process("card", new PaymentFunction(FEATURES.getStates(), FeatureJob::updateFeatures));
            case "seek" ->
                payments.process("card", new PaymentFunction(List.of(AMOUNTS), FeatureJob::seekWindowStarts));
            default ->
                payments.window(selectWindows(mode), Payment::time)
                        .countRecords("card")
                        .filter(count -> isSampled(count.key(), count.window().endMillis()))
                        .map(count -> Result.create(
                                count.key(),
                                count.window().endMillis(),
                                count.value().doubleValue()));
        };
    }

    private static Callback<Result> updateProfile(Payment payment, StateReader reader) {
        StateFuture<Profile> stored = reader.read(PROFILE);
        return context -> {
            Profile profile = stored.getOrDefault(new Profile(0, 0, ""));
            context.put(
                    PROFILE, new Profile(profile.count() + 1, profile.sum() + payment.amount(), payment.merchant()));
            emitSample(payment, context, (double) profile.count());
        };
    }

    private static Callback<Result> updateFeatures(Payment payment, StateReader reader) {
        RollingAccess<Payment> features = FEATURES.read(reader);
        return context ->
                features.addRecord(payment, context, (values, next) -> emitSample(payment, next, createVector(values)));
    }

    static double[] createVector(RollingValues values) {
        double[] vector = new double[WINDOWS.size() * FEATURE_COUNT];
        int index = 0;
        for (Duration window : WINDOWS) {
            LongStatistics amount = values.getStatistics("amount", window);
            LongStatistics foreign = values.getStatistics("foreign", window);
            vector[index++] = (double) amount.count();
            vector[index++] = (double) amount.sum();
            vector[index++] = (double) amount.min();
            vector[index++] = (double) amount.max();
            vector[index++] = amount.mean();
            vector[index++] = amount.variance();
            vector[index++] = (double) foreign.count();
            vector[index++] = (double) foreign.sum();
            vector[index++] = (double) values.getCount("declines", window);
            vector[index++] = (double) values.getCount("merchants", window);
        }
        return vector;
    }

    /** Finds the amount of the oldest earlier payment in each window. */
    private static Callback<Result> seekWindowStarts(Payment payment, StateReader reader) {
        List<CollectionFuture<Page<Map.Entry<Long, Long>>>> pages = new ArrayList<>();
        WINDOWS.forEach(window -> pages.add(reader.readPageFrom(AMOUNTS, payment.time() - window.toMillis() + 1, 1)));
        return context -> {
            double[] amounts = new double[pages.size()];
            for (int index = 0; index < amounts.length; index++) {
                var entries = pages.get(index).get().elements();
                amounts[index] = (double)
                        (entries.isEmpty() ? payment.amount() : entries.get(0).getValue());
            }
            context.put(AMOUNTS, payment.time(), payment.amount());
            emitSample(payment, context, amounts);
        };
    }

    private static void emitSample(Payment payment, KeyContext<Result> context, double... values) {
        if (payment.belongsToSample()) {
            context.emit(Result.create(payment.card(), payment.id(), values));
        }
    }
}
