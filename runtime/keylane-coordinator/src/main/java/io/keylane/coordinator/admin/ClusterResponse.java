package io.keylane.coordinator.admin;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The response of {@code GET /cluster}: all jobs and storage nodes.
 *
 * @param movingShardCount the shards that are being copied now
 * @param isBalanced whether all replicas are current, and no shard moves or is about to
 * @param waitReason what keeps moves from finishing; empty if nothing does
 * @param mayHaveUnknownShards whether the shard counts may be too low, because the log may have lost entries
 * @param isRestoringLog whether the leader may still restore such entries without an operator's action
 */
public record ClusterResponse(
        List<JobSummary> jobs,
        List<NodeSummary> storageNodes,
        int movingShardCount,
        boolean isBalanced,
        String waitReason,
        boolean mayHaveUnknownShards,
        boolean isRestoringLog) {
    public record JobSummary(
            String name, JobState jobState, int workerCount, int taskCount, boolean hasUnfinishedImport) {
        public static JobSummary fromStatus(StatusResponse status, boolean hasUnfinishedImport) {
            int[] taskCounts = status.workers().stream()
                    .filter(worker -> worker.isAlive() && worker.taskCount() > 0)
                    .mapToInt(StatusResponse.WorkerStatus::taskCount)
                    .toArray();
            return new JobSummary(
                    status.job(),
                    status.jobState(),
                    taskCounts.length,
                    Arrays.stream(taskCounts).sum(),
                    hasUnfinishedImport);
        }
    }

    /**
     * @param shardCount its replicas of all jobs, without those that it is still copying
     * @param repairedBytes the bytes that its process has copied from peers
     */
    public record NodeSummary(
            String name,
            String zone,
            boolean isAlive,
            boolean isDecommissioned,
            int shardCount,
            int incomingShardCount,
            int outgoingShardCount,
            long repairedBytes) {}

    public Optional<NodeSummary> findNode(String name) {
        return storageNodes.stream().filter(node -> node.name().equals(name)).findFirst();
    }
}
