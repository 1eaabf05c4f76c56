package io.keylane.coordinator.admin;

import java.util.List;

/**
 * The outcome of one checkpoint.
 *
 * @param identifier {@code attempt-epoch}, or {@code attempt-epoch.number} for a partial checkpoint of an elastic attempt
 * @param attempt that of {@code identifier}; in the history, the last attempt that has started all workers
 * @param epoch orders the checkpoints of an attempt: it counts the triggered epochs and the partial checkpoints
 * @param triggerEpochMillis the leader's wall-clock time at the trigger; a lower bound if a former leader or a lane triggered it
 * @param completionEpochMillis for a completed checkpoint, the leader's wall-clock time when it proposed the commit,
 *     which precedes all visible output of the checkpoint unless {@code isCommittedByLanes}; otherwise the time of the outcome
 * @param sourceOffsets the next offset of each partition; empty if the outcome is DECLINED
 * @param declineReason empty unless the outcome is DECLINED
 * @param isUnaligned whether the state may lack records before {@code sourceOffsets}, which wait in the exchange log
 * @param isCommittedByLanes whether it records epochs that workers may have committed and published earlier, by their storage quorum
 */
public record CheckpointSummary(
        String identifier,
        int attempt,
        long epoch,
        Outcome outcome,
        long durationMillis,
        long triggerEpochMillis,
        long completionEpochMillis,
        List<SourceOffset> sourceOffsets,
        String declineReason,
        boolean isUnaligned,
        boolean isCommittedByLanes) {

    /** An epoch that was committed only as the ancestor of a later checkpoint, within its timeout, is not listed. */
    public enum Outcome {
        COMPLETED,
        /** It timed out, or its attempt ended. A later completed checkpoint of the same attempt covers it. */
        DECLINED,
        /** A commit of logged records. Its offsets can exceed those of the last completed checkpoint. It has no epoch number of its own. */
        REPLAYED
    }

    /** The next offset to read in one partition. */
    public record SourceOffset(String source, int partition, long offset) {}
}
