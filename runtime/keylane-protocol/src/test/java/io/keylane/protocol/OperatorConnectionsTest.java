package io.keylane.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.DataStream;
import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.connector.Source;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.window.Windows;
import io.keylane.protocol.EventTimeState.Kind;
import io.keylane.protocol.EventTimeState.OperatorEntry;
import io.keylane.testsupport.KnownIssue;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperatorConnectionsTest {
    private static final long WATERMARK = 100_000;
    private static final List<SourcePosition> POSITIONS = List.of(new SourcePosition("input", 0, "", 7, WATERMARK));

    private record Identity(long delayMillis) implements KeyedFunction<Long, Long, Long> {
        @Override
        public long getOutputDelayMillis() {
            return delayMillis;
        }

        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<Long> processRecord(Long key, Long record, StateReader reader) {
            return context -> context.emit(record);
        }
    }

    private final JobGraph graph = new JobGraph();
    private final DataStream<Long> input = readInput(graph);

    @Test
    void refusesAddedConnectionFromOperatorWithOutputDelay() {
        assertThat(findConflict(declareWindows(false, 500), WATERMARK, declareWindows(true, 500)))
                .contains("operator='first' to operator='second'", "watermark=100000", "after 99500", "new name");
    }

    @Test
    void acceptsAddedConnectionWithoutOutputDelay() {
        assertThat(findConflict(declareWindows(false, 0), WATERMARK, declareWindows(true, 0)))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, Timer.END_OF_INPUT_MILLIS})
    void acceptsAddedConnectionWithoutWatermarkOrAfterEndOfInput(long watermark) {
        assertThat(findConflict(declareWindows(false, 500), watermark, declareWindows(true, 500)))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 500, 5000})
    void acceptsStoredConnectionWithAnyLateness(long latenessMillis) {
        var connections = createConnections(
                declareWindows(true, 500),
                new long[] {WATERMARK - 500},
                new OperatorEntry("first", Kind.EFFECTIVE, new long[] {WATERMARK}),
                new OperatorEntry("first", Kind.CLEANUP, new long[] {WATERMARK - 500}));

        assertThat(connections.findConflict(declareWindows(true, latenessMillis)))
                .isNull();
    }

    @Test
    void refusesLongerOutputDelayOfStoredConnection() {
        assertThat(findConflict(declareChain("delay", 0), WATERMARK, declareChain("delay", 500)))
                .contains("after 99500");
        assertThat(findConflict(declareChain("delay", 600), WATERMARK, declareChain("delay", 500)))
                .isNull();
    }

    @Test
    void comparesWatermarksAcrossKeyGroups() {
        var connections = createConnections(declareWindows(false, 0), new long[] {WATERMARK - 7, WATERMARK});

        assertThat(connections.findConflict(declareWindows(true, 0))).contains("watermark=100000", "after 99993");
    }

    @Test
    void acceptsUnchangedJobOfEarlierRelease() {
        assertThat(findConflict(removeTimings(declareWindows(true, 500)), WATERMARK, declareWindows(true, 500)))
                .isNull();
    }

    @KnownIssue("An earlier release stored no connections.")
    @Test
    void failsToRefuseAddedConnectionInJobOfEarlierRelease() {
        String conflict = findConflict(removeTimings(declareWindows(false, 500)), WATERMARK, declareWindows(true, 500));

        assertThatThrownBy(() -> assertThat(conflict).isNotNull()).isInstanceOf(AssertionError.class);
    }

    @Test
    void refusesNewOperatorWithOutputDelayBeforeExistingWindow() {
        assertThat(findConflict(declareChain("none"), WATERMARK, declareWindows(true, 500)))
                .contains("operator='first' to operator='second'", "after 99500");
        assertThat(findConflict(declareChain("none"), WATERMARK, declareChain("delay", 500, 30, 0)))
                .contains("operator='delay-2' to operator='second'", "after 99470");
    }

    @Test
    void acceptsNewOperatorWithoutOutputDelayWhilePartitionIsIdle() {
        assertThat(findConflict(declareChain("none"), 2 * WATERMARK, declareWindows(true, 0)))
                .isNull();
    }

    @Test
    void acceptsReplacedProducerOnlyIfConsumerTrailsSourcesByItsDelay() {
        assertThat(findConflict(declareChain("old", 500), WATERMARK - 500, declareChain("new", 500)))
                .isNull();
        assertThat(findConflict(declareChain("old", 500), WATERMARK - 500, declareChain("new", 501)))
                .contains("after 99499");
    }

    @Test
    void refusesAddedDelayWhileWaitingPartitionLimitsWatermark() {
        var waiting = new SourcePosition("input", 1, "", 0, Long.MIN_VALUE);

        assertThat(findConflictWithPosition(waiting, 501)).contains("watermark=1000", "after 999,");
        assertThat(findConflictWithPosition(waiting, 500)).isNull();
    }

    @Test
    void ignoresSourceWithoutAnyWatermark() {
        assertThat(findConflictWithPosition(new SourcePosition("added", 0, "", 0, Long.MIN_VALUE), 501))
                .isNull();
    }

    @Test
    void refusesReturnOfRemovedWindowBeforeOperatorThatHasAdvanced() {
        addWindow(addWindow(input, "first", 0), "second", 0);

        assertThat(findConflictAfterRemoval("first")).contains("watermark=100000", "after 1000,");
    }

    @Test
    void acceptsReturnOfRemovedOperatorWithoutTimers() {
        addWindow(partitionRecords(input).process("first", new Identity(0)), "second", 0);

        assertThat(findConflictAfterRemoval("first")).isNull();
    }

    /** Its function can read the watermark, and its entries expire by it. */
    @Test
    void refusesDelayedOutputForOperatorWithoutTimers() {
        partitionRecords(addWindow(input, "first", 500)).process("second", new Identity(0));
        JobGraph separate = new JobGraph();
        DataStream<Long> records = readInput(separate);
        addWindow(records, "first", 500);
        partitionRecords(records).process("second", new Identity(0));

        assertThat(findConflict(StateSchema.describeGraph(separate), WATERMARK, StateSchema.describeGraph(graph)))
                .contains("after 99500");
    }

    @Test
    void sumsOutputDelaysOnLongestPath() {
        DataStream<Long> first = addWindow(input, "first", 500);
        addWindow(first.union(addWindow(first, "second", 30)), "third", 7);

        assertThat(new StateCatalog(StateSchema.describeGraph(graph)).findTiming("third"))
                .isEqualTo(new OperatorTiming(530, true, Map.of("first", 530L, "second", 30L), 0L));
    }

    /** The stored version has only the window "second", and removed {@code operator} at the watermark 1000. */
    private @Nullable String findConflictAfterRemoval(String operator) {
        JobGraph remainder = new JobGraph();
        addWindow(readInput(remainder), "second", 0);
        List<StateSchema> declared = StateSchema.describeGraph(graph);
        return new OperatorConnections(
                        new StateCatalog(declared).withSchemas(StateSchema.describeGraph(remainder)),
                        new JobWatermarks(
                                POSITIONS,
                                new long[] {WATERMARK},
                                EventTimeState.INITIAL.recordRemovals(List.of(operator), new long[] {1000})))
                .findConflict(declared);
    }

    /** Replaces a producer with a delay of 500 ms, whose consumer is at watermark 1000, far below partition 0. */
    private static @Nullable String findConflictWithPosition(SourcePosition position, long delayMillis) {
        var watermarks =
                new JobWatermarks(List.of(POSITIONS.get(0), position), new long[] {1000}, EventTimeState.INITIAL);
        return new OperatorConnections(new StateCatalog(declareChain("old", 500)), watermarks)
                .findConflict(declareChain("new", delayMillis));
    }

    private static @Nullable String findConflict(List<StateSchema> stored, long watermark, List<StateSchema> declared) {
        return createConnections(stored, new long[] {watermark}).findConflict(declared);
    }

    private static OperatorConnections createConnections(
            List<StateSchema> stored, long[] keyGroupWatermarks, OperatorEntry... operators) {
        return new OperatorConnections(
                new StateCatalog(stored),
                new JobWatermarks(POSITIONS, keyGroupWatermarks, new EventTimeState(List.of(operators), WATERMARK)));
    }

    /** Declares one function per element of {@code delaysMillis}, followed by the window "second". */
    private static List<StateSchema> declareChain(String namePrefix, long... delaysMillis) {
        JobGraph version = new JobGraph();
        DataStream<Long> records = readInput(version);
        for (int index = 0; index < delaysMillis.length; index++) {
            records = partitionRecords(records).process(namePrefix + "-" + index, new Identity(delaysMillis[index]));
        }
        addWindow(records, "second", 0);
        return StateSchema.describeGraph(version);
    }

    private static List<StateSchema> removeTimings(List<StateSchema> schemas) {
        return schemas.stream()
                .map(schema -> new StateSchema(
                        schema.operator(),
                        schema.state(),
                        schema.kind(),
                        schema.keyFormat(),
                        schema.mapKeyFormat(),
                        schema.valueFormat()))
                .toList();
    }

    private static List<StateSchema> declareWindows(boolean isConnected, long latenessMillis) {
        JobGraph version = new JobGraph();
        DataStream<Long> records = readInput(version);
        DataStream<Long> results = addWindow(records, "first", latenessMillis);
        addWindow(isConnected ? records.union(results) : records, "second", 0);
        return StateSchema.describeGraph(version);
    }

    @SuppressWarnings("unchecked") // No test calls the source.
    private static DataStream<Long> readInput(JobGraph version) {
        Source<Long> source = (Source<Long>) Proxy.newProxyInstance(
                Source.class.getClassLoader(), new Class<?>[] {Source.class}, (proxy, method, arguments) -> {
                    throw new UnsupportedOperationException(method.getName());
                });
        return version.readFrom("input", source).withEventTime(time -> time, Duration.ZERO);
    }

    private static KeyedStream<Long, Long> partitionRecords(DataStream<Long> records) {
        return records.keyBy(time -> time, Serializers.LONG, Serializers.LONG);
    }

    private static DataStream<Long> addWindow(DataStream<Long> records, String name, long latenessMillis) {
        return partitionRecords(records)
                .window(Windows.createTumbling(Duration.ofSeconds(1)), time -> time)
                .withAllowedLateness(Duration.ofMillis(latenessMillis))
                .countRecords(name)
                .map(result -> result.window().getMaxTimeMillis());
    }
}
