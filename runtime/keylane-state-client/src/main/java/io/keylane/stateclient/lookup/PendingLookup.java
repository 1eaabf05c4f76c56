package io.keylane.stateclient.lookup;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.HistoryPosition;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.message.LookupMessage.KeyResult;
import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The progress of one lookup. Only {@link LookupClient} changes it. */
final class PendingLookup {
    static final class PendingKey {
        final byte[] key;
        final int shard;
        final HistoryPosition minimum;
        final int minimumLane;
        CheckpointId floor;
        int nextReplicaIndex;
        int transmissionCount;
        int responseCount;

        /** A result from a checkpoint whose notice has not arrived yet. */
        @Nullable
        KeyResult earlyResult;

        /** The first replica that answered while the leader was silent. Another one completes the quorum. */
        @Nullable
        String unconfirmedNodeName;

        /** Whether a result that was not final arrived while the leader was silent. */
        boolean hasOpenResult;

        /** Whether the last result was dropped because no offsets describe it. */
        boolean hasUnknownInput;

        @Nullable
        KeyState state;

        PendingKey(byte[] key, int shard, LaneCheckpoint minimum, CheckpointId floor) {
            this.minimum = minimum.position();
            this.minimumLane = minimum.lane();
            this.floor = floor;
            this.key = key;
            this.shard = shard;
        }
    }

    final long number;
    final Lookup lookup;
    final long startNanos;
    final List<PendingKey> keys = new ArrayList<>();
    final CompletableFuture<List<KeyState>> future = new CompletableFuture<>();
    EventLoop.ScheduledAction timer = () -> {};
    int timeoutCount;
    int finishedKeyCount;
    long resultBytes;
    long liveBytes;
    boolean isEnded;

    /** Whether the latencies of the keys adjust the hedge delay. */
    boolean isSampled;

    PendingLookup(long number, Lookup lookup, long startNanos) {
        this.number = number;
        this.lookup = lookup;
        this.startNanos = startNanos;
        // The catalog of an earlier attempt may lack a selected state.
        var attemptStart = new CheckpointId(lookup.view().getVersion().attempt(), 0);
        int shardCount = lookup.view().getLayout().placement().getShardCount();
        for (int index = 0; index < lookup.keys().size(); index++) {
            byte[] key = lookup.keys().get(index);
            LaneCheckpoint minimum = lookup.minCheckpoints().get(index);
            CheckpointId listed = minimum.position().checkpoint();
            // The epoch of a partial checkpoint may be a declined one, which a stalled lane has not reached.
            CheckpointId common =
                    minimum.position().partialNumber() == 0 ? listed : new CheckpointId(listed.attempt(), 0);
            keys.add(new PendingKey(
                    key,
                    KeyGroups.getKeyGroup(key, shardCount),
                    minimum,
                    common.isAfter(attemptStart) ? common : attemptStart));
        }
    }
}
