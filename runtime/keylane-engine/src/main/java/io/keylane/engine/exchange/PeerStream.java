package io.keylane.engine.exchange;

import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import io.keylane.protocol.runtime.Transport;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Both directions of the stream to one remote worker. The transport delivers its frames in order, unless a session reset
 * intervenes. So a frame is kept until one in the other direction confirms it, and is sent again only after a reset.
 * Thread ownership: the main loop.
 */
final class PeerStream {
    private final Transport transport;
    private final ExchangeMessage.Sender sender;
    private final String peerName;
    private final int peerIndex;
    private final LongSupplier getCommittedCursor;
    private final CommitNotices notices;
    private final boolean retainsElements;
    private final Consumer<StreamElement> receiver;

    /** With local recovery, the sent elements that the peer may not have committed. */
    private final ArrayDeque<StreamElement> uncommittedElements = new ArrayDeque<>();

    private final ArrayDeque<ExchangeMessage.Frame> unconfirmedFrames = new ArrayDeque<>();
    private long sentFrameCount;
    private long exhaustedEpoch;
    private long receivedFrameCount;

    PeerStream(
            Transport transport,
            ControlMessage.Assignment assignment,
            int workerIndex,
            int exchangeIndex,
            int peerIndex,
            LongSupplier getCommittedCursor,
            CommitNotices notices,
            Consumer<StreamElement> receiver) {
        int attempt = Math.max(assignment.getStartAttempt(workerIndex), assignment.getStartAttempt(peerIndex));
        this.transport = transport;
        this.sender = new ExchangeMessage.Sender(assignment.jobId(), attempt, workerIndex, exchangeIndex);
        this.peerName = assignment.workers().get(peerIndex).endpoint().name();
        this.peerIndex = peerIndex;
        this.getCommittedCursor = getCommittedCursor;
        this.notices = notices;
        this.retainsElements = assignment.lanes() != null;
        this.receiver = receiver;
    }

    /** Receives each element, also one that no frame carries. */
    void retainElement(StreamElement element) {
        if (retainsElements) {
            uncommittedElements.addLast(element);
        }
    }

    void sendElement(StreamElement element) {
        var frame = new ExchangeMessage.Frame(
                sender,
                receivedFrameCount,
                sentFrameCount++,
                element,
                peerIndex,
                getCommittedCursor.getAsLong(),
                notices.getCommit().epoch(),
                notices.hasRemoteOutput(),
                element.epoch() <= exhaustedEpoch);
        unconfirmedFrames.addLast(frame);
        transport.sendMessage(peerName, frame);
    }

    void handleSessionReset(String nodeName) {
        if (nodeName.equals(peerName)) {
            unconfirmedFrames.forEach(frame -> transport.sendMessage(peerName, frame));
        }
    }

    /** Returns the sent elements after the peer's committed {@code cursor}. */
    List<StreamElement> listElementsAfter(long cursor) {
        return uncommittedElements.stream()
                .filter(element -> element.epoch() > cursor)
                .toList();
    }

    /** Makes the frames through {@code epoch} ask for frames in return. */
    void requestGrants(long epoch) {
        exhaustedEpoch = epoch;
    }

    long getReceivedFrameCount() {
        return receivedFrameCount;
    }

    /** The peer has received the first {@code frameCount} frames, and committed the epochs through {@code cursor}. */
    void releaseElements(long frameCount, long cursor) {
        while (!uncommittedElements.isEmpty() && uncommittedElements.getFirst().epoch() <= cursor) {
            uncommittedElements.removeFirst();
        }
        while (!unconfirmedFrames.isEmpty() && unconfirmedFrames.getFirst().sequenceNumber() < frameCount) {
            unconfirmedFrames.removeFirst();
        }
    }

    void handleFrame(ExchangeMessage.Frame frame) {
        if (frame.sender().attempt() != sender.attempt() || frame.receiverIndex() != sender.workerIndex()) {
            return;
        }
        releaseElements(frame.receivedFrameCount(), frame.committedCursor());
        if (frame.sequenceNumber() == receivedFrameCount) {
            receivedFrameCount++;
            notices.setPeerOutput(peerIndex, frame.hasRemoteOutput());
            receiver.accept(frame.element());
        }
    }
}
