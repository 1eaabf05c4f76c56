package io.keylane.engine.task;

import io.keylane.engine.exchange.ExchangeReceiver;
import io.keylane.protocol.KeyReport;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** What a worker tells a task. Each method must be called on the task's loop. */
public interface TaskInput {
    void start();

    /** Makes the task's sources close each epoch up to {@code epoch}. */
    void triggerCheckpoint(long epoch);

    /** Only a job with chained keyed operators has an {@code exchangeIndex} above 0. */
    ExchangeReceiver getReceiver(int exchangeIndex);

    void completeCheckpoint(long epoch);

    /** Passes, by source, the highest watermark of a partition at a completed checkpoint. */
    void raiseSourceWatermarks(Map<String, Long> watermarks);

    /** All receivers have committed the records that the task has logged through {@code appliedEpoch}. */
    void releaseWatermarks(long appliedEpoch);

    /** Pauses or resumes sources, timers and the return of input credit. Barriers and received records continue. */
    void setPaused(boolean isPaused);

    /** Pauses only the sources and timers, so that the task keeps granting credit. */
    void setReplaying(boolean isReplaying);

    /** Exempts the sources of {@code flowIndexes} from {@link #setReplaying}. The set must not change afterwards. */
    void setResumedFlows(BitSet flowIndexes);

    /** Returns the keyed records that one key group has received. Any thread may call it; the value may be slightly old. */
    long getRecordCount(int keyGroup);

    /** Any thread may call it. */
    SourceState getSourceState();

    /** Returns the slowest and the hottest keys of the last second. Any thread may call it. */
    List<KeyReport> getKeyReports();

    /** Ends the task and removes its meters. The listener is not called again. */
    void close();
}
