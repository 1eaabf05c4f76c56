package io.keylane.engine.task;

import io.keylane.api.DataStream;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.Sink;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.engine.model.EncodingSink;
import io.keylane.engine.model.InputLog;
import io.keylane.engine.model.StoredEntry;
import io.keylane.protocol.Failure;
import io.keylane.protocol.testing.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Runs a test-specific job on a {@link TaskCluster}, with one input partition, and collects its committed output. */
final class TaskScenario {
    static final TaskLimits DEFAULT_LIMITS = TaskLimits.createDefault(1 << 24);

    private static final int KEY_GROUP_COUNT = 4;
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final Sink<String> SINK =
            new EncodingSink<>(EncodingSink.NO_DESTINATION, (text, writer) -> writer.writeString(text));

    /** An input record. It moves the watermark to {@code timeMillis} - 1. */
    public record Event(String key, long timeMillis, String text) {}

    /** A keyed function made of lambdas. */
    record LambdaFunction<K>(
            List<State<?>> states,
            BiFunction<Event, StateReader, Callback<String>> onRecord,
            BiFunction<Timer, StateReader, Callback<String>> onTimer)
            implements KeyedFunction<K, Event, String> {
        LambdaFunction(List<State<?>> states, BiFunction<Event, StateReader, Callback<String>> onRecord) {
            this(states, onRecord, (timer, reader) -> context -> context.emit("timer " + timer.timeMillis()));
        }

        @Override
        public List<State<?>> getStates() {
            return states;
        }

        @Override
        public Callback<String> processRecord(K key, Event event, StateReader reader) {
            return onRecord.apply(event, reader);
        }

        @Override
        public Callback<String> processTimer(K key, Timer timer, StateReader reader) {
            return onTimer.apply(timer, reader);
        }
    }

    final InputLog<Event> input = new InputLog<>(1);
    final List<String> outputs = new ArrayList<>();
    final TaskCluster cluster;

    /** Starts one task. */
    TaskScenario(Function<DataStream<Event>, DataStream<String>> operators, TaskLimits limits, TaskTiming timing) {
        cluster =
                new TaskCluster(new SimulatedCluster(1), () -> buildGraph(operators), KEY_GROUP_COUNT, limits, timing);
        cluster.setCheckpointListener(checkpoint -> checkpoint
                .outboxes()
                .forEach(outbox -> outputs.addAll(EncodingSink.decodeOutbox(outbox, ByteReader::readString))));
        cluster.startAttempt(1);
    }

    TaskScenario(LambdaFunction<String> function, TaskLimits limits, TaskTiming timing) {
        this(events -> processByKey(events, function), limits, timing);
    }

    TaskScenario(LambdaFunction<String> function) {
        this(function, DEFAULT_LIMITS, TaskTiming.DEFAULT);
    }

    static DataStream<String> processByKey(DataStream<Event> events, LambdaFunction<String> function) {
        return events.keyBy(Event::key, Serializers.STRING, Serializers.forRecord(Event.class))
                .process("operator", function);
    }

    void sendEvent(String key, long timeMillis, String text) {
        input.appendRecord(0, new Event(key, timeMillis, text));
    }

    void runUntil(BooleanSupplier condition) {
        cluster.simulation.runUntil(condition, TIMEOUT);
    }

    /** Runs until a checkpoint covers all input and its watermark. */
    void commitInput() {
        runUntil(() -> cluster.getPositions().get(0).offset() == input.getEndOffset(0)
                && IntStream.range(0, KEY_GROUP_COUNT)
                        .allMatch(shard -> cluster.getExpiryWatermark(shard)
                                == cluster.getPositions().get(0).watermark()));
    }

    /** Runs until a task fails, and for long enough afterwards to complete any checkpoint that could complete. */
    Failure runUntilFailure() {
        List<Failure> failures = new ArrayList<>();
        cluster.setFailureListener(failures::add);
        runUntil(() -> !failures.isEmpty());
        cluster.simulation.runFor(Duration.ofSeconds(1));
        return failures.get(0);
    }

    List<StoredEntry> readStoredEntries() {
        return IntStream.range(0, KEY_GROUP_COUNT)
                .mapToObj(cluster.storage::readLatestEntries)
                .flatMap(entries -> StoredEntry.decodeEntries(entries, cluster.catalog).stream())
                .toList();
    }

    private JobGraph buildGraph(Function<DataStream<Event>, DataStream<String>> operators) {
        JobGraph graph = new JobGraph();
        operators
                .apply(graph.readFrom("input", input).withEventTime(Event::timeMillis, Duration.ZERO))
                .writeTo(SINK);
        return graph;
    }
}
