package io.keylane.protocol.message;

import io.keylane.protocol.message.RunMessage.DigestScope;
import io.keylane.protocol.message.RunMessage.RunSummary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages with which one replica of a shard, the initiator, compares the contents of all three. */
public sealed interface ScrubMessage extends Message {
    /**
     * Asks for the digest of {@code shard} at the committed checkpoint with {@code epoch}. The initiator repeats it
     * until the comparison ends; a replica abandons a comparison that is no longer requested.
     *
     * @param batchId shared by the shards that the initiator compares at once; a new one ends their comparisons
     * @param attempt that of the checkpoint, or else the request is refused: a shard's watermark can fall between attempts
     * @param expiryLimit the digest omits the entries that are expired at it
     * @param isForCopy whether the sender is copying the shard; the digest then follows the repair rate, and ends no
     *     other batch
     * @param round a request of a later round starts another digest of the same snapshot
     * @param scope null to ask only for the snapshot's runs
     */
    record DigestRequest(
            long batchId,
            int jobId,
            int shard,
            long epoch,
            int attempt,
            long expiryLimit,
            boolean isForCopy,
            int round,
            @Nullable DigestScope scope)
            implements ScrubMessage {
        public DigestRequest createNextRound(DigestScope nextScope) {
            return new DigestRequest(
                    batchId, jobId, shard, epoch, attempt, expiryLimit, isForCopy, round + 1, nextScope);
        }
    }

    /**
     * {@code digest} is empty while it is being computed, and if the request {@code isRefused}. It has cost {@code readBytes}.
     *
     * @param isUnverified whether the replica is a copy of one that no other replica has confirmed
     * @param runs the snapshot's runs, once it is open, if the request of {@code round} has no scope
     */
    record DigestResponse(
            long batchId,
            boolean isRefused,
            String digest,
            int shard,
            long readBytes,
            boolean isUnverified,
            int round,
            @Nullable List<RunSummary> runs)
            implements ScrubMessage {}

    /** The other two replicas agree on a digest that differs from the receiver's, so it replaces its replica. */
    record DivergenceNotice(long batchId, int shard) implements ScrubMessage {}

    /** All three replicas have the same digest, so the receiver's is no longer unverified. */
    record AgreementNotice(long batchId, int shard) implements ScrubMessage {}
}
