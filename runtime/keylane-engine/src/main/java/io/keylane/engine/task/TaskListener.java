package io.keylane.engine.task;

import io.keylane.engine.exchange.Exchange;
import io.keylane.protocol.Failure;
import io.keylane.protocol.message.ExchangeMessage;
import java.util.List;

/** What a task tells its worker. Each method is called on the task's loop. */
public interface TaskListener {
    /**
     * Passes on records for other tasks, then the task's source watermark, then a barrier if {@code closesEpoch}.
     * Records for the task itself bypass the exchange.
     *
     * @param watermark the minimum of the encoded watermarks of the task's partitions, or {@link
     *     Exchange#NO_WATERMARK_INPUT}
     * @param idleLimit the highest watermark of the job that the task's unread partitions, and those with an idle timeout, permit
     */
    void emitOutput(
            long epoch, List<ExchangeMessage.RecordChunk> chunks, long watermark, long idleLimit, boolean closesEpoch);

    /** Reports that the running source record has sent a record to a keyed operator of any task, or directly to a sink. */
    default void countSourceEffect(int encodedPartition, long offset) {}

    /** Reports that a record from the exchange has produced output. */
    default void recordExchangeOutput(int senderIndex) {}

    /** Reports that the task has finished {@code byteCount} further {@link PendingBytes} of one flow from one worker. */
    void returnInputCredit(int flowIndex, int senderIndex, long byteCount);

    /** Announces how many unfinished {@link PendingBytes} of one flow all workers together may have at the task. */
    void setInputLimit(int flowIndex, long byteCount);

    /** Announces how far a stall may raise that limit: the input whose effects, slow keys and external calls stay within their bounds. */
    void setBufferLimit(int flowIndex, long byteCount);

    /** Hands over the next epoch, which has drained. The worker stages its segments. */
    void acknowledgeEpoch(TaskCheckpoint checkpoint);

    /** Reports memory pressure that only a checkpoint relieves; at most once per epoch. */
    void requestCheckpoint();

    /** Reports that the task has stopped. */
    void reportFailure(Failure failure);
}
