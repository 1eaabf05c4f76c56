package io.keylane.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.broadcast.BroadcastState;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.state.State;
import io.keylane.testing.TestJob.Event;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BroadcastStateTest {
    private final JobHarness harness = JobHarness.builder(
                    new GraphJob(graph -> GraphJob.keyEvents(GraphJob.readTimedEvents(graph, "events"))
                            .process(
                                    "limit",
                                    new LimitFunction(graph.broadcast(
                                            "limits", Placeholders.createBroadcastSource(String.class, Integer.class))))
                            .writeTo(Placeholders.createSink())))
            .start();

    /** Emits the key's limit for a record, and all limits in a timer 1,000 ms later. */
    private record LimitFunction(BroadcastState<String, Integer> limits)
            implements KeyedFunction<String, Event, String> {
        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            var limit = reader.read(limits, key, event.timeMillis());
            return context -> {
                context.emit(key + "=" + limit.get());
                context.setTimer(event.timeMillis() + 1000);
            };
        }

        @Override
        public Callback<String> processTimer(String key, Timer timer, StateReader reader) {
            var all = reader.readAll(limits, timer.timeMillis());
            return context -> context.emit(all.get().toString());
        }
    }

    @Test
    void readsVersionOfEachTimeAcrossCrashAndRescale() {
        harness.updateBroadcast("limits", 10, Map.of("c", 3, "a", 1, "b", 2));
        harness.updateBroadcast("limits", 20, "a", 5);
        harness.updateBroadcast("limits", 1015, "a", null);

        harness.addRecords("events", new Event("a", 20), new Event("a", 9));
        harness.crashAndRestore();
        harness.addRecords("events", new Event("a", 19));
        harness.rescaleWorkers(3);
        harness.endInput();

        assertThat(harness.getOutput(String.class))
                .containsExactly("a=5", "a=null", "a=1", "{a=5, b=2, c=3}", "{b=2, c=3}", "{b=2, c=3}");
    }

    @Test
    void refusesUpdateThatPrecedesRead() {
        harness.addRecords("events", new Event("a", 20));

        assertThatThrownBy(() -> harness.updateBroadcast("limits", 20, "a", 1))
                .hasMessageContaining("activationTimeMillis=20");
    }

    @Test
    void refusesUnknownState() {
        assertThatThrownBy(() -> harness.updateBroadcast("limit", 0, "a", 1)).hasMessageContaining("[limits]");
    }
}
