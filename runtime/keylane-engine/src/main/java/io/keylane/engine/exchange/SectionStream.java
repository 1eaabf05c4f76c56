package io.keylane.engine.exchange;

import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Both directions between two lanes that pull each other's sections, and push frames only for some epochs.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A lane pushes all elements of an epoch, or none. Each epoch before a pushed one is pushed too, or committed.
 *   <li>A lane takes each epoch from the one path that starts it first, and the epochs in order.
 * </ul>
 *
 * <p>Thread ownership: the main loop.
 */
final class SectionStream {
    private final Consumer<StreamElement> frameSender;
    private final Consumer<StreamElement> receiver;

    /** Those of the uncommitted epochs that are not pushed so far. */
    private final ArrayDeque<StreamElement> unsentElements = new ArrayDeque<>();

    /** The pushed elements that wait for the sections before them. */
    private final ArrayDeque<StreamElement> earlyElements = new ArrayDeque<>();

    private long pushedEpoch;
    private long receivedEpoch;

    /** Whether the last element has come in a frame, and whether it has left its epoch open. */
    private boolean isPeerPushing;

    private boolean hasPartialEpoch;

    SectionStream(long parentEpoch, Consumer<StreamElement> frameSender, Consumer<StreamElement> receiver) {
        this.frameSender = frameSender;
        this.receiver = receiver;
        receivedEpoch = parentEpoch;
    }

    void sendElement(StreamElement element) {
        unsentElements.addLast(element);
        pushThrough(pushedEpoch);
    }

    /** Pushes the uncommitted and the future epochs through {@code epoch}. */
    void pushThrough(long epoch) {
        pushedEpoch = Math.max(pushedEpoch, epoch);
        while (!unsentElements.isEmpty() && unsentElements.getFirst().epoch() <= pushedEpoch) {
            frameSender.accept(unsentElements.removeFirst());
        }
    }

    boolean isPushed(long epoch) {
        return epoch <= pushedEpoch;
    }

    /** The peer can pull the epochs through {@code committedEpoch}. */
    void releaseElements(long committedEpoch) {
        while (!unsentElements.isEmpty() && unsentElements.getFirst().epoch() <= committedEpoch) {
            unsentElements.removeFirst();
        }
    }

    void receiveFrame(StreamElement element) {
        earlyElements.addLast(element);
        acceptFrames();
    }

    boolean needsSection(long epoch) {
        return epoch == receivedEpoch + 1 && !hasPartialEpoch;
    }

    /** Requires {@link #needsSection}. */
    void receiveSection(StreamElement element) {
        acceptElement(element, false);
        acceptFrames();
    }

    long getReceivedEpoch() {
        return receivedEpoch;
    }

    boolean hasEarlyFrames() {
        return !earlyElements.isEmpty();
    }

    boolean isPeerPushing() {
        return isPeerPushing;
    }

    private void acceptFrames() {
        while (!earlyElements.isEmpty() && earlyElements.getFirst().epoch() <= receivedEpoch + 1) {
            StreamElement element = earlyElements.removeFirst();
            if (element.epoch() > receivedEpoch) {
                acceptElement(element, true);
            }
        }
    }

    private void acceptElement(StreamElement element, boolean isFrame) {
        isPeerPushing = isFrame;
        hasPartialEpoch = !element.closesEpoch();
        receivedEpoch += element.closesEpoch() ? 1 : 0;
        receiver.accept(element);
    }
}
