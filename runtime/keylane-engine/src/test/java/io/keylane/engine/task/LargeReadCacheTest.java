package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.Callback;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.task.TaskScenario.Event;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import io.micrometer.core.instrument.Gauge;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeReadCacheTest {
    private static final MapState<Integer, byte[]> MAP =
            MapState.declare("map", Serializers.INTEGER, Serializers.BYTES);
    private static final int CACHE_BYTES = 1 << 20;

    private Gauge cacheBytes;
    private double cacheBytesInCallback = Double.NaN;

    @Test
    void evictsCacheWhileOneRecordCollectsLargeCollection() {
        TaskScenario scenario = new TaskScenario(
                events -> events.keyBy(Event::key, Serializers.STRING, Serializers.forRecord(Event.class))
                        .process("operator", new LambdaFunction<String>(List.of(MAP), this::processCommand)),
                new TaskLimits(CACHE_BYTES, 256 << 10, 1 << 24, 1 << 24, 1000, 0, 0),
                new TaskTiming(1_000_000, 1_000_000, 0, 0, 20_000_000, 3, 20));
        scenario.cluster.effectBudget = new EffectBudget(CACHE_BYTES, 1, 1L << 30);
        scenario.cluster.startAttempt(1);
        IntStream.range(0, 1000).forEach(index -> scenario.sendEvent("large", 0, Integer.toString(index)));
        scenario.commitInput();
        scenario.cluster.startAttempt(1);
        IntStream.range(0, 1000).forEach(index -> scenario.sendEvent("key " + index, 0, "0"));
        scenario.commitInput();
        cacheBytes = scenario.cluster
                .getHosts()
                .get(0)
                .registry
                .get("keylane.task.cache.bytes")
                .gauge();
        assertThat(cacheBytes.value()).isGreaterThan(CACHE_BYTES * 0.75);

        scenario.sendEvent("large", 0, "read");
        scenario.commitInput();

        assertThat(scenario.outputs).containsExactly("size 1000");
        assertThat(cacheBytesInCallback).isLessThan(CACHE_BYTES * 0.5);
    }

    /** Any text other than "read" is the map key of a new entry. */
    private Callback<String> processCommand(Event event, StateReader reader) {
        if (!event.text().equals("read")) {
            return context -> context.put(MAP, Integer.parseInt(event.text()), new byte[1000]);
        }
        var entries = reader.readAll(MAP);
        return context -> {
            cacheBytesInCallback = cacheBytes.value();
            context.emit("size " + entries.get().size());
        };
    }
}
