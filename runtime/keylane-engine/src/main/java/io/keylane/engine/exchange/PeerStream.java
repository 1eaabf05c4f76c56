package io.keylane.engine.exchange;

import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import io.keylane.protocol.runtime.Transport;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Both directions of the stream to one remote worker. The transport delivers its frames in order, unless a session reset
 * intervenes. So a frame is kept until one in the other direction confirms it, and is sent again only after a reset.
 * Thread ownership: the main loop.
 */
final class PeerStream {
    private final Transport transport;
    private final ExchangeMessage.Sender sender;
    private final String peerName;
    private final Consumer<StreamElement> receiver;
    private final ArrayDeque<ExchangeMessage.Frame> unconfirmedFrames = new ArrayDeque<>();
    private long sentFrameCount;
    private long receivedFrameCount;

    PeerStream(Transport transport, ExchangeMessage.Sender sender, String peerName, Consumer<StreamElement> receiver) {
        this.transport = transport;
        this.sender = sender;
        this.peerName = peerName;
        this.receiver = receiver;
    }

    void sendElement(StreamElement element) {
        var frame = new ExchangeMessage.Frame(sender, receivedFrameCount, sentFrameCount++, element);
        unconfirmedFrames.addLast(frame);
        transport.sendMessage(peerName, frame);
    }

    void handleSessionReset(String nodeName) {
        if (nodeName.equals(peerName)) {
            unconfirmedFrames.forEach(frame -> transport.sendMessage(peerName, frame));
        }
    }

    void handleFrame(ExchangeMessage.Frame frame) {
        while (!unconfirmedFrames.isEmpty()
                && unconfirmedFrames.getFirst().sequenceNumber() < frame.receivedFrameCount()) {
            unconfirmedFrames.removeFirst();
        }
        if (frame.sequenceNumber() == receivedFrameCount) {
            receivedFrameCount++;
            receiver.accept(frame.element());
        }
    }
}
