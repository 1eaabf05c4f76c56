package io.keylane.coordinator.state;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state that belongs to no job. Each storage node keeps a backup of it.
 *
 * @param jobs each job that is not deleted; all other ids up to {@code highestJobId} are
 * @param holders the storage nodes that may confirm its next change, in name order; empty in releases before 0.5.0
 * @param joiningHolders those of {@code holders} that confirm nothing yet, because the others may lack a record that names them
 */
public record ClusterRecord(
        LogIdentity identity,
        int highestJobId,
        List<KnownJob> jobs,
        Map<String, Integer> retiredAttempts,
        StorageMembership storageMembership,
        SavepointRegistry savepoints,
        @Nullable ErasureRegistry erasures,
        List<String> holders,
        List<String> joiningHolders) {

    /**
     * What orders the logs of one cluster, of which a later one starts again at term 1 after a loss.
     *
     * @param historyId random, and shared by all logs that continue each other; 0 until the cluster has a job
     * @param revision grows with each change of the record, once it has a {@code historyId}
     * @param termOffset is added to the Raft term in directives
     */
    public record LogIdentity(long historyId, long revision, long termOffset) {
        static final LogIdentity NONE = new LogIdentity(0, 0, 0);

        public boolean isSameHistory(long otherHistoryId) {
            return historyId == 0 || otherHistoryId == 0 || historyId == otherHistoryId;
        }

        public LogIdentity withTermOffset(long newTermOffset) {
            return new LogIdentity(historyId, revision, newTermOffset);
        }

        LogIdentity advanceRevision(long minRevision) {
            return historyId == 0 ? this : new LogIdentity(historyId, Math.max(revision + 1, minRevision), termOffset);
        }

        LogIdentity mergeIdentity(LogIdentity other) {
            return new LogIdentity(
                    historyId == 0 ? other.historyId : historyId,
                    Math.max(revision, other.revision),
                    Math.max(termOffset, other.termOffset));
        }
    }

    /**
     * @param name empty if only the id is known
     * @param nodeName the storage node that has reported an id that the log lacked, or empty
     */
    public record KnownJob(int jobId, String name, String nodeName) {
        public String describeJob() {
            return (nodeName.isEmpty() ? "the cluster had" : "storage node '%s' has".formatted(nodeName))
                    + " a job with jobId=" + jobId;
        }
    }

    boolean isDeleted(int jobId) {
        return jobId <= highestJobId && jobs.stream().noneMatch(job -> job.jobId() == jobId);
    }

    public ClusterRecord withIdentity(LogIdentity newIdentity) {
        return new ClusterRecord(
                newIdentity,
                highestJobId,
                jobs,
                retiredAttempts,
                storageMembership,
                savepoints,
                erasures,
                holders,
                joiningHolders);
    }

    public ClusterRecord withHolders(List<String> newHolders) {
        return new ClusterRecord(
                identity,
                highestJobId,
                jobs,
                retiredAttempts,
                storageMembership,
                savepoints,
                erasures,
                newHolders,
                List.of());
    }

    public ClusterRecord withJobs(int newHighestJobId, List<KnownJob> newJobs) {
        return new ClusterRecord(
                identity,
                newHighestJobId,
                newJobs,
                retiredAttempts,
                storageMembership,
                savepoints,
                erasures,
                holders,
                joiningHolders);
    }
}
