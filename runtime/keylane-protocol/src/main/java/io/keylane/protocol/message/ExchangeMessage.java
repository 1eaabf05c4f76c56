package io.keylane.protocol.message;

import java.util.List;

/** Messages between the workers of one attempt. Each pair of workers has one stream of frames per direction. */
public sealed interface ExchangeMessage extends Message {
    Sender sender();

    @Override
    default TrafficClass getTrafficClass() {
        return TrafficClass.EXCHANGE;
    }

    /** Identifies a worker by its index in the assignment of an attempt, and one exchange of a chained job. */
    record Sender(int jobId, int attempt, int workerIndex, int exchangeIndex) {}

    /** Serialized keyed records of one epoch for one task. {@code flowIndex} names the source whose credit they use. */
    record RecordChunk(int task, long epoch, byte[] records, int recordCount, int flowIndex) {}

    /**
     * One element of a stream: {@code chunks}, then the sender's watermark, then the barrier of {@code epoch} if
     * {@code closesEpoch}.
     *
     * @param grants for each flow, and within it each task of the sender, the pending bytes in this attempt above which the
     *     receiver must pause its sources
     * @param idleLimit the highest watermark that the sender's partitions with an idle timeout permit
     */
    record StreamElement(
            long epoch, List<RecordChunk> chunks, long watermark, boolean closesEpoch, long[] grants, long idleLimit) {}

    /**
     * Carries the element with index {@code sequenceNumber}, counted from 0.
     *
     * @param receivedFrameCount the frames that the sender has received from the receiver of this one
     */
    record Frame(Sender sender, long receivedFrameCount, long sequenceNumber, StreamElement element)
            implements ExchangeMessage {}
}
