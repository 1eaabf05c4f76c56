package io.keylane.engine.exchange;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.stateclient.SectionReader;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * The streams of a lane that gets its remote records from storage. A section also has the grants of its sender, so the lanes send each other no
 * frames, except:
 *
 * <ul>
 *   <li>around aligned epochs, which admit uncommitted records;
 *   <li>between two lanes of which one has exhausted a grant of the other. Grants double per round trip, which storage triples.
 * </ul>
 *
 * <p>Thread ownership: the main loop.
 */
final class SectionPulls implements SectionReader.Receiver {
    /** Frames continue for this many epochs after their cause, so that they do not stop within a series of causes. */
    private static final int TRAILING_EPOCH_COUNT = 4;

    /** About 2 s. A lane that cannot read an older epoch closes none, so that the leader notices it. */
    private static final int TOLERATED_LAG_EPOCH_COUNT = 64;

    private final int attempt;
    private final int workerIndex;
    private final ExchangeInbox inbox;
    private final CommitNotices notices;
    private final IntFunction<PeerStream> getFrameStream;
    private final List<SectionStream> streams;
    private final ReceiverWaits waits;

    /** {@code receiver} gets the elements of each sender in order, and the sender's index. */
    SectionPulls(
            EventLoop loop,
            ControlMessage.Assignment assignment,
            int workerIndex,
            ExchangeInbox inbox,
            CommitNotices notices,
            IntFunction<PeerStream> getFrameStream,
            ObjIntConsumer<StreamElement> receiver) {
        this.notices = notices;
        this.attempt = assignment.attempt();
        this.workerIndex = workerIndex;
        this.inbox = inbox;
        this.getFrameStream = getFrameStream;
        streams = IntStream.range(0, assignment.workers().size())
                .mapToObj(peerIndex -> new SectionStream(
                        assignment.parent().epoch(),
                        element -> getFrameStream.apply(peerIndex).sendElement(element),
                        element -> receiver.accept(element, peerIndex)))
                .toList();
        waits = new ReceiverWaits(loop, streams.size());
        inbox.setToleratedLag(TOLERATED_LAG_EPOCH_COUNT);
        alignEpochs(assignment.parent().epoch() + 1);
    }

    SectionStream getStream(int peerIndex) {
        return streams.get(peerIndex);
    }

    ReceiverWaits getWaits() {
        return waits;
    }

    void alignEpochs(long epoch) {
        streams.forEach(stream -> stream.pushThrough(epoch + TRAILING_EPOCH_COUNT));
    }

    /** The local sources have exhausted a grant of the peer in {@code openEpoch}. */
    void requestGrants(int peerIndex, long openEpoch) {
        getFrameStream.apply(peerIndex).requestGrants(openEpoch);
        pushToPeer(peerIndex, openEpoch);
    }

    void pushToPeer(int peerIndex, long openEpoch) {
        getStream(peerIndex).pushThrough(openEpoch + TRAILING_EPOCH_COUNT);
    }

    void receiveFrame(int senderIndex, StreamElement element) {
        waits.recordFrame(senderIndex);
        getStream(senderIndex).receiveFrame(element);
    }

    boolean isPushedToAll(long epoch) {
        return getStream(workerIndex).isPushed(epoch);
    }

    void recordCommit(long epoch) {
        streams.forEach(stream -> stream.releaseElements(epoch));
    }

    @Override
    public long getReceivedEpoch(int senderIndex) {
        return getStream(senderIndex).getReceivedEpoch();
    }

    @Override
    public CheckpointId getKnownCommit(int senderIndex) {
        return new CheckpointId(attempt, inbox.getCommittedEpoch(senderIndex));
    }

    @Override
    public boolean isAwaited(int senderIndex) {
        SectionStream stream = getStream(senderIndex);
        return stream.hasEarlyFrames() || (!stream.isPeerPushing() && inbox.isBarrierWaitingFor(senderIndex));
    }

    @Override
    public boolean hasRemoteOutput() {
        return notices.hasRemoteOutput();
    }

    @Override
    public void receiveSection(int senderIndex, long epoch, byte[] bytes) {
        inbox.raiseCommittedEpoch(senderIndex, epoch);
        if (getStream(senderIndex).needsSection(epoch)) {
            ExchangeSection section = ExchangeSection.decodeSection(bytes, epoch);
            getFrameStream.apply(senderIndex).confirmFrames(section.receipt().frameCount());
            notices.setPeerOutput(senderIndex, section.receipt().hasRemoteOutput());
            waits.recordReceipt(senderIndex, section.receipt());
            getStream(senderIndex).receiveSection(section.element());
        }
    }
}
