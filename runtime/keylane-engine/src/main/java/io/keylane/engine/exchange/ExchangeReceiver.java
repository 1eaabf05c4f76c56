package io.keylane.engine.exchange;

import io.keylane.protocol.message.ExchangeMessage;

/** The end of one exchange at a task. The methods must not call back. */
public interface ExchangeReceiver {
    /** Delivers records. A chunk may arrive before the barriers of earlier epochs. */
    void receiveChunk(int senderIndex, ExchangeMessage.RecordChunk chunk);

    /**
     * Delivers the job's watermark, in the epoch after the last barrier. It must derive only from records of that
     * epoch or earlier ones, and all chunks with such records must have been delivered.
     */
    public void receiveWatermark(long watermark);

    /** Delivers the watermark that the job would have without its idle partitions, if one of them does not permit it yet. */
    void receiveProposedWatermark(long watermark);

    /** Delivers the aligned barrier of the next epoch, after all chunks of that epoch. */
    public void receiveBarrier(long epoch);

    /** Delivers that barrier with {@code jobBytes}, the pending bytes that all workers have sent in its epoch. */
    default void receiveBarrier(long epoch, long jobBytes) {
        receiveBarrier(epoch);
    }

    /** Lets the task emit {@code byteCount} chunk bytes of one flow beyond its current credit, or fewer if it is negative. */
    void grantOutputCredit(int flowIndex, long byteCount);

    /** Lets the task's own partitions of one flow exceed its limit by {@code byteCount}, as other senders may during a stall. */
    default void setUsableBuffer(int flowIndex, long byteCount) {}
}
