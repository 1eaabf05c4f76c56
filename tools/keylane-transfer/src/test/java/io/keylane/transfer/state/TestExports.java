package io.keylane.transfer.state;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.keylane.api.DataStream;
import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.connector.Source;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.window.Windows;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.JobWatermarks;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.transfer.load.ExportFiles;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Builds jobs that never run, their checkpoints and their exports. */
public final class TestExports {
    record DeclaringFunction(long delayMillis, List<State<?>> states) implements KeyedFunction<Long, Long, Long> {
        @Override
        public List<State<?>> getStates() {
            return states;
        }

        @Override
        public long getOutputDelayMillis() {
            return delayMillis;
        }

        @Override
        public Callback<Long> processRecord(Long key, Long record, StateReader reader) {
            return context -> {};
        }
    }

    private TestExports() {}

    @SuppressWarnings("unchecked") // No test calls the source.
    public static Source<Long> createSource() {
        return (Source<Long>) Proxy.newProxyInstance(
                Source.class.getClassLoader(), new Class<?>[] {Source.class}, (proxy, method, arguments) -> null);
    }

    static DataStream<Long> addSource(JobGraph graph, String name) {
        return graph.readFrom(name, createSource()).withEventTime(time -> time, Duration.ZERO);
    }

    static DataStream<Long> addWindow(DataStream<Long> records, String name, long latenessMillis) {
        var windows = partitionRecords(records).window(Windows.createTumbling(Duration.ofSeconds(1)), time -> time);
        return windows.withAllowedLateness(Duration.ofMillis(latenessMillis))
                .countRecords(name)
                .map(result -> result.value());
    }

    public static DataStream<Long> addFunction(
            DataStream<Long> records, String name, long delayMillis, State<?>... states) {
        return partitionRecords(records).process(name, new DeclaringFunction(delayMillis, List.of(states)));
    }

    /** Returns a job with the source "input" and the operator "op". */
    static JobGraph createJob(State<?>... states) {
        JobGraph graph = new JobGraph();
        addFunction(addSource(graph, "input"), "op", 0, states);
        return graph;
    }

    /** Returns a job with the source "input", the function "first" and the window "second". */
    static JobGraph createChain(boolean isConnected, long delayMillis) {
        JobGraph graph = new JobGraph();
        DataStream<Long> input = addSource(graph, "input");
        DataStream<Long> output = addFunction(input, "first", delayMillis);
        addWindow(isConnected ? output : input, "second", 0);
        return graph;
    }

    public static StateCatalog createCatalog(JobGraph graph) {
        return new StateCatalog(StateSchema.describeGraph(graph));
    }

    public static PinnedCheckpoint createCheckpoint(StateCatalog catalog, JobWatermarks watermarks) {
        var placement = new Placement(1, List.of(), new int[0], List.of());
        return new PinnedCheckpoint(
                1,
                "instance",
                1,
                new CheckpointId(1, 7),
                watermarks.positions(),
                catalog,
                placement,
                watermarks.keyGroupWatermarks(),
                watermarks.eventTime(),
                Map.of(),
                List.of(),
                null);
    }

    static ObjectNode exportHeader(StateCatalog catalog, JobWatermarks watermarks) {
        return ValueJson.MAPPER.valueToTree(ExportHeader.describeCheckpoint(
                createCheckpoint(catalog, watermarks), watermarks.eventTime(), List.of(), 0L, null, List.of()));
    }

    /** {@code text} may have single quotes. */
    static ExportFiles openExport(Path directory, Object text, JobGraph graph, ImportOptions options)
            throws IOException {
        Path file = Files.writeString(
                directory.resolve("state.jsonl"), text.toString().replace('\'', '"'));
        return new ExportFiles(List.of(file), graph, options);
    }

    static JobWatermarks importWatermarks(Path directory, Object header, JobGraph graph, ImportOptions options)
            throws IOException {
        try (ExportFiles export = openExport(directory, header, graph, options)) {
            return new JobWatermarks(
                    export.getPositions(), export.getWatermarks(export.getKeyGroupCount()), export.getEventTime());
        }
    }

    public static KeyedStream<Long, Long> partitionRecords(DataStream<Long> records) {
        return records.keyBy(time -> time, Serializers.LONG, Serializers.LONG);
    }
}
