package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.JobState;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.testing.SimulatedNetwork.Interceptor;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker process returns that the leader which has stopped the job has not known. */
final class FormerWorkerScenarioTest {
    private static final WorkerSettings WORKER = WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24));

    private final CustomJobCluster cluster = new CustomJobCluster(new RunningCount(), 1, StorageSettings.DEFAULT);

    @Test
    void resumesStoppedJobOnlyForNewProcess() {
        cluster.startWorker("worker-0", WORKER);
        assertStateAfterDelay(JobState.RUNNING);
        Interceptor isolation = (sender, receiver, message) ->
                sender.equals("worker-0") || receiver.equals("worker-0") ? null : message;
        cluster.simulation.getNetwork().addInterceptor(isolation);
        cluster.startWorker("worker-1", WORKER);
        assertStateAfterDelay(JobState.RUNNING);
        cluster.changeLeader();
        assertStateAfterDelay(JobState.RUNNING);
        cluster.runUntil(cluster.getLeader().stopJob(null)::isDone);

        cluster.simulation.getNetwork().removeInterceptor(isolation);
        assertStateAfterDelay(JobState.STOPPED);

        cluster.startWorker("worker-0", WORKER);
        assertStateAfterDelay(JobState.RUNNING);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void staysStoppedWhenUnassignedProcessReturns(boolean changesLeaderBeforeStop, boolean changesLeaderAfterStop) {
        cluster.startWorker("worker-0", WORKER);
        assertStateAfterDelay(JobState.RUNNING);
        Interceptor isolation = (sender, receiver, message) ->
                sender.equals("worker-1") || receiver.equals("worker-1") ? null : message;
        cluster.simulation.getNetwork().addInterceptor(isolation);
        cluster.startWorker("worker-1", WORKER);
        if (changesLeaderBeforeStop) {
            cluster.changeLeader();
        }
        assertStateAfterDelay(JobState.RUNNING);
        cluster.runUntil(cluster.getLeader().stopJob(null)::isDone);
        if (changesLeaderAfterStop) {
            cluster.changeLeader();
        }
        assertStateAfterDelay(JobState.STOPPED);

        cluster.simulation.getNetwork().removeInterceptor(isolation);
        assertStateAfterDelay(JobState.STOPPED);

        cluster.startWorker("worker-1", WORKER);
        assertStateAfterDelay(JobState.RUNNING);
    }

    @Test
    void resumesForProcessThatStartsAtOnceAndReachesOnlyNextLeader() {
        cluster.startWorker("worker-0", WORKER);
        assertStateAfterDelay(JobState.RUNNING);
        cluster.runUntil(cluster.getLeader().stopJob(null)::isDone);
        Interceptor isolation = (sender, receiver, message) -> sender.equals("worker-1") ? null : message;
        cluster.simulation.getNetwork().addInterceptor(isolation);
        cluster.startWorker("worker-1", WORKER);
        assertStateAfterDelay(JobState.STOPPED);
        cluster.changeLeader();
        assertStateAfterDelay(JobState.STOPPED);

        cluster.simulation.getNetwork().removeInterceptor(isolation);

        assertStateAfterDelay(JobState.RUNNING);
    }

    private void assertStateAfterDelay(JobState expectedState) {
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.getLeader().getStatus(null).jobState()).isEqualTo(expectedState);
    }
}
