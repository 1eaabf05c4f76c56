package io.keylane.coordinator.admin;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.SourcePosition;
import java.util.List;

/**
 * The answer to {@code GET /output}: how far a job's committed output reaches.
 *
 * @param instanceId empty if the job does not exist
 * @param checkpoint the last completed one
 * @param lastOutputEpoch its last epoch that may have output, or 0
 * @param pendingEpochs for each stream, its last epoch whose output may be unpublished, or 0; empty if none has one
 * @param isLogLost whether the job has gone further than these values say
 * @param discardedInstanceIds those of the cluster's last imports that were discarded
 * @param isUnaligned whether a pin or an edit needs a further checkpoint
 * @param isReplayBlocked whether a logged record prevents that checkpoint
 */
public record OutputResponse(
        String instanceId,
        int streamCount,
        CheckpointId checkpoint,
        List<SourcePosition> positions,
        long lastOutputEpoch,
        long publishedEpoch,
        List<Long> pendingEpochs,
        boolean isImported,
        boolean isLogLost,
        List<String> discardedInstanceIds,
        boolean isUnaligned,
        boolean isReplayBlocked) {
    public static final OutputResponse NO_JOB = new OutputResponse(
            "", 0, CheckpointId.INITIAL, List.of(), 0, 0, List.of(), false, false, List.of(), false, false);

    public OutputResponse withDiscardedInstanceIds(List<String> instanceIds) {
        return new OutputResponse(
                instanceId,
                streamCount,
                checkpoint,
                positions,
                lastOutputEpoch,
                publishedEpoch,
                pendingEpochs,
                isImported,
                isLogLost,
                instanceIds,
                isUnaligned,
                isReplayBlocked);
    }
}
