package io.keylane.storage.repair;

import io.keylane.protocol.message.RepairMessage.SnapshotCursor;
import io.keylane.storage.replica.ShardReplica;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The choice of a peer and a method for one shard. It keeps a peer that helps, and rotates otherwise. */
final class ShardRepair {
    /** A started copy is expensive to repeat, so it survives this many consecutive timeouts. */
    private static final int MAX_IMPORT_TIMEOUT_COUNT = 3;

    final ShardReplica shard;
    boolean isInTransfer;

    /** Set after a failure, until the next tick. */
    boolean isBackingOff;

    /**
     * Set while the peer's log has further segments. Stopping at an overdue commit would leave a gap before the live
     * segments, which stays open for good if they do not fit in the orphan budget.
     */
    boolean hasRemainingSegments;

    /** Where the unfinished import continues. */
    @Nullable
    SnapshotCursor importCursor;

    private int peerIndex;
    private int failureCount;
    private @Nullable String snapshotPeer;
    private boolean isSnapshotChosen;

    ShardRepair(ShardReplica shard) {
        this.shard = shard;
        this.peerIndex = shard.getIndex();
    }

    String getPeer() {
        List<String> peers = shard.getPeers();
        return peers.get(Math.floorMod(peerIndex, peers.size()));
    }

    /** A live shard is replaced only after each peer has failed to provide its segments. */
    boolean needsSnapshot() {
        return shard.getState() != ShardReplica.State.LIVE || isSnapshotChosen;
    }

    void recordSnapshotOffer(String peer) {
        snapshotPeer = peer;
    }

    void recordSuccess() {
        failureCount = 0;
        snapshotPeer = null;
        isSnapshotChosen = false;
    }

    void recordFailure() {
        isBackingOff = true;
        hasRemainingSegments = false;
        if (isSnapshotChosen) {
            recordSuccess();
        }
        failureCount++;
        isSnapshotChosen =
                snapshotPeer != null && failureCount >= shard.getPeers().size();
        peerIndex = isSnapshotChosen ? shard.getPeers().indexOf(snapshotPeer) : peerIndex + 1;
    }

    /** Returns whether the unfinished import should be retried from the same peer. */
    boolean recordImportTimeout() {
        return ++failureCount < MAX_IMPORT_TIMEOUT_COUNT;
    }
}
