package io.keylane.coordinator.leader;

import io.keylane.coordinator.monitoring.AlignmentDiagnosis;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.Change.CreateJob;
import io.keylane.coordinator.state.Change.HaltJob;
import io.keylane.coordinator.state.Change.StartAttempt;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.Failure;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the committed changes of a job's lifecycle. */
final class CommitLogger {
    private static final Logger LOG = LoggerFactory.getLogger(CommitLogger.class);

    private CommitLogger() {}

    /** {@code job} is the result of {@code change}. */
    static void logCommit(JobRecord job, Change change) {
        if (change instanceof CreateJob) {
            LOG.info(
                    "Created job='{}' with keyGroupCount={}",
                    job.name(),
                    job.placement().getShardCount());
        } else if (change instanceof StartAttempt) {
            List<String> workerNames = job.attempt().workers().stream()
                    .map(worker -> worker.endpoint().name())
                    .toList();
            LOG.info(
                    "Starting attempt={} of job='{}' from checkpoint={} on {}",
                    job.attempt().number(),
                    job.name(),
                    job.getCompleted(),
                    workerNames);
            if (!job.attempt().alignments().isEmpty()) {
                LOG.info("In job='{}', {}", job.name(), AlignmentDiagnosis.describeAlignments(job));
            }
        } else if (change instanceof Change.StartSeal) {
            LOG.info(
                    "Sealing attempt={} of job='{}' at recorded checkpoint={}",
                    job.attempt().number(),
                    job.name(),
                    job.getCompleted());
        } else if (change instanceof Change.FinishSeal) {
            LOG.info(
                    "Sealed attempt={} of job='{}' at checkpoint={}",
                    job.attempt().number(),
                    job.name(),
                    job.getCompleted());
        } else if (change instanceof Change.RestoreJob) {
            LOG.warn(
                    "The log had lost commits of job='{}'; restored it at checkpoint={} from a storage node's backup",
                    job.name(),
                    job.getCompleted());
        } else if (change instanceof Change.SkipRecord skip) {
            LOG.warn(
                    "A command makes job='{}' skip {}",
                    job.name(),
                    skip.record().describeLocation());
        } else if (change instanceof HaltJob) {
            Failure failure = job.lifecycle().failure();
            LOG.warn(
                    "Job '{}' is {}{}",
                    job.name(),
                    job.storedLifecycle().phase(),
                    failure == null ? "" : ": " + failure.message());
        }
    }
}
