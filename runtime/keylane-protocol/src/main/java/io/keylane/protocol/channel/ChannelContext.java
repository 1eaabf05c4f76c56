package io.keylane.protocol.channel;

import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.MessageHandler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the channels of one process share. */
final class ChannelContext {
    final EventLoop loop;
    final Network network;
    final TransportCounters counters = new TransportCounters();
    volatile @Nullable MessageHandler handler;
    private long lastSequenceNumber;

    ChannelContext(EventLoop loop, Network network) {
        this.loop = loop;
        this.network = network;
    }

    /** Only the main loop calls it. */
    long takeSequenceNumber() {
        return ++lastSequenceNumber;
    }

    void callHandler(Consumer<MessageHandler> call) {
        MessageHandler currentHandler = handler;
        if (currentHandler != null) {
            call.accept(currentHandler);
        }
    }
}
