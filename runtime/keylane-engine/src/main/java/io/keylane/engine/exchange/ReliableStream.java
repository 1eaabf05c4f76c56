package io.keylane.engine.exchange;

import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Both directions of the stream to one remote worker. Elements arrive exactly once and in order, over a transport that
 * loses, duplicates and reorders. Flow control in {@link Exchange} bounds its buffers. Thread ownership: the main loop.
 */
final class ReliableStream {
    /** Added to a frame's size, so that one timeout resends a bounded number of empty frames. */
    private static final int FRAME_OVERHEAD_BYTES = 1 << 10;

    /** An acknowledgment waits for a frame that carries it for this fraction of the retransmit timeout. */
    private static final int ACKNOWLEDGMENT_DELAY_DIVISOR = 3;

    private record SentElement(long sequenceNumber, StreamElement element, long sentNanos) {}

    private final Environment environment;
    private final EventLoop loop;
    private final ExchangeSettings settings;
    private final ExchangeMessage.Sender sender;
    private final String peerName;
    private final Consumer<StreamElement> receiver;
    private final ArrayDeque<SentElement> unacknowledgedElements = new ArrayDeque<>();
    private final Map<Long, StreamElement> earlyElements = new HashMap<>();
    private long sentFrameCount;
    private long receivedFrameCount;

    /** The sequence number after the last retransmission, until that is acknowledged; otherwise 0. */
    private long retransmittedFrameCount;

    private long waitStartNanos;
    private long timeoutNanos;
    private boolean isRetransmitScheduled;
    private boolean isAcknowledgmentScheduled;
    private boolean needsAcknowledgment;
    private long acknowledgmentDeadlineNanos;
    private boolean isClosed;

    ReliableStream(
            Environment environment,
            ExchangeSettings settings,
            ExchangeMessage.Sender sender,
            String peerName,
            Consumer<StreamElement> receiver) {
        this.environment = environment;
        this.loop = environment.getMainLoop();
        this.settings = settings;
        this.sender = sender;
        this.peerName = peerName;
        this.receiver = receiver;
        this.timeoutNanos = settings.retransmitTimeoutNanos();
    }

    void sendElement(StreamElement element) {
        var sentElement = new SentElement(sentFrameCount++, element, loop.getNanos());
        if (unacknowledgedElements.isEmpty()) {
            waitStartNanos = sentElement.sentNanos();
        }
        unacknowledgedElements.addLast(sentElement);
        sendFrame(sentElement);
        scheduleRetransmit(timeoutNanos);
    }

    void handleMessage(ExchangeMessage message) {
        handleAcknowledgment(message.receivedFrameCount());
        if (message instanceof ExchangeMessage.Frame frame) {
            // A duplicate is acknowledged too, because it means that an acknowledgment was lost.
            requestAcknowledgment();
            if (frame.sequenceNumber() > receivedFrameCount) {
                earlyElements.put(frame.sequenceNumber(), frame.element());
            } else if (frame.sequenceNumber() == receivedFrameCount) {
                StreamElement element = frame.element();
                while (element != null) {
                    receivedFrameCount++;
                    receiver.accept(element);
                    element = earlyElements.isEmpty() ? null : earlyElements.remove(receivedFrameCount);
                }
            }
        }
    }

    void close() {
        isClosed = true;
    }

    private void sendFrame(SentElement sentElement) {
        sendMessage(new ExchangeMessage.Frame(
                sender, receivedFrameCount, sentElement.sequenceNumber(), sentElement.element()));
    }

    private void sendMessage(ExchangeMessage message) {
        needsAcknowledgment = false;
        environment.getTransport().sendMessage(peerName, message);
    }

    private void handleAcknowledgment(long acknowledgedFrameCount) {
        if (unacknowledgedElements.isEmpty()
                || unacknowledgedElements.getFirst().sequenceNumber() >= acknowledgedFrameCount) {
            return;
        }
        while (!unacknowledgedElements.isEmpty()
                && unacknowledgedElements.getFirst().sequenceNumber() < acknowledgedFrameCount) {
            unacknowledgedElements.removeFirst();
        }
        waitStartNanos = loop.getNanos();
        timeoutNanos = settings.retransmitTimeoutNanos();
        if (retransmittedFrameCount > 0 && acknowledgedFrameCount >= retransmittedFrameCount) {
            retransmitFrames();
        }
    }

    private void scheduleRetransmit(long delayNanos) {
        if (!isRetransmitScheduled) {
            isRetransmitScheduled = true;
            loop.schedule(delayNanos, this::checkRetransmitTimeout);
        }
    }

    private void checkRetransmitTimeout() {
        isRetransmitScheduled = false;
        if (isClosed || unacknowledgedElements.isEmpty()) {
            return;
        }
        long nowNanos = loop.getNanos();
        if (nowNanos - waitStartNanos >= timeoutNanos) {
            retransmitFrames();
            waitStartNanos = nowNanos;
            timeoutNanos = Math.min(2 * timeoutNanos, settings.maxRetransmitDelayNanos());
        }
        scheduleRetransmit(Math.min(settings.retransmitTimeoutNanos(), waitStartNanos + timeoutNanos - nowNanos));
    }

    /** Resends the oldest overdue frames. Their acknowledgment releases the next ones. */
    private void retransmitFrames() {
        long nowNanos = loop.getNanos();
        long remainingBytes = settings.maxFrameBytes();
        retransmittedFrameCount = 0;
        for (SentElement sentElement : unacknowledgedElements) {
            if (remainingBytes <= 0 || nowNanos - sentElement.sentNanos() < settings.retransmitTimeoutNanos()) {
                break;
            }
            sendFrame(sentElement);
            retransmittedFrameCount = sentElement.sequenceNumber() + 1;
            remainingBytes -= FRAME_OVERHEAD_BYTES;
            for (ExchangeMessage.RecordChunk chunk : sentElement.element().chunks()) {
                remainingBytes -= chunk.records().length;
            }
        }
    }

    private void requestAcknowledgment() {
        if (!needsAcknowledgment) {
            needsAcknowledgment = true;
            long delayNanos = settings.retransmitTimeoutNanos() / ACKNOWLEDGMENT_DELAY_DIVISOR;
            acknowledgmentDeadlineNanos = loop.getNanos() + delayNanos;
            scheduleAcknowledgment(delayNanos);
        }
    }

    private void scheduleAcknowledgment(long delayNanos) {
        if (!isAcknowledgmentScheduled) {
            isAcknowledgmentScheduled = true;
            loop.schedule(delayNanos, this::checkAcknowledgmentDeadline);
        }
    }

    private void checkAcknowledgmentDeadline() {
        isAcknowledgmentScheduled = false;
        if (isClosed || !needsAcknowledgment) {
            return;
        }
        long remainingNanos = acknowledgmentDeadlineNanos - loop.getNanos();
        if (remainingNanos > 0) {
            scheduleAcknowledgment(remainingNanos);
        } else {
            sendMessage(new ExchangeMessage.FrameAcknowledgment(sender, receivedFrameCount));
        }
    }
}
