package io.keylane.coordinator.state;

import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.protocol.CheckpointId;
import java.util.List;

/**
 * An erasure whose entries were deleted through {@code checkpoint}, and the files that may still hold their bytes. It has no key.
 *
 * @param shards those that the storage nodes have yet to purge
 * @param purgeEpochMillis when all storage nodes but {@code unreachedNodes} had purged their files, or 0
 * @param hasUnknownHolders whether the coordinators did not know all nodes of deleted or lost jobs then
 * @param unreachedNodes the decommissioned nodes that were down then, and have not been wiped since
 * @param savepoints those that were listed then, and have been neither rewritten nor removed since
 * @param completionEpochMillis when the last byte was gone, or 0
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
        long completionEpochMillis) {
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
                completionEpochMillis);
    }

    /** The job's own shards are clean, but naming one makes each node delete its log. */
    public StoredErasure restartPurge() {
        return new StoredErasure(
                erasureId, jobName, jobId, checkpoint, startEpochMillis, List.of(0), 0, true, List.of(), List.of(), 0);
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
                newCompletionEpochMillis);
    }
}
