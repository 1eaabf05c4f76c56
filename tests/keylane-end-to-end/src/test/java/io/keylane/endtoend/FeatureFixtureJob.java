package io.keylane.endtoend;

import io.keylane.api.Backfill;
import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.connector.Sink;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.rolling.RollingValues;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.temporal.JoinInterval;
import io.keylane.api.temporal.SequencePattern;
import io.keylane.api.window.Windows;
import io.keylane.files.JsonLinesSink;
import io.keylane.files.JsonLinesSource;
import io.keylane.json.JsonFormat;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The job whose data is stored in {@code fixtures/*-features.zip}. Its names, types and results must not change. Its arguments are
 * {@code END_OFFSET RECORDS_PER_TICK BACKFILL_RATE}; a rate of 0 omits the backfilled state.
 */
public final class FeatureFixtureJob implements Job {
    static final String NAME = "feature-fixture";

    /** The backfilled state emits from this offset on, so that no result depends on when its backfill has finished. */
    static final long BACKFILL_END_OFFSET = 1200;

    private static final long HISTORY_COUNT = 200;
    private static final Duration SHORT_WINDOW = Duration.ofSeconds(1);
    static final Duration LONG_WINDOW = Duration.ofSeconds(14);

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        Sink<String> sink = JsonLinesSink.create(Path.of("output"), JsonFormat.forClass(String.class));
        DataStream<Long> source = graph.readFrom(
                "numbers", new OffsetSource(Long.parseLong(arguments.get(0)), Integer.parseInt(arguments.get(1))));
        DataStream<Long> numbers = source.withEventTime(FeatureFixtureJob::getEventTime, Duration.ofMillis(300));
        createOutputs(numbers).forEach(output -> output.writeTo(sink));
        int backfillRate = Integer.parseInt(arguments.get(2));
        if (backfillRate > 0) {
            RollingState<Long> state = createRollingState("backfilled");
            DataStream<Long> missed = Backfill.builder(source, List.of(HISTORY_COUNT))
                    .setHistory(JsonLinesSource.create(Path.of("history.jsonl"), JsonFormat.forClass(Long.class)))
                    .setMaxRate(backfillRate)
                    .readRecords(state);
            keyByCard(numbers)
                    .aggregateRolling(
                            "backfill",
                            state,
                            keyByCard(missed),
                            (number, values) ->
                                    number < BACKFILL_END_OFFSET ? "" : "backfill " + describeValues(number, values))
                    .filter(line -> !line.isEmpty())
                    .writeTo(sink);
        }
    }

    private static List<DataStream<String>> createOutputs(DataStream<Long> numbers) {
        SequencePattern<Long> pattern = SequencePattern.<Long>builder(Duration.ofSeconds(5))
                .addSteps(3, number -> number % 5 == 0)
                .addStep(number -> number % 11 == 0)
                .build();
        JoinInterval<Long, Long> interval = JoinInterval.create(
                FeatureFixtureJob::getEventTime, FeatureFixtureJob::getEventTime, Duration.ZERO, Duration.ofSeconds(5));
        return List.of(
                keyByCard(numbers)
                        .aggregateRolling(
                                "rolling",
                                createRollingState("features"),
                                (number, values) -> "rolling " + describeValues(number, values)),
                keyByCard(numbers)
                        .orderByEventTime(FeatureFixtureJob::getEventTime)
                        .aggregateRolling(
                                "ordered",
                                createRollingState("ordered-features"),
                                (number, values) -> "ordered " + describeValues(number, values)),
                keyByCard(numbers)
                        .window(
                                Windows.createSliding(Duration.ofMillis(4900), Duration.ofMillis(700)),
                                FeatureFixtureJob::getEventTime)
                        .countRecords("panes")
                        .map(count -> "panes %s %d %d"
                                .formatted(count.key(), count.window().startMillis(), count.value())),
                keyByCard(numbers.filter(number -> number % 10 == 0))
                        .joinWithin(
                                "join",
                                keyByCard(numbers.filter(number -> number % 13 == 0)),
                                interval,
                                (first, second) -> "join " + first + " " + second),
                keyByCard(numbers)
                        .matchPattern("pattern", pattern, FeatureFixtureJob::getEventTime)
                        .map(match -> "pattern " + match));
    }

    /** Every third record is 205 ms out of order. */
    static long getEventTime(long number) {
        return 1_700_000_000_000L + 10 * number - (number % 3 == 0 ? 205 : 0);
    }

    private static KeyedStream<String, Long> keyByCard(DataStream<Long> numbers) {
        return numbers.keyBy(number -> "card-" + number % 7, Serializers.STRING, Serializers.LONG);
    }

    private static RollingState<Long> createRollingState(String name) {
        return RollingState.<Long>builder(name, FeatureFixtureJob::getEventTime)
                .setWindows(SHORT_WINDOW, LONG_WINDOW)
                .setAllowedLateness(Duration.ofSeconds(1))
                .addStatistics("number", number -> number)
                .addCount("even", number -> number % 2 == 0)
                .build();
    }

    private static String describeValues(long number, RollingValues values) {
        return "%d %d %d %d %b"
                .formatted(
                        number,
                        values.getStatistics("number", SHORT_WINDOW).sum(),
                        values.getStatistics("number", LONG_WINDOW).sum(),
                        values.getCount("even", LONG_WINDOW),
                        values.isComplete());
    }
}
