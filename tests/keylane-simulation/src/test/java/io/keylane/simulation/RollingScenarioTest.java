package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.state.State;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each complete value of a rolling state with a model of all input, through wrong and lowered watermarks. */
class RollingScenarioTest {
    private static final long WRONG_TIME_MILLIS = 1_000_000_000;
    private static final long SHORT_MILLIS = 1000;
    private static final long LONG_MILLIS = 3000;

    private static final class StatelessFunction implements KeyedFunction<String, Event, String> {
        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            return context -> {};
        }
    }

    private final CustomJobCluster cluster = new CustomJobCluster(new StatelessFunction(), 1, StorageSettings.DEFAULT);
    private final List<Event> events = new ArrayList<>();
    private long windowMillis = SHORT_MILLIS;

    @Test
    void marksKeyWhoseHeadWasReplacedAtWrongWatermark() {
        startWorker();
        sendEvents(List.of(1L, 2L, 3L));
        sendEvents(List.of(WRONG_TIME_MILLIS, WRONG_TIME_MILLIS + 1));

        cluster.lowerWatermark(0);
        sendEvents(List.of(4L, 3 + SHORT_MILLIS));

        assertThat(verifyOutputs()).endsWith("incomplete", "2 of 2");
    }

    @Test
    void marksAddedStateAfterLoweredWatermark() {
        cluster.startWorker("worker-0", createSettings());
        sendEvents(List.of(5000L, 5001L, WRONG_TIME_MILLIS));
        cluster.lowerWatermark(0);

        startWorker();
        sendEvents(List.of(5002L, 5001 + SHORT_MILLIS));

        assertThat(verifyOutputs()).containsExactly("incomplete", "2 of 2");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void equalsModelWheneverCompleteThroughLoweredWatermarksAndUpgrades(long seed) {
        Random random = new Random(seed);
        startWorker();
        long timeMillis = 0;
        for (int step = 0; step < 16; step++) {
            timeMillis += random.nextInt(700);
            sendEvents(random.longs(20, timeMillis - 200, timeMillis).boxed().toList());
            switch (random.nextInt(3)) {
                case 0 -> sendEvents(List.of(random.nextBoolean() ? WRONG_TIME_MILLIS : timeMillis + LONG_MILLIS));
                case 1 -> cluster.lowerWatermark(timeMillis - random.nextLong(LONG_MILLIS));
                default -> {
                    windowMillis = SHORT_MILLIS + LONG_MILLIS - windowMillis;
                    startWorker();
                }
            }
        }
        cluster.lowerWatermark(timeMillis);
        sendEvents(List.of(timeMillis + 3 * LONG_MILLIS));

        assertThat(verifyOutputs()).last().isEqualTo("1 of 1");
    }

    private void startWorker() {
        Duration window = Duration.ofMillis(windowMillis);
        RollingState<Event> state = RollingState.builder("features", Event::timeMillis)
                .setWindows(window)
                .setAllowedLateness(Duration.ofMillis(200))
                .addCount("count")
                .build();
        cluster.operatorFactory = keyed -> keyed.aggregateRolling(
                "operator",
                state,
                (event, values) ->
                        values.isComplete() ? values.getCount("count", window) + " of " + event.text() : "incomplete");
        cluster.startWorker("worker-0", createSettings());
    }

    /** The text of each event is the model's count. */
    private void sendEvents(List<Long> times) {
        for (long timeMillis : times) {
            long earlierCount = events.stream()
                    .filter(other -> other.timeMillis() <= timeMillis && other.timeMillis() > timeMillis - windowMillis)
                    .count();
            var event = new Event("card", timeMillis, Long.toString(earlierCount + 1));
            events.add(event);
            cluster.input.appendRecord(0, event);
        }
        cluster.commitInput();
        cluster.simulation.runFor(Duration.ofSeconds(1));
    }

    private List<String> verifyOutputs() {
        assertThat(cluster.getOutputs()).allMatch(output -> output.matches("incomplete|(\\d+) of \\1"));
        return cluster.getOutputs();
    }

    private static WorkerSettings createSettings() {
        return WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24));
    }
}
