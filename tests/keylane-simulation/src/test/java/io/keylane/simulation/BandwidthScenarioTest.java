package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.ValueState;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.testing.SimulatedNetwork;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job whose workers use two thirds of their uplinks must catch up after a stall, without sending anything twice. */
class BandwidthScenarioTest {
    private static final ValueState<String> VALUE = ValueState.declare("value", Serializers.STRING);
    private static final List<String> WORKER_NAMES = List.of("worker-0", "worker-1");
    private static final Duration STEP = Duration.ofMillis(20);
    private static final int RECORDS_PER_STEP = 10;
    private static final int STEPS_PER_SECOND = 50;

    private final CustomJobCluster cluster = new CustomJobCluster(new ValueWriter(), 2, StorageSettings.DEFAULT);
    private final SimulatedNetwork network = cluster.simulation.getNetwork();
    private final RandomGenerator random = cluster.simulation.createRandom();
    private long recordCount;

    @ParameterizedTest(name = "pausedNames={0}")
    @ValueSource(strings = {"storage-0,storage-1,storage-2", "worker-1"})
    void catchesUpAfterStallOnLimitedUplinks(String pausedNames) {
        WORKER_NAMES.forEach(
                name -> cluster.startWorker(name, WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24))));
        cluster.commitInput();
        runWithInput(2 * STEPS_PER_SECOND);
        long startBytes = network.getSentBytes("worker-0");
        runWithInput(2 * STEPS_PER_SECOND);
        long bytesPerSecond = (network.getSentBytes("worker-0") - startBytes) / 2;
        WORKER_NAMES.forEach(name -> network.setUplinkRate(name, bytesPerSecond * 3 / 2));
        int attempt = cluster.getJobRecord().attempt().number();

        // A longer pause of a worker would end the attempt.
        int stallSeconds = pausedNames.startsWith("worker") ? 1 : 3;
        startBytes = network.getSentBytes("worker-0");
        setPaused(pausedNames, true);
        runWithInput(stallSeconds * STEPS_PER_SECOND);
        setPaused(pausedNames, false);
        // The spare third of the bandwidth needs twice the time of the stall.
        int recoverySeconds = 2 * stallSeconds + 2;
        runWithInput(recoverySeconds * STEPS_PER_SECOND);

        assertThat(recordCount - cluster.countCommittedRecords())
                .as("uncommitted records")
                .isLessThan(RECORDS_PER_STEP * STEPS_PER_SECOND / 3);
        assertThat(network.getSentBytes("worker-0") - startBytes)
                .isLessThan(bytesPerSecond * (stallSeconds + recoverySeconds) * 105 / 100);
        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(attempt);
    }

    private void runWithInput(int stepCount) {
        byte[] bytes = new byte[750];
        for (int step = 0; step < stepCount; step++) {
            for (int index = 0; index < RECORDS_PER_STEP; index++) {
                random.nextBytes(bytes);
                cluster.input.appendRecord(
                        index % 2,
                        new CustomJobCluster.Event(
                                "key-" + recordCount++, 0, Base64.getEncoder().encodeToString(bytes)));
            }
            cluster.simulation.runFor(STEP);
        }
    }

    private void setPaused(String names, boolean isPaused) {
        List.of(names.split(","))
                .forEach(name -> cluster.simulation.findRunningNode(name).setPaused(isPaused));
    }

    private static final class ValueWriter implements KeyedFunction<String, CustomJobCluster.Event, String> {
        @Override
        public List<State<?>> getStates() {
            return List.of(VALUE);
        }

        @Override
        public Callback<String> processRecord(String key, CustomJobCluster.Event event, StateReader reader) {
            return context -> context.put(VALUE, event.text());
        }
    }
}
