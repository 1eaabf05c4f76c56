package io.keylane.coordinator.admin;

import io.keylane.protocol.Failure;
import io.keylane.protocol.Measurements;
import io.keylane.protocol.RecordCount;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.message.ControlMessage.ScrubReport;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /status}.
 *
 * @param job the job name; empty before a worker has registered
 * @param reason one line that names what is not healthy; empty otherwise
 * @param attempt 0 before the first attempt
 * @param leader the node name of the leading coordinator
 * @param lastCheckpoint the last completed checkpoint
 * @param publishedEpoch the epoch through which all output is visible
 * @param underReplicatedShardCount shards with a replica that lags or whose node is unavailable
 * @param failure the last reported failure, until the job has run for a while without one
 * @param restartCount the consecutive failures that determine the restart back-off
 * @param diagnosis one line that says why the job is slow or stuck, or that it is not
 * @param keys the hot and slow keys, the worst first
 * @param incidents the most recent ones, oldest first
 * @param recordCounts the irregular records since the job was created or imported, through the last checkpoint
 * @param skippedRecords those that commands have named
 * @param outputAgeMillis the time since the trigger of the newest checkpoint whose output is visible; null before the first
 * @param findings all that apply, the most severe first; never empty
 * @param erasures the incomplete and the recent ones, oldest first
 * @param workerLatencies of the workers that have published in the last seconds, the slowest first
 */
public record StatusResponse(
        String job,
        JobState jobState,
        String reason,
        int attempt,
        String leader,
        long term,
        @Nullable CheckpointSummary lastCheckpoint,
        long publishedEpoch,
        int keyGroupCount,
        int placementVersion,
        int underReplicatedShardCount,
        int movingShardCount,
        @Nullable Failure failure,
        int restartCount,
        List<WorkerStatus> workers,
        List<StorageNodeStatus> storageNodes,
        String diagnosis,
        Measurements measurements,
        List<KeyStatus> keys,
        List<Incident> incidents,
        List<RecordCount> recordCounts,
        List<SkippedRecord> skippedRecords,
        List<CoordinatorStatus> coordinators,
        @Nullable Long outputAgeMillis,
        List<TaskStatus> busiestTasks,
        List<Finding> findings,
        List<ErasureStatus> erasures,
        List<WorkerLatency> workerLatencies) {

    public StatusResponse withFigures(
            Measurements newMeasurements,
            List<KeyStatus> newKeys,
            @Nullable Long newOutputAgeMillis,
            List<TaskStatus> newTasks) {
        return copyStatus(
                diagnosis,
                newMeasurements,
                newKeys,
                newOutputAgeMillis,
                newTasks,
                findings,
                erasures,
                workers,
                workerLatencies);
    }

    public StatusResponse withDiagnosis(String newDiagnosis, List<Finding> newFindings) {
        return copyStatus(
                newDiagnosis,
                measurements,
                keys,
                outputAgeMillis,
                busiestTasks,
                newFindings,
                erasures,
                workers,
                workerLatencies);
    }

    public StatusResponse withErasures(List<ErasureStatus> newErasures) {
        return copyStatus(
                diagnosis,
                measurements,
                keys,
                outputAgeMillis,
                busiestTasks,
                findings,
                newErasures,
                workers,
                workerLatencies);
    }

    public StatusResponse withWorkers(List<WorkerStatus> newWorkers, List<WorkerLatency> newLatencies) {
        return copyStatus(
                diagnosis,
                measurements,
                keys,
                outputAgeMillis,
                busiestTasks,
                findings,
                erasures,
                newWorkers,
                newLatencies);
    }

    private StatusResponse copyStatus(
            String newDiagnosis,
            Measurements newMeasurements,
            List<KeyStatus> newKeys,
            @Nullable Long newOutputAgeMillis,
            List<TaskStatus> newTasks,
            List<Finding> newFindings,
            List<ErasureStatus> newErasures,
            List<WorkerStatus> newWorkers,
            List<WorkerLatency> newLatencies) {
        return new StatusResponse(
                job,
                jobState,
                reason,
                attempt,
                leader,
                term,
                lastCheckpoint,
                publishedEpoch,
                keyGroupCount,
                placementVersion,
                underReplicatedShardCount,
                movingShardCount,
                failure,
                restartCount,
                newWorkers,
                storageNodes,
                newDiagnosis,
                newMeasurements,
                newKeys,
                incidents,
                recordCounts,
                skippedRecords,
                coordinators,
                newOutputAgeMillis,
                newTasks,
                newFindings,
                newErasures,
                newLatencies);
    }

    /** Returns whether {@code underReplicatedShardCount} lacks the report of a storage node. */
    public boolean hasUnknownReplicas() {
        return storageNodes.stream().anyMatch(StorageNodeStatus::isUnknown);
    }

    /** Returns the nodes from which a new leader has yet to hear. */
    public List<String> listUnknownNodes() {
        return Stream.of(
                        coordinators.stream()
                                .filter(CoordinatorStatus::isUnknown)
                                .map(CoordinatorStatus::name),
                        workers.stream().filter(WorkerStatus::isUnknown).map(WorkerStatus::name),
                        storageNodes.stream()
                                .filter(StorageNodeStatus::isUnknown)
                                .map(StorageNodeStatus::name))
                .flatMap(names -> names)
                .toList();
    }

    /**
     * @param isUnknown as in {@link CoordinatorStatus}
     * @param taskCount the worker's tasks in the current attempt; 0 if it stands by
     * @param isWaitingForMerge whether it is admitted, but gets its tasks only when a merge has caught up
     * @param cursorLag the most committed epochs of one other worker whose records it has not committed
     */
    public record WorkerStatus(
            String name,
            boolean isAlive,
            boolean isUnknown,
            int taskCount,
            long acknowledgedEpoch,
            long publishedEpoch,
            String waitReason,
            boolean isWaitingForMerge,
            long cursorLag) {
        public boolean hasJoined() {
            return taskCount > 0 || isWaitingForMerge;
        }

        public boolean isPossiblyAlive() {
            return isAlive || isUnknown;
        }
    }

    /**
     * @param isUnknown as in {@link CoordinatorStatus}
     * @param shardCount the job's shards on this node, as replica or learner
     * @param laggingShardCount the shards that it still has to repair
     * @param repairedBytes the bytes that its process has copied from peers
     * @param awaitsFences whether it waits for a majority of the coordinators to confirm the leader
     */
    public record StorageNodeStatus(
            String name,
            String zone,
            boolean isAlive,
            boolean isUnknown,
            int shardCount,
            int laggingShardCount,
            long repairedBytes,
            String diskFailure,
            ScrubReport scrub,
            boolean awaitsFences) {
        /** Returns why the node acknowledges nothing, or an empty string. */
        public String describeFailure() {
            if (!isAlive && !isUnknown) {
                return "storage node '%s' is unreachable".formatted(name);
            } else if (isAlive && awaitsFences) {
                return "storage node '%s' has started, and acknowledges nothing until it reaches the leader and a majority of the coordinators"
                        .formatted(name);
            }
            return diskFailure.isEmpty() ? "" : "storage node '%s' has a disk failure: %s".formatted(name, diskFailure);
        }
    }
}
