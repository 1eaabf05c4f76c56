package io.keylane.protocol.message;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages between the workers of one attempt. Each pair of workers has one stream of frames per direction. */
public sealed interface ExchangeMessage extends Message {
    Sender sender();

    @Override
    default TrafficClass getTrafficClass() {
        return TrafficClass.EXCHANGE;
    }

    /** Identifies a worker by its index in the assignment of an attempt, and one exchange of a chained job. {@code attempt} has started the later end of the stream. */
    record Sender(int jobId, int attempt, int workerIndex, int exchangeIndex) {}

    /** Serialized keyed records of one epoch for one task. {@code flowIndex} names the source whose credit they use. */
    record RecordChunk(int task, long epoch, byte[] records, int recordCount, int flowIndex) {}

    /** A source record with large effects in an earlier attempt. */
    record RecordMark(int encodedPartition, long offset) {}

    /**
     * What the sender knows of the token that lets one source or timer queue of the job admit records.
     *
     * @param sequenceNumber modulo the number of workers, the index of the worker that has the token
     * @param useCount the holders that have admitted a record
     * @param largeRecordUseCount the value of {@code useCount} at the last large record
     * @param endUseCount the value of {@code useCount} from which no token is needed
     */
    record AdmissionToken(
            long sequenceNumber, long useCount, long largeRecordUseCount, long endUseCount, List<RecordMark> marks) {}

    /**
     * One element of a stream: {@code chunks}, then the sender's watermark, then the barrier of {@code epoch} if
     * {@code closesEpoch}.
     *
     * @param grants for each flow, and within it each task of the sender, the pending bytes in this attempt above which the
     *     receiver must pause its sources
     * @param idleLimit the highest watermark that the sender's partitions with an idle timeout permit
     * @param token null unless the workers separate large records in this attempt
     * @param epochBytes the pending bytes of {@code epoch} that the sender has sent to all workers so far
     */
    record StreamElement(
            long epoch,
            List<RecordChunk> chunks,
            long watermark,
            boolean closesEpoch,
            long[] grants,
            long idleLimit,
            @Nullable AdmissionToken token,
            long epochBytes) {}

    /**
     * Carries the element with index {@code sequenceNumber}, counted from 0.
     *
     * @param receivedFrameCount the frames that the sender has received from the receiver of this one
     * @param committedCursor the receiver's last epoch whose records the sender has committed; 0 if all epochs are aligned
     * @param committedEpoch the last epoch that the sender has committed by its own quorum, or 0
     * @param hasRemoteOutput whether records of other lanes produce output at the sender, which then waits for each commit of the receiver
     * @param needsGrants whether the sender has exhausted a grant of the receiver, which then pushes frames although the lanes pull
     */
    record Frame(
            Sender sender,
            long receivedFrameCount,
            long sequenceNumber,
            StreamElement element,
            int receiverIndex,
            long committedCursor,
            long committedEpoch,
            boolean hasRemoteOutput,
            boolean needsGrants)
            implements ExchangeMessage {}
}
