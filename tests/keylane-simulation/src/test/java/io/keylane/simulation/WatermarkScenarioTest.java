package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.engine.client.ClientSettings;
import io.keylane.engine.edit.StateEditor;
import io.keylane.engine.edit.WatermarkLowering;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WatermarkScenarioTest {
    private static final ValueState<Long> LAST_TIME =
            ValueState.declare("last-time", Serializers.LONG).withTtl(Duration.ofSeconds(1), time -> time);
    private static final long WRONG_TIME_MILLIS = 1_000_000;

    private static final class LastTime implements KeyedFunction<String, Event, String> {
        @Override
        public List<State<?>> getStates() {
            return List.of(LAST_TIME);
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            StateFuture<Long> stored = reader.read(LAST_TIME);
            return context -> {
                context.put(LAST_TIME, event.timeMillis());
                context.emit("%s read %s at %d".formatted(event.text(), stored.get(), context.getWatermark()));
            };
        }
    }

    private final CustomJobCluster cluster = new CustomJobCluster(new LastTime(), 1, StorageSettings.DEFAULT);

    @Test
    void keepsNewStateAfterWatermarkIsLowered() {
        cluster.startWorker("worker-0", WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24)));
        sendEvent(new Event("other", WRONG_TIME_MILLIS, ""));
        sendEvent(new Event("key", 100, ""));
        sendEvent(new Event("key", 101, "before"));

        SimulatedNode tool = cluster.simulation.startNode("tool");
        var editor =
                new StateEditor(tool, CustomJobCluster.COORDINATORS, cluster.getName(), null, ClientSettings.DEFAULT);
        CompletableFuture<?> result = editor.startEdit()
                .thenCompose(grant -> new WatermarkLowering(editor, grant, 50).startLowering())
                .thenCompose(lowered -> editor.finishEdit(new long[0]));
        cluster.runUntil(result::isDone);
        assertThat(result).isCompleted();
        sendEvent(new Event("key", 102, ""));
        sendEvent(new Event("key", 102, "after"));

        assertThat(cluster.getOutputs())
                .contains("before read null at " + (WRONG_TIME_MILLIS - 1), "after read 102 at 101");
    }

    private void sendEvent(Event event) {
        cluster.input.appendRecord(0, event);
        cluster.commitInput();
        cluster.simulation.runFor(Duration.ofSeconds(1));
    }
}
