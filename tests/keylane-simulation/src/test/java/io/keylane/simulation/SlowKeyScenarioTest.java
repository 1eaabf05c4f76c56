package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.CallFuture;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.state.State;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowKeyScenarioTest {
    private static final Duration CALL_TIME = Duration.ofMillis(200);

    private final CustomJobCluster cluster = new CustomJobCluster(new CallingFunction(), 2, StorageSettings.DEFAULT);

    @ParameterizedTest(name = "workerCount={0} slowKey={1}")
    @CsvSource({"1,slow-a", "1,slow-b", "2,slow-a", "2,slow-b", "2,slow-c"})
    void keepsCompletingCheckpointsFromStartOfBacklogWithSlowCalls(int workerCount, String slowKey) {
        for (int index = 0; index < 40_000; index++) {
            cluster.input.appendRecord(
                    index % 2, new CustomJobCluster.Event(index / 2 % 20 == 0 ? slowKey : "key-" + index, 0, ""));
        }
        for (int index = 0; index < workerCount; index++) {
            cluster.startWorker("worker-" + index, WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24)));
        }
        cluster.runUntil(() -> cluster.input.countUnreadOffsets() < 40_000);

        long startNanos = cluster.simulation.getNanos();
        while (cluster.countCommittedRecords() < 3000) {
            long oldCount = cluster.countCommittedRecords();
            cluster.simulation.runUntil(() -> cluster.countCommittedRecords() > oldCount, Duration.ofSeconds(4));
        }

        assertThat(Duration.ofNanos(cluster.simulation.getNanos() - startNanos))
                .as("the time for 150 calls")
                .isLessThan(CALL_TIME.multipliedBy(175));
    }

    private final class CallingFunction implements KeyedFunction<String, CustomJobCluster.Event, String> {
        private final AsyncCall<String, String> call =
                new AsyncCall<>("service", this::startCall, Duration.ofSeconds(1), 100);

        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<String> processRecord(String key, CustomJobCluster.Event event, StateReader reader) {
            return context -> {
                if (key.startsWith("slow")) {
                    CallFuture<String> response = context.callAsync(call, key);
                    context.continueWith(next -> next.emit(response.get()));
                }
            };
        }

        private CompletableFuture<String> startCall(String request) {
            CompletableFuture<String> response = new CompletableFuture<>();
            cluster.simulation.schedule(CALL_TIME.toNanos(), () -> response.complete(request));
            return response;
        }
    }
}
