package io.keylane.coordinator.state;

import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.protocol.CheckpointId;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An erasure whose entries were deleted through {@code checkpoint}, and the files that may still hold their bytes. It has no key.
 *
 * @param shards those that the storage nodes have yet to purge
 * @param purgeEpochMillis when all storage nodes but {@code unreachedNodes} had purged their files, or 0
 * @param hasUnknownHolders whether the purge may have missed deleted or lost jobs, whose nodes were unknown or whose import was unfinished
 * @param unreachedNodes the decommissioned nodes that were down then, and have not been wiped since
 * @param savepoints those that were listed then, and have been neither rewritten nor removed since
 * @param completionEpochMillis when the last byte was gone, or 0
 * @param cleanSavepoints those that had none of the bytes when a restore made the purge begin again
 */
public record StoredErasure(
        String erasureId,
        String jobName,
        int jobId,
        CheckpointId checkpoint,
        long startEpochMillis,
        List<Integer> shards,
        long purgeEpochMillis,
        boolean hasUnknownHolders,
        List<String> unreachedNodes,
        List<SavepointLocation> savepoints,
        long completionEpochMillis,
        List<SavepointLocation> cleanSavepoints) {
    public boolean isPurged() {
        return purgeEpochMillis != 0;
    }

    public boolean isComplete() {
        return completionEpochMillis != 0;
    }

    public StoredErasure withUnknownHolders(boolean areUnknown) {
        return new StoredErasure(
                erasureId,
                jobName,
                jobId,
                checkpoint,
                startEpochMillis,
                shards,
                purgeEpochMillis,
                areUnknown,
                unreachedNodes,
                savepoints,
                completionEpochMillis,
                cleanSavepoints);
    }

    /** The job's own shards are clean, but naming one makes each node delete its log. */
    public StoredErasure restartPurge() {
        return new StoredErasure(
                erasureId,
                jobName,
                jobId,
                checkpoint,
                startEpochMillis,
                List.of(0),
                0,
                true,
                List.of(),
                List.of(),
                0,
                List.of());
    }

    /** Returns this erasure before a purge of all shards of {@code job}, whose restore may have loaded the bytes again. */
    public StoredErasure moveToJob(JobRecord job, List<SavepointLocation> newCleanSavepoints) {
        return new StoredErasure(
                erasureId,
                job.name(),
                job.jobId(),
                job.getCompleted(),
                startEpochMillis,
                IntStream.range(0, job.placement().getShardCount()).boxed().toList(),
                0,
                false,
                List.of(),
                List.of(),
                0,
                newCleanSavepoints);
    }

    public StoredErasure withProgress(
            long newPurgeEpochMillis,
            List<String> newUnreachedNodes,
            List<SavepointLocation> newSavepoints,
            long newCompletionEpochMillis) {
        return new StoredErasure(
                erasureId,
                jobName,
                jobId,
                checkpoint,
                startEpochMillis,
                List.of(),
                newPurgeEpochMillis,
                hasUnknownHolders,
                newUnreachedNodes,
                newSavepoints,
                newCompletionEpochMillis,
                newPurgeEpochMillis == 0 ? cleanSavepoints : List.of());
    }
}
