package io.keylane.engine.exchange;

import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The exchange log, as the source of the committed epochs that one receiver lacks. */
public interface LoggedEpochs {
    /** {@code onFinished} receives the chunks by epoch; at once, if the sender has committed nothing after {@code afterEpoch}. */
    void readEpochs(int senderIndex, long afterEpoch, Consumer<Map<Long, List<RecordChunk>>> onFinished);
}
