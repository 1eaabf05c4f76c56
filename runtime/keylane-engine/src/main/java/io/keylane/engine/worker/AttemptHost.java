package io.keylane.engine.worker;

import io.keylane.protocol.message.ExchangeMessage;
import java.util.function.Consumer;

/**
 * The calls of an {@link Attempt} to its worker.
 *
 * @param localReceiver receives the frames for the worker's other lane
 */
record AttemptHost(Runnable onReportChanged, Consumer<ExchangeMessage> localReceiver) {}
