package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.Serializers;
import io.keylane.api.serialization.Unmodified;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HotValueTest {
    private static final int RECORD_COUNT = 1000;

    record Counter(@Unmodified long[] counts) {}

    record MutableCounter(long[] counts) {}

    private final Set<Counter> writtenValues = Collections.newSetFromMap(new IdentityHashMap<>());
    private int sharedCount;

    @Test
    void passesWrittenObjectToNextRecordOfHotKeyOnly() {
        ValueState<Counter> state = ValueState.declare("counter", Serializers.forRecord(Counter.class));
        var scenario = new TaskScenario(new LambdaFunction<>(List.of(state), (event, reader) -> {
            StateFuture<Counter> stored = reader.read(state);
            return context -> {
                Counter previous = stored.getOrDefault(new Counter(new long[1]));
                sharedCount += writtenValues.contains(previous) ? 1 : 0;
                var next = new Counter(new long[] {previous.counts()[0] + 1});
                writtenValues.add(next);
                context.put(state, next);
                context.emit(event.key() + next.counts()[0]);
            };
        }));

        for (int index = 0; index < RECORD_COUNT; index++) {
            scenario.sendEvent(index % 10 == 0 ? "cold" : "hot", 0, "");
        }
        scenario.commitInput();

        assertThat(scenario.outputs)
                .filteredOn(output -> output.startsWith("cold"))
                .isEqualTo(listCounts("cold", 100));
        assertThat(scenario.outputs)
                .filteredOn(output -> output.startsWith("hot"))
                .isEqualTo(listCounts("hot", 900));
        assertThat(sharedCount).isGreaterThan(RECORD_COUNT / 2);
    }

    @Test
    void decodesMutableValueForEachRecord() {
        ValueState<MutableCounter> state = ValueState.declare("counter", Serializers.forRecord(MutableCounter.class));
        var scenario = new TaskScenario(new LambdaFunction<>(List.of(state), (event, reader) -> {
            StateFuture<MutableCounter> stored = reader.read(state);
            return context -> {
                MutableCounter counter = stored.getOrDefault(new MutableCounter(new long[1]));
                context.emit(event.key() + ++counter.counts()[0]);
                context.put(state, counter);
                counter.counts()[0] = -1;
            };
        }));

        IntStream.range(0, RECORD_COUNT).forEach(index -> scenario.sendEvent("hot", 0, ""));
        scenario.commitInput();

        assertThat(scenario.outputs).isEqualTo(listCounts("hot", RECORD_COUNT));
    }

    private static List<String> listCounts(String key, int maxCount) {
        return IntStream.rangeClosed(1, maxCount).mapToObj(count -> key + count).toList();
    }
}
