package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.DataStream;
import io.keylane.api.KeyedStream;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.window.Windows;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Versions of a job in which the window operator "report" does or does not consume the output of "expiry". */
class ConnectedOperatorsScenarioTest {
    private static final long DELAY_MILLIS = 60_000;

    private static final class Expiry implements KeyedFunction<String, Event, String> {
        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public long getOutputDelayMillis() {
            return DELAY_MILLIS;
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            return context -> context.setTimer(event.timeMillis() + DELAY_MILLIS);
        }

        @Override
        public Callback<String> processTimer(String key, Timer timer, StateReader reader) {
            return context -> context.emit(key + " " + (timer.timeMillis() - DELAY_MILLIS));
        }
    }

    private final CustomJobCluster cluster = new CustomJobCluster(new Expiry(), 1, StorageSettings.DEFAULT);

    @Test
    void refusesVersionThatConnectsOperatorToWindowsThatHaveClosed() {
        startVersion(false);
        sendHold();

        startVersion(true);

        assertThat(cluster.refusals).singleElement().asString().contains("operator='expiry'", "operator='report'");
        startVersion(false);
        sendEvent(new Event("other", 1_000_000, ""));
        assertThat(cluster.getOutputs()).containsOnlyOnce("hold 100", "counted hold");
    }

    @Test
    void refusesVersionThatAddsDelayingOperatorBeforeWindows() {
        cluster.operatorFactory = ConnectedOperatorsScenarioTest::addReport;
        startWorker();
        sendHold();

        startVersion(true);

        assertThat(cluster.refusals).singleElement().asString().contains("operator='expiry'", "operator='report'");
    }

    @Test
    void countsOutputOfStoredTimersInAddedOperator() {
        cluster.operatorFactory = events -> events.process("expiry", new Expiry());
        startWorker();
        sendHold();

        startVersion(true);
        sendEvent(new Event("other", 1_000_000, ""));

        assertThat(cluster.getOutputs()).containsOnlyOnce("counted hold");
    }

    @Test
    void restartsVersionWhoseOperatorsWereConnected() {
        startVersion(true);
        sendHold();

        startVersion(true);
        sendEvent(new Event("other", 1_000_000, ""));

        assertThat(cluster.getOutputs()).containsOnlyOnce("counted hold");
    }

    private void startVersion(boolean isConnected) {
        cluster.operatorFactory = events -> {
            DataStream<String> expired = events.process("expiry", new Expiry());
            var windowInput = isConnected
                    ? expired.map(text -> new Event(text.split(" ", -1)[0], Long.parseLong(text.split(" ", -1)[1]), ""))
                            .keyBy(Event::key, Serializers.STRING, Serializers.forRecord(Event.class))
                    : events;
            return expired.union(addReport(windowInput));
        };
        startWorker();
    }

    private static DataStream<String> addReport(KeyedStream<String, Event> events) {
        return events.window(Windows.createTumbling(Duration.ofSeconds(1)), Event::timeMillis)
                .countRecords("report")
                .map(result -> "counted " + result.key());
    }

    private void startWorker() {
        cluster.startWorker("worker-0", WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24)));
        cluster.simulation.runFor(Duration.ofSeconds(10));
    }

    private void sendHold() {
        sendEvent(new Event("hold", 100, ""));
        sendEvent(new Event("other", 10_000, ""));
    }

    private void sendEvent(Event event) {
        cluster.input.appendRecord(0, event);
        cluster.commitInput();
        cluster.simulation.runFor(Duration.ofSeconds(1));
    }
}
