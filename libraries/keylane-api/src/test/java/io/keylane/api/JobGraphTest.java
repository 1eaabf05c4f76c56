package io.keylane.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.StateReader;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.ListState;
import io.keylane.api.state.PageRequest;
import io.keylane.api.state.State;
import io.keylane.api.state.ValueState;
import io.keylane.api.window.Windows;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class JobGraphTest {
    private static final ValueState<Long> TIME = ValueState.declare("time", Serializers.LONG);

    private final JobGraph graph = new JobGraph();
    private final DataStream<String> input = graph.readFrom("input", new UnopenedSource());

    private record UnopenedSource() implements Source<String> {
        @Override
        public List<PartitionOffset> discoverPartitions() {
            throw new AssertionError("Building a graph must do no I/O");
        }

        @Override
        public SourceReader<String> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            throw new AssertionError("Building a graph must do no I/O");
        }
    }

    private record Identity(List<State<?>> getStates) implements KeyedFunction<String, String, String> {
        @Override
        public Callback<String> processRecord(String key, String record, StateReader reader) {
            return context -> context.emit(record);
        }
    }

    private static KeyedStream<String, String> keyByValue(DataStream<String> stream) {
        return stream.keyBy(value -> value, Serializers.STRING, Serializers.STRING);
    }

    @Test
    void connectsMainAndSideOutputsToTheirProducer() {
        SideOutput<String> tag = new SideOutput<>("side");
        DataStream<String> mapped = input.map(String::strip);
        mapped.filter(String::isEmpty);
        mapped.getSideOutput(tag).filter(String::isEmpty);
        List<GraphNode> consumers = graph.getNodes().subList(2, 4);
        assertThat(consumers)
                .extracting(node -> node.inputs().get(0).node().index())
                .containsExactly(1, 1);
        assertThat(consumers)
                .<Object>extracting(node -> node.inputs().get(0).sideOutput())
                .containsExactly(null, tag);
    }

    @Test
    void refusesDuplicateNames() {
        assertThatThrownBy(() -> keyByValue(input).process("input", new Identity(List.of())))
                .hasMessageContaining("name='input'");
        assertThatThrownBy(() -> keyByValue(input).process("keyed", new Identity(List.of(TIME, TIME))))
                .hasMessageContaining("'time' twice");
    }

    @Test
    void refusesEventTimeAfterKeyedOperator() {
        DataStream<String> output =
                keyByValue(input).process("keyed", new Identity(List.of())).map(String::strip);

        assertThatThrownBy(() -> output.withEventTime(String::length, Duration.ZERO))
                .hasMessageContaining("withEventTime after");
    }

    @Test
    void refusesInvalidDurations() {
        assertThatThrownBy(() -> input.withEventTime(String::length, Duration.ofMillis(-1)))
                .hasMessageContaining("maxOutOfOrderness");
        assertThatThrownBy(() -> TIME.withTtl(Duration.ZERO, time -> time)).hasMessageContaining("ttl");
    }

    @Test
    void refusesInvalidWindowsCallsAndPages() {
        assertThatThrownBy(() -> Windows.createTumbling(Duration.ofNanos(10))).hasMessageContaining("size=0 ms");
        assertThatThrownBy(() -> keyByValue(input)
                        .window(Windows.createSliding(Duration.ofDays(1), Duration.ofMillis(1)), String::length)
                        .reduce("sliding", String::concat))
                .hasMessageContaining("at most 10000 times slide=1 ms");
        assertThatThrownBy(() -> Windows.createSessions(Duration.ZERO)).hasMessageContaining("gap=0 ms");
        assertThatThrownBy(() -> keyByValue(input)
                        .window(Windows.createSessions(Duration.ofSeconds(1)), String::length)
                        .withAllowedLateness(Duration.ofMillis(-1)))
                .hasMessageContaining("lateness");
        assertThatThrownBy(() -> new AsyncCall<String, String>(
                        "model", CompletableFuture::completedFuture, Duration.ofSeconds(1), 0))
                .hasMessageContaining("maxConcurrency=0 of call 'model'");
        assertThatThrownBy(() -> new PageRequest<>(ListState.declare("list", Serializers.LONG), new byte[0], 0))
                .hasMessageContaining("maxElementCount=0");
    }

    @Test
    void refusesConnectedStreamsWithDifferentKeyFormats() {
        record First(long id) {}
        record Second(String id) {}
        @SuppressWarnings("unchecked") // Only an unchecked cast can give both streams one key type.
        Serializer<First> other = (Serializer<First>) (Serializer<?>) Serializers.forRecord(Second.class);

        assertThatThrownBy(
                        () -> input.keyBy(text -> new First(1), Serializers.forRecord(First.class), Serializers.STRING)
                                .connect(input.keyBy(text -> new First(1), other, Serializers.STRING)))
                .hasMessageContaining("one key format");
    }

    @Test
    void derivesEventTimeOfEachSourceOfUnionOnce() {
        DataStream<String> other = graph.readFrom("other", new UnopenedSource());
        input.union(other).withEventTime(String::length, Duration.ZERO);

        assertThat(graph.findEventTime(0)).isNotNull().isSameAs(graph.findEventTime(1));
        assertThatThrownBy(() -> other.withEventTime(String::length, Duration.ZERO))
                .hasMessageContaining("once per source");
    }

    @Test
    void saturatesExpiry() {
        ValueState<Long> state = TIME.withTtl(Duration.ofMillis(10), time -> time);
        assertThat(state.computeExpiry(5L)).isEqualTo(14);
        assertThat(state.computeExpiry(Long.MAX_VALUE - 5)).isEqualTo(State.NO_EXPIRY);
    }
}
