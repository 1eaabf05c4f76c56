package io.keylane.engine.exchange;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage.AdmissionToken;
import io.keylane.protocol.message.ExchangeMessage.Frame;
import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.Transport;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Carries the elements between one lane and all others: in frames, and between elastic lanes also in sections. Each peer's elements arrive
 * once and in order.
 *
 * <p>Thread ownership: the main loop.
 */
final class PeerPaths {
    interface Listener {
        /** Receives that of each frame, also if a section has already delivered its element. */
        void handleToken(int senderIndex, @Nullable AdmissionToken token);

        void handleElement(int senderIndex, StreamElement element);
    }

    private final Transport transport;
    private final int workerIndex;
    private final int exchangeIndex;
    private final Listener listener;
    private final CommitNotices notices;
    private final Map<Integer, PeerStream> streamsByWorkerIndex = new LinkedHashMap<>();

    /** Null if all epochs are aligned. */
    private final @Nullable ExchangeInbox inbox;

    /** Null if all epochs are aligned, or there is no other lane. */
    private final @Nullable SectionWriter sections;

    /** Null if all records travel in frames. */
    private final @Nullable SectionPulls pulls;

    PeerPaths(
            Environment environment,
            ControlMessage.Assignment assignment,
            int workerIndex,
            int exchangeIndex,
            ExchangeSettings settings,
            @Nullable ExchangeInbox inbox,
            Listener listener) {
        this.transport = environment.getTransport();
        this.workerIndex = workerIndex;
        this.exchangeIndex = exchangeIndex;
        this.inbox = inbox;
        this.listener = listener;
        int laneCount = assignment.workers().size();
        notices = new CommitNotices(environment.getMainLoop(), laneCount);
        sections = inbox != null && laneCount > 1 ? new SectionWriter(laneCount, workerIndex) : null;
        // The logged grants count the bytes of a moved lane's former process.
        pulls = inbox != null && laneCount > settings.maxPushingLaneCount() && !assignment.isContinuation()
                ? new SectionPulls(
                        environment.getMainLoop(), assignment, workerIndex, inbox, notices, this::getStream, listener)
                : null;
        for (int peerIndex = 0; peerIndex < laneCount; peerIndex++) {
            if (peerIndex != workerIndex) {
                createStream(assignment, peerIndex);
            }
        }
    }

    CommitNotices getNotices() {
        return notices;
    }

    @Nullable
    SectionPulls findPulls() {
        return pulls;
    }

    void sendElement(int peerIndex, StreamElement element) {
        if (sections != null) {
            sections.addElement(peerIndex, element);
        }
        if (!element.chunks().isEmpty()) {
            notices.recordSentRecords(peerIndex, element.epoch());
        }
        resendElement(peerIndex, element);
    }

    /** Sends an element that is already in a section. */
    void resendElement(int peerIndex, StreamElement element) {
        getStream(peerIndex).retainElement(element);
        if (pulls == null) {
            getStream(peerIndex).sendElement(element);
        } else {
            pulls.sendElement(peerIndex, element);
        }
    }

    void addEffectCounts(long epoch, byte[] counts) {
        Objects.requireNonNull(sections).addEffectCounts(epoch, counts);
    }

    /** Follows the elements that close {@code epoch}. */
    void closeEpoch(long epoch) {
        if (sections != null) {
            sections.closeEpoch(epoch, this::createReceipt);
        }
        if (pulls != null) {
            pulls.getWaits().recordBarrier(epoch);
        }
    }

    /** Removes and returns the sections of the oldest closed epoch, which may be none. */
    List<byte[]> takeSections() {
        return sections == null ? List.of() : sections.takeSections();
    }

    /** Returns the lanes that wait for {@code commit}, and need a frame for it. Storage tells the others. */
    BitSet announceCommit(CheckpointId commit, long openEpoch) {
        BitSet waitingPeers = notices.raiseCommit(commit);
        waitingPeers.clear(workerIndex);
        if (pulls != null) {
            pulls.announceCommit(waitingPeers, openEpoch);
        }
        return waitingPeers;
    }

    /** Connects to the new process of a moved lane, and returns the elements after its committed {@code cursor}. */
    List<StreamElement> replacePeer(ControlMessage.Assignment continuation, int peerIndex, long cursor) {
        List<StreamElement> elements = getStream(peerIndex).listElementsAfter(cursor);
        createStream(continuation, peerIndex);
        if (pulls != null) {
            pulls.removePeer(peerIndex);
        }
        return elements;
    }

    void handleFrame(Frame frame, long openEpoch) {
        int senderIndex = frame.sender().workerIndex();
        PeerStream stream = streamsByWorkerIndex.get(senderIndex);
        if (stream == null) {
            return;
        }
        if (pulls != null && frame.needsGrants()) {
            pulls.pushToPeer(senderIndex, openEpoch);
        }
        stream.handleFrame(frame);
        if (inbox != null) {
            inbox.raiseCommittedEpoch(senderIndex, frame.committedEpoch());
        }
    }

    void handleSessionReset(String nodeName) {
        streamsByWorkerIndex.values().forEach(stream -> stream.handleSessionReset(nodeName));
    }

    private ExchangeSection.Receipt createReceipt(int peerIndex) {
        return Objects.requireNonNull(inbox)
                .createReceipt(peerIndex, getStream(peerIndex).getReceivedFrameCount(), notices.hasRemoteOutput());
    }

    private void createStream(ControlMessage.Assignment assignment, int peerIndex) {
        streamsByWorkerIndex.put(
                peerIndex,
                new PeerStream(
                        transport,
                        assignment,
                        workerIndex,
                        exchangeIndex,
                        peerIndex,
                        () -> inbox == null ? 0 : inbox.getCommittedCursor(peerIndex),
                        notices,
                        element -> receiveFrame(peerIndex, element)));
    }

    private void receiveFrame(int senderIndex, StreamElement element) {
        listener.handleToken(senderIndex, element.token());
        if (pulls == null) {
            listener.handleElement(senderIndex, element);
        } else {
            pulls.receiveFrame(senderIndex, element);
        }
    }

    private PeerStream getStream(int peerIndex) {
        return Objects.requireNonNull(streamsByWorkerIndex.get(peerIndex));
    }
}
