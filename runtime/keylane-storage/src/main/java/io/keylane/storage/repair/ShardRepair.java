package io.keylane.storage.repair;

import io.keylane.protocol.CheckpointId;
import io.keylane.storage.replica.ShardReplica;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The choice of peers and a method for one shard. It keeps a peer that helps, and rotates otherwise. */
final class ShardRepair {
    final ShardReplica shard;

    /** Whether a request for segments or outboxes is open. */
    boolean isInLogTransfer;

    /** Set after a failure, until the next tick. */
    boolean isBackingOff;

    /**
     * Set while the peer's log has further segments. Stopping at an overdue commit would leave a gap before the live
     * segments, which stays open for good if they do not fit in the orphan budget.
     */
    boolean hasRemainingSegments;

    /** The job's highest commit when a peer first answered this repair; null until then. */
    @Nullable
    CheckpointId backlogEnd;

    /** The tool that offers this replica from a savepoint, until a copy from it fails. */
    @Nullable
    String restoreTool;

    /** When a copy may start again, after one whose sources differed. */
    OptionalLong copyRetryNanos = OptionalLong.empty();

    private int logPeerIndex;
    private int snapshotPeerIndex;
    private int logFailureCount;
    private boolean hasSnapshotOffer;

    ShardRepair(ShardReplica shard) {
        this.shard = shard;
        this.logPeerIndex = shard.getIndex();
        this.snapshotPeerIndex = shard.getIndex();
    }

    String getLogPeer() {
        return getPeer(logPeerIndex);
    }

    /** Rotates to the next log peer that {@code condition} accepts, if there is one. */
    void selectLogPeer(Predicate<String> condition) {
        for (int count = 0; count < shard.getPeers().size() && !condition.test(getLogPeer()); count++) {
            logPeerIndex++;
        }
    }

    String getSnapshotPeer() {
        return restoreTool != null && isEmpty() ? restoreTool : getPeer(snapshotPeerIndex);
    }

    boolean isEmpty() {
        return shard.getApplied().equals(CheckpointId.INITIAL);
    }

    private String getPeer(int index) {
        return shard.getPeers().get(Math.floorMod(index, shard.getPeers().size()));
    }

    /** A live shard gets a snapshot only after each peer has failed to provide its segments. */
    boolean needsSnapshot() {
        return shard.isOwned()
                && (shard.getState() != ShardReplica.State.LIVE
                        || (restoreTool != null && isEmpty())
                        || (hasSnapshotOffer
                                && logFailureCount >= shard.getPeers().size()));
    }

    /** Returns whether no earlier repair has left any state. */
    boolean isIdle() {
        return backlogEnd == null
                && !isInLogTransfer
                && !isBackingOff
                && !hasRemainingSegments
                && !hasSnapshotOffer
                && logFailureCount == 0;
    }

    void recordSnapshotOffer(String peer) {
        if (shard.getState() == ShardReplica.State.LIVE) {
            hasSnapshotOffer = true;
            snapshotPeerIndex = shard.getPeers().indexOf(peer);
        }
    }

    void recordSuccess() {
        logFailureCount = 0;
        hasSnapshotOffer = false;
    }

    void recordLogFailure() {
        isBackingOff = true;
        hasRemainingSegments = false;
        backlogEnd = null;
        logFailureCount++;
        logPeerIndex++;
    }

    /** A live shard asks the logs again. */
    void recordSnapshotFailure() {
        recordSuccess();
        isBackingOff = true;
        restoreTool = null;
        snapshotPeerIndex++;
    }
}
