package io.keylane.protocol.message;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.CommitRecord;
import java.util.List;

/**
 * Lets the leader end the commits of lanes, and find their last epochs. No request is a commit notice, and each may be repeated. A node answers
 * none before it has confirmed a leader, and answers only for the shards that it holds.
 */
public sealed interface SealMessage extends Message {
    int jobId();

    /** Chosen by the sender of the request, and repeated in the response. */
    long requestId();

    @Override
    default TrafficClass getTrafficClass() {
        return TrafficClass.CONTROL;
    }

    /** From now on, the node accepts and acknowledges no segment of {@code shards} from a writer of {@code attempt} or an earlier one. */
    record SealRequest(int jobId, long requestId, int attempt, int[] shards) implements SealMessage {}

    /**
     * The end of one replica's chain.
     *
     * @param tip the last logged segment, synced or not
     * @param isVerified whether the chain has each segment that this node has ever acknowledged; see {@link StorageMessage.StageRequest}
     */
    record ShardTip(int shard, CheckpointId tip, boolean isVerified) {}

    record SealResponse(int jobId, long requestId, List<ShardTip> tips) implements SealMessage {}

    /** Makes the node copy the segments of the sealed {@code shards} through {@code checkpoint} from its peers, unless it has them. */
    record TailRequest(int jobId, long requestId, CheckpointId checkpoint, int[] shards) implements SealMessage {}

    /** The node holds the segments of {@code durableShards} at {@code checkpoint}, and all their ancestors, durably. */
    record TailResponse(int jobId, long requestId, CheckpointId checkpoint, int[] durableShards)
            implements SealMessage {}

    /** Reads the {@link CommitRecord} of a lane's first {@code shard}. A node that lacks that segment's outbox does not answer. */
    record CommitRecordRequest(int jobId, long requestId, int shard, CheckpointId checkpoint) implements SealMessage {}

    /** {@code commitRecord} is as from {@link CommitRecord#extractBytes}. */
    record CommitRecordResponse(int jobId, long requestId, int shard, CheckpointId checkpoint, byte[] commitRecord)
            implements SealMessage {}

    /** A node asks all coordinators after it has opened its disk. Each answers with its term, and the leader also with the fences. */
    record FenceRequest(int jobId, long requestId) implements SealMessage {}

    /** The sender has voted for no leader after that of {@code term}. */
    record TermResponse(int jobId, long requestId, long historyId, long term) implements SealMessage {}

    /** {@code attempt} and {@code shardFences} are those of a {@link ControlMessage.StorageJobDirective}. */
    record FenceResponse(int jobId, long requestId, long historyId, long term, int attempt, int[] shardFences)
            implements SealMessage {}
}
