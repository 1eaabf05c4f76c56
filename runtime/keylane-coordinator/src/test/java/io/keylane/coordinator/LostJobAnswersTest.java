package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.ClusterRecord;
import io.keylane.coordinator.state.ClusterRecord.KnownJob;
import io.keylane.coordinator.state.Command;
import io.keylane.coordinator.state.ImportNames;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import io.keylane.testsupport.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader's answers while its log lacks a job that the cluster has had. */
final class LostJobAnswersTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 3);

    @BeforeEach
    void startJob() {
        cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 1);
        cluster.runForMillis(1000);
    }

    @Test
    void selectsNoJobBesideLostOne() {
        addLostJob("other");

        assertThatThrownBy(() -> cluster.getLeader().stopJob(null).cancel(false))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessage("job='' must be one of [job, other]");
        assertThatThrownBy(() -> cluster.getLeader().getStatus(null)).hasMessageContaining("[job, other]");
        assertThat(cluster.getLeader().getStatus("job").job()).isEqualTo("job");
        assertThat(cluster.getLeader().getDashboard(null, false)).isNotNull();
    }

    @Test
    void selectsJobBesideItsLostImport() {
        addLostJob(ImportNames.toImportName("job"));

        assertThat(cluster.getLeader().getStatus(null).job()).isEqualTo("job");
    }

    @Test
    void reportsNoRestorationOfJobWithoutBackup() {
        cluster.startCoordinatorsWithEmptyLog();
        cluster.startWorkers();
        cluster.runUntilState(JobState.FAILED, 0);

        assertThat(cluster.getLeader().describeCluster().mayHaveUnknownShards()).isTrue();
        assertThat(cluster.getLeader().describeCluster().isRestoringLog()).isFalse();
    }

    @Test
    void reportsRestorationBeforeFirstReports() {
        loseLogsAndReports();

        assertThat(cluster.getLeader().describeCluster().isRestoringLog()).isTrue();
    }

    @KnownIssue("logs-3: without a storage node's report, nothing distinguishes a lost log from that of a new cluster.")
    @Test
    void describesNewClusterBeforeFirstReports() {
        loseLogsAndReports();

        String reason = cluster.getLeader().getStatus(null).reason();

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(reason).isNotEqualTo("Waiting for a worker"));
    }

    @KnownIssue("logs-3: a lost job has no controller until a worker registers or a backup arrives.")
    @Test
    void deniesJobWithoutBackupAndWorker() {
        cluster.crashWorkers();
        cluster.startCoordinatorsWithEmptyLog();
        cluster.runForMillis(15_000);
        assertThat(cluster.log.getCommittedState().listLostJobs()).hasSize(1);

        var failure = assertThatThrownBy(() -> cluster.getLeader().stopJob(null).cancel(false));

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> failure.hasMessageNotContaining("No job has been created yet"));
    }

    private void loseLogsAndReports() {
        cluster.crashWorkers();
        cluster.simulation
                .getNetwork()
                .addInterceptor((sender, receiver, message) -> message instanceof StorageReport ? null : message);
        cluster.startCoordinatorsWithEmptyLog();
        cluster.runForMillis(3000);
    }

    private void addLostJob(String jobName) {
        ClusterRecord record = cluster.log
                .getCommittedState()
                .createClusterRecord()
                .withJobs(2, List.of(new KnownJob(1, "job", ""), new KnownJob(2, jobName, "")));
        cluster.log.commitEntry(new Command("", 0, new Change.MergeClusterRecord(record)).toBytes());
        cluster.runForMillis(1000);
        assertThat(cluster.log.getCommittedState().listLostJobs()).hasSize(1);
    }
}
