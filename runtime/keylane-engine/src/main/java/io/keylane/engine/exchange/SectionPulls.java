package io.keylane.engine.exchange;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.LaneSchedule;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.stateclient.ClientContext;
import io.keylane.stateclient.SectionReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The streams of a lane that gets its remote records from storage. A section also has the grants of its sender, so the lanes send each other no
 * frames, except:
 *
 * <ul>
 *   <li>around aligned epochs, which admit uncommitted records;
 *   <li>between two lanes of which one has exhausted a grant of the other. Grants double per round trip, which storage triples;
 *   <li>to and from a lane that has moved to another process.
 * </ul>
 *
 * <p>Thread ownership: the main loop.
 */
final class SectionPulls implements SectionReader.Receiver {
    /** Frames continue for this many epochs after their cause, so that they do not stop within a series of causes. */
    private static final int TRAILING_EPOCH_COUNT = 4;

    /** About 2 s. A lane that cannot read an older epoch closes none, so that the leader notices it. */
    private static final int TOLERATED_LAG_EPOCH_COUNT = 64;

    private final int workerIndex;
    private final ExchangeInbox inbox;
    private final CommitNotices notices;
    private final IntFunction<PeerStream> getFrameStream;
    private final PeerPaths.Listener listener;
    private final ReceiverWaits waits;

    /** Without the lanes that have moved. */
    private final Map<Integer, SectionStream> streamsByPeer = new LinkedHashMap<>();

    /** Only a directive names the attempt of a commit. */
    private final CheckpointId[] recordedCommits;

    /** All peers get frames through this epoch. */
    private long pushedEpoch;

    private @Nullable SectionReader reader;

    SectionPulls(
            EventLoop loop,
            ControlMessage.Assignment assignment,
            int workerIndex,
            ExchangeInbox inbox,
            CommitNotices notices,
            IntFunction<PeerStream> getFrameStream,
            PeerPaths.Listener listener) {
        this.workerIndex = workerIndex;
        this.inbox = inbox;
        this.notices = notices;
        this.getFrameStream = getFrameStream;
        this.listener = listener;
        int laneCount = assignment.workers().size();
        long parentEpoch = assignment.parent().epoch();
        IntStream.range(0, laneCount)
                .filter(peerIndex -> peerIndex != workerIndex)
                .forEach(peerIndex -> streamsByPeer.put(
                        peerIndex,
                        new SectionStream(
                                parentEpoch,
                                element -> getFrameStream.apply(peerIndex).sendElement(element),
                                element -> listener.handleElement(peerIndex, element))));
        waits = new ReceiverWaits(loop, laneCount);
        recordedCommits = new CheckpointId[laneCount];
        Arrays.fill(recordedCommits, CheckpointId.INITIAL);
        inbox.setToleratedLag(TOLERATED_LAG_EPOCH_COUNT);
        alignEpochs(parentEpoch + 1, parentEpoch + 1);
    }

    SectionReader createReader(ClientContext context, ControlMessage.Assignment assignment) {
        int[] firstShards = new TaskLocations(assignment.workers()).findFirstShards(assignment.keyGroupOwners());
        reader = new SectionReader(context, assignment.placement(), workerIndex, firstShards, this);
        return reader;
    }

    ReceiverWaits getWaits() {
        return waits;
    }

    void sendElement(int peerIndex, StreamElement element) {
        SectionStream stream = streamsByPeer.get(peerIndex);
        if (stream == null) {
            getFrameStream.apply(peerIndex).sendElement(element);
        } else {
            stream.sendElement(element);
        }
    }

    void receiveFrame(int senderIndex, StreamElement element) {
        waits.recordFrame(senderIndex);
        SectionStream stream = streamsByPeer.get(senderIndex);
        if (stream == null) {
            listener.handleElement(senderIndex, element);
        } else {
            stream.receiveFrame(element);
        }
    }

