package io.keylane.protocol.message;

import io.keylane.protocol.CheckpointId;
import java.util.List;
import java.util.stream.Stream;

/**
 * Messages with which three storage nodes keep a backup of each job's replicated state. A commit needs only two
 * coordinators, so the one that survives the loss of the others may lack it. Entries are opaque to storage nodes.
 */
public sealed interface BackupMessage extends Message {
    @Override
    default TrafficClass getTrafficClass() {
        return TrafficClass.CONTROL;
    }

    /**
     * How far a job's state has advanced.
     *
     * @param isHalted whether the job has stopped or failed, which only a new attempt ends; it orders otherwise equal positions
     * @param epochOffset orders the checkpoints that have the same {@code completed}
     * @param stopRenewalCount orders the positions of a halted job
     * @param sealEntryCount 1 once the seal of {@code attempt} has started, and 2 once it has finished
     */
    record BackupPosition(
            int jobId,
            long revision,
            int attempt,
            CheckpointId completed,
            int placementVersion,
            boolean isHalted,
            long epochOffset,
            int stopRenewalCount,
            int sealEntryCount) {
        public BackupPosition(int jobId, long revision, int attempt, CheckpointId completed, int placementVersion) {
            this(jobId, revision, attempt, completed, placementVersion, false, 0, 0, 0);
        }

        /** Ignores {@code revision}, which a log with lost entries uses again. */
        public boolean isAfter(BackupPosition other) {
            return includes(other) && !other.includes(this);
        }

        public boolean includes(BackupPosition other) {
            return includesProgress(other) && (includesHalt(other) || !other.includesProgress(this));
        }

        private boolean includesHalt(BackupPosition other) {
            return !other.isHalted || (isHalted && stopRenewalCount >= other.stopRenewalCount);
        }

        private boolean includesProgress(BackupPosition other) {
            return (attempt == other.attempt ? sealEntryCount >= other.sealEntryCount : attempt > other.attempt)
                    && (completed.equals(other.completed)
                            ? epochOffset >= other.epochOffset
                            : completed.isAfter(other.completed))
                    && placementVersion >= other.placementVersion;
        }
    }

    /**
     * A whole backup: the leader's replacement for it, or the answer to a {@link BackupRequest}.
     *
     * @param entries the job's state at some revision, and then each later command, up to {@code position}
     */
    record Backup(long term, BackupPosition position, List<byte[]> entries) implements BackupMessage {
        public Backup withEntry(BackupEntry next) {
            return new Backup(
                    term,
                    next.position,
                    Stream.concat(entries.stream(), Stream.of(next.entry)).toList());
        }
    }

    /** A committed command. It extends only a backup of the same term that ends at the previous revision. */
    record BackupEntry(long term, BackupPosition position, byte[] entry) implements BackupMessage {}

    /** Tells the leader that the sender has synced its backup up to {@code position}. */
    record BackupAck(BackupPosition position) implements BackupMessage {}

    record BackupRequest(int jobId) implements BackupMessage {}

    /** Names the leader's cluster history while its directives wait for a backup, which a node accepts only within its own. */
    record HistoryNotice(long historyId) implements BackupMessage {}
}
