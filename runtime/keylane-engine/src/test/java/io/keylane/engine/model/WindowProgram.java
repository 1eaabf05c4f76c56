package io.keylane.engine.model;

import static io.keylane.engine.model.Choices.chooseOne;

import io.keylane.api.DataStream;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.AggregateFunction;
import io.keylane.api.state.State;
import io.keylane.api.window.WindowResult;
import io.keylane.api.window.WindowedStream;
import io.keylane.api.window.Windows;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The window operator of a random job. Each firing lists the records of its window.
 *
 * @param keepsRecords whether it uses a full-contents function; otherwise it reduces or aggregates
 * @param hasConsumer whether a chained operator receives the results, and reports its watermark with each
 */
public record WindowProgram(
        Windows windows, int latenessMillis, boolean keepsRecords, boolean reduces, boolean hasConsumer) {
    public static final String OPERATOR = "window";
    static final String LATE_TAG = "late";

    private static final SideOutput<Records> LATE_RECORDS = new SideOutput<>(LATE_TAG);
    private static final Serializer<Records> SERIALIZER = Serializers.forRecord(Records.class);

    /** One input record, or the records of a window. */
    public record Records(List<InputRecord> records) {
        Records concatenate(Records other) {
            return new Records(
                    Stream.concat(records.stream(), other.records.stream()).toList());
        }

        String getKey() {
            return selectKey(records.get(0));
        }
    }

    /** One result of the window operator. */
    public record Firing(long startMillis, long endMillis, Records value) {
        Observation describeFiring(long watermark) {
            return describeRecords(new Timer(endMillis, Long.toString(startMillis)), value, watermark);
        }
    }

    private static final class FiringConsumer implements KeyedFunction<String, Firing, Observation> {
        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<Observation> processRecord(String key, Firing firing, StateReader reader) {
            return context -> context.emit(firing.describeFiring(context.getWatermark()));
        }
    }

    private static final class Concatenation implements AggregateFunction<Records, Records, Records> {
        @Override
        public Records createAccumulator() {
            return new Records(List.of());
        }

        @Override
        public Records add(Records value, Records accumulator) {
            return accumulator.concatenate(value);
        }

        @Override
        public Records getResult(Records accumulator) {
            return accumulator;
        }

        @Override
        public Records merge(Records first, Records second) {
            return first.concatenate(second);
        }
    }

    static WindowProgram createRandom(RandomGenerator random) {
        int sizeMillis = chooseOne(random, 2, 20, 150);
        Windows windows = random.nextInt(3) == 0
                ? new Windows.Sessions(chooseOne(random, 1, 8, 60))
                : new Windows.Sliding(
                        sizeMillis, chooseOne(random, sizeMillis, sizeMillis / 3 + 1), chooseOne(random, 0, 7));
        return new WindowProgram(
                windows,
                chooseOne(random, 0, 0, 1, 50),
                random.nextBoolean(),
                random.nextBoolean(),
                random.nextBoolean());
    }

    /** Returns by how much the watermark of chained operators trails that of the window. */
    long computeOutputDelayMillis() {
        return hasConsumer ? latenessMillis + (windows instanceof Windows.Sessions ? 1L : 0L) : 0;
    }

    static String selectKey(InputRecord record) {
        return Program.formatKey(record.keyIndex() % 4);
    }

    /** An observation's cause has the window's end as its time, and the window's start or {@link #LATE_TAG} as its tag. */
    DataStream<Observation> addOperator(DataStream<InputRecord> input) {
        WindowedStream<String, Records> windowed = input.map(record -> new Records(List.of(record)))
                .keyBy(Records::getKey, Serializers.STRING, SERIALIZER)
                .window(windows, value -> value.records().get(0).eventTimeMillis())
                .withAllowedLateness(Duration.ofMillis(latenessMillis))
                .withLateRecords(LATE_RECORDS);
        DataStream<WindowResult<String, Records>> results;
        if (keepsRecords) {
            results = windowed.process(
                    OPERATOR,
                    (key, window, contents, output) -> output.emit(new WindowResult<>(
                            key,
                            window,
                            contents.stream().reduce(Records::concatenate).orElseThrow())));
        } else {
            results = reduces
                    ? windowed.reduce(OPERATOR, Records::concatenate)
                    : windowed.aggregate(OPERATOR, new Concatenation(), SERIALIZER);
        }
        DataStream<Firing> firings = results.map(result ->
                new Firing(result.window().startMillis(), result.window().endMillis(), result.value()));
        DataStream<Observation> observations = hasConsumer
                ? firings.keyBy(
                                firing -> firing.value().getKey(),
                                Serializers.STRING,
                                Serializers.forRecord(Firing.class))
                        .process("window-consumer", new FiringConsumer())
                : firings.map(firing -> firing.describeFiring(0));
        return observations.union(
                results.getSideOutput(LATE_RECORDS).map(late -> describeRecords(new Timer(0, LATE_TAG), late, 0)));
    }

    static String formatRecord(InputRecord record) {
        return record.partition() + "/" + record.offset();
    }

    private static Observation describeRecords(Timer cause, Records value, long watermark) {
        String text = value.records().stream().map(WindowProgram::formatRecord).collect(Collectors.joining(" "));
        return new Observation(OPERATOR, value.getKey(), cause, watermark, text);
    }
}
