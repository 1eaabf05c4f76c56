package io.keylane.engine.exchange;

import io.keylane.protocol.message.ExchangeMessage;

/**
 * A local task as the exchange sees it. The methods are called on the main loop, must not call back, and mean the same as
 * those of {@link io.keylane.engine.task.TaskInput}.
 */
public interface ExchangeReceiver {
    void receiveChunk(int senderIndex, ExchangeMessage.RecordChunk chunk);

    void receiveWatermark(long watermark);

    void receiveBarrier(long epoch);

    void grantOutputCredit(long byteCount);
}
