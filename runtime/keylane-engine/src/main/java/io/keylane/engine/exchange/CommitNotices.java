package io.keylane.engine.exchange;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.runtime.EventLoop;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Selects the lanes that must learn of a commit at once. Otherwise the notice travels with the next epoch, which adds up to one interval to a
 * remote record. That matters only if such records produce output, or if a cut waits.
 *
 * <p>Thread ownership: the main loop.
 */
final class CommitNotices {
    private static final long REMOTE_OUTPUT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoop loop;
    private final BitSet peersWithRemoteOutput = new BitSet();

    /** By peer, the last local epoch with a record for it. */
    private final long[] lastRecordEpochs;

    private long remoteOutputDeadlineNanos;
    private CheckpointId commit = CheckpointId.INITIAL;
    private long epochBeforeCut;

    CommitNotices(EventLoop loop, int workerCount) {
        this.loop = loop;
        lastRecordEpochs = new long[workerCount];
        remoteOutputDeadlineNanos = loop.getNanos();
    }

    /** A record of another lane has produced output here. */
    void recordRemoteOutput() {
        remoteOutputDeadlineNanos = loop.getNanos() + REMOTE_OUTPUT_TIMEOUT_NANOS;
    }

    boolean hasRemoteOutput() {
        return remoteOutputDeadlineNanos - loop.getNanos() > 0;
    }

    void setPeerOutput(int peerIndex, boolean hasRemoteOutput) {
        peersWithRemoteOutput.set(peerIndex, hasRemoteOutput);
    }

    void recordSentRecords(int peerIndex, long epoch) {
        lastRecordEpochs[peerIndex] = epoch;
    }

    void recordCut(long cutEpoch) {
        epochBeforeCut = cutEpoch - 1;
    }

    /** Returns the last checkpoint that the lane has committed by its quorum, or the initial one. */
    CheckpointId getCommit() {
        return commit;
    }

    /** Returns the indexes of the lanes that wait for this commit, possibly with the local one. */
    BitSet raiseCommit(CheckpointId newCommit) {
        BitSet waitingPeers = new BitSet();
        if (commit.epoch() < epochBeforeCut && epochBeforeCut <= newCommit.epoch()) {
            waitingPeers.set(0, lastRecordEpochs.length);
        }
        peersWithRemoteOutput.stream()
                .filter(peerIndex -> lastRecordEpochs[peerIndex] > commit.epoch())
                .forEach(waitingPeers::set);
        commit = newCommit;
        return waitingPeers;
    }
}
