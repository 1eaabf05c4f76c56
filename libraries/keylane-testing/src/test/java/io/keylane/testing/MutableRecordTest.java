package io.keylane.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.ReducingState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.window.WindowResult;
import io.keylane.api.window.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Code that changes an object affects no other branch, window or state. */
class MutableRecordTest {
    record Tagged(List<String> tags) {
        Tagged addTag(String tag) {
            tags.add(tag);
            return this;
        }
    }

    private static final Serializer<Tagged> SERIALIZER = Serializers.forRecord(Tagged.class);

    private record TaggingJob(Function<DataStream<Tagged>, DataStream<Tagged>> definition) implements Job {
        @Override
        public String getName() {
            return "tagging";
        }

        @Override
        public void defineGraph(JobGraph graph, List<String> arguments) {
            definition
                    .apply(graph.readFrom("input", Placeholders.createSource(Tagged.class))
                            .withEventTime(record -> 0, Duration.ZERO))
                    .map(record -> String.join("", record.tags()))
                    .writeTo(Placeholders.createSink());
        }
    }

    private static List<String> runJob(Function<DataStream<Tagged>, DataStream<Tagged>> definition) {
        JobHarness harness = JobHarness.builder(new TaggingJob(definition)).start();
        harness.addRecords(
                "input", new Tagged(new ArrayList<>()).addTag("1"), new Tagged(new ArrayList<>()).addTag("2"));
        harness.endInput();
        return harness.getOutput(String.class);
    }

    private static KeyedStream<String, Tagged> assignKey(DataStream<Tagged> input) {
        return input.keyBy(record -> "key", Serializers.STRING, SERIALIZER);
    }

    @Test
    void isolatesBranches() {
        assertThat(runJob(input -> input.map(record -> record.addTag("a"))
                        .union(input.map(record -> record.addTag("b")))
                        .union(input)))
                .containsExactlyInAnyOrder("1", "1a", "1b", "2", "2a", "2b");
    }

    @Test
    void collectsOutputAsItWasWhenEmitted() {
        Job job = new GraphJob(graph -> graph.readFrom("input", Placeholders.createSource(Tagged.class))
                .<Tagged>flatMap((record, output) -> {
                    output.emit(record);
                    output.emit(record.addTag("b"));
                })
                .writeTo(Placeholders.createSink()));
        JobHarness harness = JobHarness.builder(job).start();
        harness.addRecords("input", new Tagged(new ArrayList<>()).addTag("a"));

        assertThat(harness.getOutput(Tagged.class)).map(Tagged::tags).containsExactly(List.of("a"), List.of("a", "b"));
    }

    @Test
    void isolatesOverlappingWindows() {
        assertThat(runJob(input -> assignKey(input)
                        .window(Windows.createSliding(Duration.ofMillis(20), Duration.ofMillis(10)), record -> 0)
                        .reduce(
                                "windows",
                                (stored, added) -> added.addTag(stored.tags().get(0)))
                        .map(WindowResult::value)))
                .containsExactly("21", "21");
    }

    @Test
    void isolatesStateFromLaterChanges() {
        ReducingState<Tagged> first = ReducingState.declare("first", (stored, added) -> stored, SERIALIZER);
        var function = new KeyedFunction<String, Tagged, Tagged>() {
            @Override
            public List<State<?>> getStates() {
                return List.of(first);
            }

            @Override
            public Callback<Tagged> processRecord(String key, Tagged record, StateReader reader) {
                StateFuture<Tagged> stored = reader.read(first);
                return context -> {
                    context.emit(stored.getOrDefault(record));
                    context.add(first, record);
                    record.addTag("late");
                };
            }
        };

        assertThat(runJob(
                        input -> assignKey(input).process("function", function).map(record -> record.addTag("a"))))
                .containsExactly("1a", "1a");
    }
}
