package io.keylane.engine.exchange;

import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import java.util.List;

/** The exchange, as a replay uses it. */
public interface ReplayTarget {
    /** Returns the epoch of the next chunk. */
    long getOpenEpoch();

    /** Returns the unused grant of one flow of one task, which is negative if it is exceeded. */
    long getFreeBytes(int task, int flowIndex);

    void replayChunks(List<RecordChunk> chunks);

    /** Follows the last chunk. Until then, the worker sends no watermark. */
    void finishReplay();
}
