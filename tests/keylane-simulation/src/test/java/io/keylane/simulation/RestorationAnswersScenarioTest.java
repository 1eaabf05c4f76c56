package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.coordinator.leader.Leader;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import io.keylane.simulation.cluster.CheckedJob;
import io.keylane.simulation.cluster.Host;
import io.keylane.simulation.cluster.LookupReader;
import io.keylane.stateclient.lookup.KeyState;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All coordinators have lost their logs, and the leader has not restored the job yet. No answer may say that it does not exist. */
final class RestorationAnswersScenarioTest extends Scenario {
    private static final String JOB_NAME = "custom";

    private final LookupReader reader = new LookupReader(cluster);

    /** After 10 s without reports, the leader cannot tell the cluster from a new one. */
    @ParameterizedTest
    @ValueSource(ints = {3, 15})
    void servesLookupsWhileReportsAreDelayed(int delaySeconds) {
        startJob();
        cluster.getWorkers().forEach(Host::kill);
        cluster.getSimulation().runFor(Duration.ofSeconds(5));
        cluster.getCoordinators().forEach(Host::kill);
        cluster.getLog().loseEntries(cluster.getLog().getEntryCount());
        cluster.getJobs().forEach(CheckedJob::expectRestoration);
        var unused = holdMessages((receiverName, message) -> message instanceof StorageReport);
        cluster.getCoordinators().forEach(Host::start);
        cluster.getSimulation().runFor(Duration.ofSeconds(delaySeconds));

        assertThat(reader.runLookup().join())
                .map(KeyState::getCheckpoint)
                .containsOnly(cluster.getChecker().getCompleted());
    }

    @Test
    void refusesRequestsWhileWaitingForLastHolder() {
        CustomJobCluster lost = createClusterWithLostLogs();
        lost.simulation.findRunningNode("storage-2").crash();
        lost.simulation.runFor(Duration.ofSeconds(5));
        Leader leader = lost.getLeader();

        assertRetryableFailure(() -> leader.getStatus(null));
        assertRetryableFailure(() -> leader.getStatus(JOB_NAME));
        assertRetryableFailure(() -> leader.listCheckpoints(null, null, 1));
        assertRetryableFailure(() -> leader.pinCheckpoint(JOB_NAME).cancel(false));
        assertRetryableFailure(() -> leader.deleteJob(null, true).cancel(false));

        lost.simulation.runFor(Duration.ofSeconds(30));
        assertThat(leader.getStatus(null).job()).isEqualTo(JOB_NAME);
    }

    @Test
    void refusesRequestsBeforeFirstReports() {
        CustomJobCluster lost = createClusterWithLostLogs();
        lost.simulation
                .getNetwork()
                .addInterceptor((sender, receiver, message) -> message instanceof StorageReport ? null : message);
        lost.simulation.runFor(Duration.ofSeconds(3));
        Leader leader = lost.getLeader();

        assertRetryableFailure(() -> leader.listSavepoints(JOB_NAME));
        assertRetryableFailure(() -> leader.stopJob(null).cancel(false));
        assertRetryableFailure(() -> leader.listCheckpoints(null, null, 1));
    }

    private static CustomJobCluster createClusterWithLostLogs() {
        var lost = new CustomJobCluster(new RunningCount(), 1, StorageSettings.DEFAULT);
        lost.startWorker("worker-0", WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24)));
        lost.commitInput();
        lost.simulation.runFor(Duration.ofSeconds(5));
        lost.simulation.findRunningNode("worker-0").crash();
        lost.loseCoordinatorEntries(Integer.MAX_VALUE);
        lost.startCoordinators();
        return lost;
    }

    private static void assertRetryableFailure(ThrowingCallable request) {
        assertThatThrownBy(request)
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("storage nodes' backups");
    }
}
