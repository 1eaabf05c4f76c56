package io.keylane.engine.task;

import io.keylane.protocol.KeyReport;
import io.keylane.protocol.message.ExchangeMessage;
import java.util.List;

/** What a worker tells a task. Each method must be called on the task's loop. */
public interface TaskInput {
    void start();

    /** Makes the task's sources close each epoch up to {@code epoch}. */
    void triggerCheckpoint(long epoch);

    /** Delivers records from the exchange. A chunk may arrive before the barriers of earlier epochs. */
    void receiveChunk(int senderIndex, ExchangeMessage.RecordChunk chunk);

    /**
     * Delivers the job's watermark, in the epoch after the last barrier. It must derive only from records of that
     * epoch or earlier ones, and all chunks with such records must have been delivered.
     */
    void receiveWatermark(long watermark);

    /** Delivers the aligned barrier of the next epoch, after all chunks of that epoch. */
    void receiveBarrier(long epoch);

    void completeCheckpoint(long epoch);

    /**
     * Lets the task emit {@code byteCount} more chunk bytes, or fewer if it is negative. It starts with {@link TaskLimits#outputCreditBytes}.
     */
    void grantOutputCredit(long byteCount);

    /** Pauses or resumes sources, timers and the return of input credit. Barriers and received records continue. */
    void setPaused(boolean isPaused);

    /** Returns the keyed records that one key group has received. Any thread may call it; the value may be slightly old. */
    long getRecordCount(int keyGroup);

    /** Returns the slowest and the hottest keys of the last second. Any thread may call it. */
    List<KeyReport> getKeyReports();

    /** Ends the task and removes its meters. The listener is not called again. */
    void close();
}
