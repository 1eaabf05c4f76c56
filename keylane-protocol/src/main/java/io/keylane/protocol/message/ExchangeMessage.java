package io.keylane.protocol.message;

import java.util.List;

/** Messages between the workers of one attempt. */
public sealed interface ExchangeMessage extends Message {
    /** Serialized keyed records of one epoch for one task. */
    record RecordChunk(int task, long epoch, byte[] records) {}

    /**
     * One element of the ordered stream from one worker to another: {@code chunks}, then the sender's watermark, then
     * the barrier of {@code epoch} if {@code closesEpoch}.
     */
    record Frame(
            int jobId,
            int attempt,
            int senderIndex,
            long sequenceNumber,
            long epoch,
            List<RecordChunk> chunks,
            long watermark,
            boolean closesEpoch)
            implements ExchangeMessage {}
}