    /** The peers need the committed epochs before the pushed ones, and an aligned epoch sends no commit notice until it has theirs. */
    void alignEpochs(long epoch, long openEpoch) {
        boolean wasPushing = isPushedToAll(openEpoch);
        pushedEpoch = Math.max(pushedEpoch, epoch + TRAILING_EPOCH_COUNT);
        streamsByPeer.values().forEach(stream -> stream.pushThrough(pushedEpoch));
        if (reader != null && !wasPushing && isPushedToAll(openEpoch)) {
            reader.announceCommit(notices.getCommit());
        }
    }

    boolean isPushedToAll(long epoch) {
        return epoch <= pushedEpoch;
    }

    /** The local sources have exhausted a grant of the peer in {@code openEpoch}. */
    void requestGrants(int peerIndex, long openEpoch) {
        getFrameStream.apply(peerIndex).requestGrants(openEpoch);
        pushToPeer(peerIndex, openEpoch);
    }

    void pushToPeer(int peerIndex, long openEpoch) {
        SectionStream stream = streamsByPeer.get(peerIndex);
        if (stream != null) {
            stream.pushThrough(openEpoch + TRAILING_EPOCH_COUNT);
        }
    }

    void removePeer(int peerIndex) {
        streamsByPeer.remove(peerIndex);
        if (reader != null) {
            reader.removeSender(peerIndex);
        }
    }

    /** Tells the replicas of the last commit if one of {@code waitingPeers} gets no frames, and removes those lanes. */
    void announceCommit(BitSet waitingPeers, long openEpoch) {
        int waitingCount = waitingPeers.cardinality();
        streamsByPeer.forEach((peerIndex, stream) -> {
            if (!stream.isPushed(openEpoch)) {
                waitingPeers.clear(peerIndex);
            }
        });
        if (reader != null && waitingPeers.cardinality() < waitingCount) {
            reader.announceCommit(notices.getCommit());
        }
    }

    void releaseElements(long committedEpoch) {
        streamsByPeer.values().forEach(stream -> stream.releaseElements(committedEpoch));
    }

    void applyDirective(ControlMessage.WorkerDirective directive) {
        LaneSchedule schedule = directive.schedule();
        if (reader != null && schedule != null) {
            reader.setEpochInterval(schedule.intervalNanos());
        }
        for (int index = 0; index < recordedCommits.length; index++) {
            var commit = new CheckpointId(directive.completed().attempt(), directive.getCommittedEpoch(index));
            recordedCommits[index] = commit.isAfter(recordedCommits[index]) ? commit : recordedCommits[index];
        }
    }

    @Override
    public long getReceivedEpoch(int senderIndex) {
        return Objects.requireNonNull(streamsByPeer.get(senderIndex)).getReceivedEpoch();
    }

    @Override
    public CheckpointId getKnownCommit(int senderIndex) {
        return recordedCommits[senderIndex];
    }

    @Override
    public boolean isAwaited(int senderIndex) {
        SectionStream stream = streamsByPeer.get(senderIndex);
        return stream != null
                && (stream.hasEarlyFrames() || (!stream.isPeerPushing() && inbox.isBarrierWaitingFor(senderIndex)));
    }

    @Override
    public boolean hasRemoteOutput() {
        return notices.hasRemoteOutput();
    }

    @Override
    public void receiveSection(int senderIndex, long epoch, byte[] bytes) {
        SectionStream stream = streamsByPeer.get(senderIndex);
        if (stream == null) {
            return;
        }
        inbox.raiseCommittedEpoch(senderIndex, epoch);
        if (stream.needsSection(epoch)) {
            ExchangeSection section = ExchangeSection.decodeSection(bytes, epoch);
            ExchangeSection.Receipt receipt = section.receipt();
            getFrameStream.apply(senderIndex).releaseElements(receipt.frameCount(), receipt.committedCursor());
            notices.setPeerOutput(senderIndex, receipt.hasRemoteOutput());
            waits.recordReceipt(senderIndex, receipt);
            stream.receiveSection(section.element());
        }
    }
}
