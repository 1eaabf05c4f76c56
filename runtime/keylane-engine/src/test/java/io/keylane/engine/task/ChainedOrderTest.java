package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.DataStream;
import io.keylane.api.JobGraph;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.engine.model.EncodingSink;
import io.keylane.engine.model.InputLog;
import io.keylane.engine.model.Seeds;
import io.keylane.engine.task.TaskScenario.Event;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import io.keylane.protocol.testing.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs three chained operators. Each passes on its input with its own name, and the last one has a single key. */
class ChainedOrderTest {
    private static final ValueState<Long> COUNT = ValueState.declare("count", Serializers.LONG);
    private static final Serializer<Event> EVENTS = Serializers.forRecord(Event.class);
    private static final int KEY_GROUP_COUNT = 4;
    private static final int RECORD_COUNT = 60;

    @Test
    void emitsInDepthFirstOrderThroughFanOutAndUnion() {
        Seeds.runSeeds(40, seed -> {
            List<String> outputs = runJob(seed, 1, input -> {
                DataStream<Event> cards = splitEvents(
                        splitEvents(input, "x", "y")
                                .keyBy(ChainedOrderTest::hashText, Serializers.STRING, EVENTS)
                                .process("card", createForwarder()),
                        "a",
                        "b");
                DataStream<Event> merchants = cards.keyBy(ChainedOrderTest::hashText, Serializers.STRING, EVENTS)
                        .process("merchant", createForwarder());
                return merchants.union(splitEvents(input, "direct"));
            });

            assertThat(outputs)
                    .isEqualTo(IntStream.range(0, RECORD_COUNT)
                            .boxed()
                            .flatMap(index -> Stream.of(" x a", " x b", " y a", " y b", " direct")
                                    .map(path -> index + path))
                            .toList());
        });
    }

    @Test
    void keepsOrderOfEachKeysOutputAcrossPartitionsAndTimers() {
        Seeds.runSeeds(100, seed -> {
            List<String> outputs = runJob(seed, 3, input -> input.keyBy(Event::key, Serializers.STRING, EVENTS)
                    .process("counter", new Counter()));

            Map<String, List<String>> outputsByKey =
                    outputs.stream().collect(Collectors.groupingBy(text -> text.substring(0, 1)));
            assertThat(outputs).hasSize(2 * RECORD_COUNT);
            outputsByKey.forEach((key, texts) -> assertThat(texts)
                    .isEqualTo(IntStream.rangeClosed(1, texts.size())
                            .mapToObj(count -> key + count)
                            .toList()));
        });
    }

    @Test
    void keepsOrderOfOnlyReaderAcrossPartitions() {
        Seeds.runSeeds(10, seed -> {
            SimulatedCluster simulation = new SimulatedCluster(seed);
            RandomGenerator random = simulation.createRandom();
            InputLog<Event> input = new InputLog<>(3);
            List<String> readTexts = new ArrayList<>();
            UnaryOperator<DataStream<Event>> operators = events -> events.filter(event -> readTexts.add(event.text()))
                    .keyBy(Event::key, Serializers.STRING, EVENTS)
                    .process("card", createForwarder());
            TaskCluster cluster = new TaskCluster(
                    simulation,
                    () -> buildGraph(input, operators),
                    KEY_GROUP_COUNT,
                    RandomLimits.createLimits(random),
                    TaskTiming.createRandom(random));
            List<String> outputs = collectOutputs(cluster);
            cluster.mergePartitions("input");
            cluster.startAttempt(2);
            for (int index = 0; index < RECORD_COUNT; index++) {
                input.appendRecord(random.nextInt(3), new Event("key-" + index % 5, index, Integer.toString(index)));
                simulation.runFor(Duration.ofMillis(1));
            }
            simulation.runUntil(() -> outputs.size() == RECORD_COUNT, Duration.ofHours(1));

            assertThat(outputs).isEqualTo(readTexts);
        });
    }

    /** Numbers the records and timers of each key. Each record sets one timer, which may be due at once. */
    private static final class Counter implements KeyedFunction<String, Event, Event> {
        @Override
        public List<State<?>> getStates() {
            return List.of(COUNT);
        }

