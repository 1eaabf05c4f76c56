package io.keylane.coordinator.leader.backup;

import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.protocol.Failure;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import io.keylane.protocol.message.ControlMessage.WorkerReport;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds nodes that have acted on commands that the leader's log lacks, for one job. */
public final class LogLossDetector {
    private final StorageRegistry storage;

    /** Reports up to this attempt are of deleted or replaced jobs of the same name. */
    private final int retiredAttempt;
    /** The latest report of a worker that was ahead of the log, to be compared again at each revision. */
    private @Nullable WorkerReport reportAhead;

    public LogLossDetector(StorageRegistry storage, int retiredAttempt) {
        this.retiredAttempt = retiredAttempt;
        this.storage = storage;
    }

    /** Returns whether {@code report} is ahead of the log, and so must not be used. */
    public boolean checkReport(WorkerReport report, @Nullable JobRecord job) {
        if (report.attempt() <= retiredAttempt || !isAhead(report, job)) {
            return false;
        }
        reportAhead = report;
        return true;
    }

    /** Returns the failure that describes a node that is ahead of {@code job}, or null. */
    public @Nullable Failure findLogLoss(JobRecord job) {
        String evidence = reportAhead != null && isAhead(reportAhead, job)
                ? "a worker has attempt=%d, publishedEpoch=%d"
                        .formatted(reportAhead.attempt(), reportAhead.publishedEpoch())
                : storage.findNodeAhead(job);
        if (evidence == null) {
            return null;
        }
        return Lifecycle.LogLost.createFailure("%s, but the log ends at attempt=%d, checkpoint=%s, placementVersion=%d"
                .formatted(
                        evidence,
                        job.attempt().number(),
                        job.getCompleted(),
                        job.placement().version()));
    }

    private static boolean isAhead(WorkerReport report, @Nullable JobRecord job) {
        return job == null
                ? report.attempt() > 0
                : report.attempt() > job.attempt().number()
                        || (report.attempt() > 0 && report.publishedEpoch() > findPublishableEpoch(report, job));
    }

    private static long findPublishableEpoch(WorkerReport report, JobRecord job) {
        if (!job.hasAttemptCompletedCheckpoint()
                || report.attempt() != job.attempt().number()) {
            return job.recoveryPoint().getAttemptParent().epoch();
        }
        if (job.mayHaveUnrecordedCommits()) {
            return Long.MAX_VALUE;
        }
        List<AssignedWorker> workers = job.attempt().workers();
        return IntStream.range(0, workers.size())
                .filter(index -> workers.get(index).incarnation() == report.incarnation())
                .mapToLong(job::getWorkerEpoch)
                .max()
                .orElse(job.getAttemptEpoch());
    }
}