        @Override
        public Callback<Event> processRecord(String key, Event event, StateReader reader) {
            Callback<Event> count = processTimer(key, new Timer(0, ""), reader);
            return context -> {
                count.run(context);
                context.setTimer(event.timeMillis() - 10 * (event.timeMillis() % 3), event.text());
            };
        }

        @Override
        public Callback<Event> processTimer(String key, Timer timer, StateReader reader) {
            StateFuture<Long> stored = reader.read(COUNT);
            return context -> {
                long count = stored.getOrDefault(0L) + 1;
                context.put(COUNT, count);
                context.emit(new Event(key, 0, key + count));
            };
        }
    }

    /** Returns the texts that reach the last operator, while the job restarts at random. */
    private static List<String> runJob(long seed, int partitionCount, UnaryOperator<DataStream<Event>> operators) {
        SimulatedCluster simulation = new SimulatedCluster(seed);
        RandomGenerator random = simulation.createRandom();
        InputLog<Event> input = new InputLog<>(partitionCount);
        TaskCluster cluster = new TaskCluster(
                simulation,
                () -> buildGraph(input, operators),
                KEY_GROUP_COUNT,
                RandomLimits.createLimits(random),
                TaskTiming.createRandom(random));
        List<String> outputs = collectOutputs(cluster);
        for (int index = 0; index < RECORD_COUNT; index++) {
            if (index == 0 || random.nextInt(20) == 0) {
                cluster.startAttempt(1 + random.nextInt(KEY_GROUP_COUNT));
            }
            input.appendRecord(
                    random.nextInt(partitionCount),
                    new Event(
                            "abc".substring(index % 3, index % 3 + 1),
                            index + random.nextInt(3),
                            Integer.toString(index)));
            simulation.runFor(Duration.ofMillis(random.nextInt(30)));
        }
        IntStream.range(0, partitionCount).forEach(input::endPartition);
        simulation.runUntil(
                () -> IntStream.range(0, KEY_GROUP_COUNT)
                        .allMatch(shard -> cluster.getWatermark(shard) == Timer.END_OF_INPUT_MILLIS),
                Duration.ofHours(1));
        return outputs;
    }

    private static List<String> collectOutputs(TaskCluster cluster) {
        List<String> outputs = new ArrayList<>();
        cluster.setCheckpointListener(checkpoint -> checkpoint
                .outboxes()
                .forEach(outbox -> outputs.addAll(EncodingSink.decodeOutbox(outbox, ByteReader::readString))));
        return outputs;
    }

    private static JobGraph buildGraph(InputLog<Event> input, UnaryOperator<DataStream<Event>> operators) {
        JobGraph graph = new JobGraph();
        operators
                .apply(graph.readFrom("input", input).withEventTime(Event::timeMillis, Duration.ZERO))
                .keyBy(event -> "", Serializers.STRING, EVENTS)
                .process(
                        "collector",
                        new LambdaFunction<>(List.of(), (event, reader) -> context -> context.emit(event.text())))
                .writeTo(new EncodingSink<String>(
                        EncodingSink.NO_DESTINATION, (text, writer) -> writer.writeString(text)));
        return graph;
    }

    /** Its read makes keys finish out of order. */
    private static KeyedFunction<String, Event, Event> createForwarder() {
        return new KeyedFunction<>() {
            @Override
            public List<State<?>> getStates() {
                return List.of(COUNT);
            }

            @Override
            public Callback<Event> processRecord(String key, Event event, StateReader reader) {
                reader.read(COUNT);
                return context -> context.emit(event);
            }
        };
    }

    private static DataStream<Event> splitEvents(DataStream<Event> events, String... suffixes) {
        return events.flatMap((event, output) -> Arrays.stream(suffixes)
                .forEach(suffix ->
                        output.emit(new Event(event.key(), event.timeMillis(), event.text() + " " + suffix))));
    }

    private static String hashText(Event event) {
        return Integer.toString(event.text().hashCode() % 50);
    }
}
