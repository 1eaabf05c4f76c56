package io.keylane.engine.exchange;

import io.keylane.engine.flow.AdmissionTokenRing;
import io.keylane.engine.flow.FlowController;
import io.keylane.engine.flow.PendingBytes;
import io.keylane.engine.source.WatermarkEncoding;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.Transport;
import io.keylane.stateclient.ClientContext;
import io.keylane.stateclient.SectionReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One worker's end of the exchange in one attempt.
 *
 * <pre>
 * local tasks -> sendAligner -> PeerBuffer per worker -> PeerStream -> ExchangeInbox -> TaskDelivery -> local tasks
 * </pre>
 *
 * An elastic lane also stores each element in a section. If the lanes pull those, a {@link SectionStream} is at each end of the {@link PeerStream}.
 * The local worker's buffer needs no stream. Chunks and barriers never wait for credit, so a closed epoch always arrives.
 *
 * <p>Thread ownership: the main loop.
 */
public final class Exchange implements ReplayTarget {
    /**
     * The watermark of a task without event-time partitions. It holds nothing back, and if all tasks have it, the job
     * has no watermark.
     */
    public static final long NO_WATERMARK_INPUT = Long.MAX_VALUE;

    private static final int MAX_FRAME_BYTES = 1 << 20;

    private final EventLoop loop;
    private final ExchangeSettings settings;

    private TaskLocations locations;
    private final int workerIndex;
    private final int exchangeIndex;
    private final Transport transport;

    /** By moved peer, its new elements that wait while the last epochs of its former process are read from the log. */
    private final Map<Integer, List<StreamElement>> deferredElements = new HashMap<>();

    /** By worker. A moved lane, and its senders, repeat epochs. */
    private final long[] lastBarrierEpochs;

    private final List<PeerBuffer> buffers = new ArrayList<>();
    private final Map<Integer, PeerStream> streamsByWorkerIndex = new LinkedHashMap<>();
    private final ExchangeCredit credit;
    private final CommitWait commitWait;
    private final CommitNotices notices;
    private final EpochAligner sendAligner;
    private final TaskDelivery delivery;

    /** Null if all epochs are aligned. */
    private final @Nullable ExchangeInbox inbox;

    /** Null if all epochs are aligned, or there is no other lane. */
    private final @Nullable SectionWriter sections;

    /** Null if all records travel in frames. */
    private final @Nullable SectionPulls pulls;

    private long sentEpochBytes;
    private long latestWatermark = Long.MIN_VALUE;
    private long latestIdleLimit = WatermarkEncoding.NO_IDLE_LIMIT;

    private EventLoop.@Nullable ScheduledAction flushTimer;
    private @Nullable AdmissionTokenRing ring;
    private @Nullable SectionReader sectionReader;
    private Runnable onGrant = () -> {};
    private Runnable onBarrier = () -> {};
    private boolean isReplaying;
    private boolean isDueFlushScheduled;
    private boolean isClosed;

    /**
     * @param outputCreditBytes the credit with which each of {@code localTasks} starts, in each flow
     * @param capacityBytes the {@link PendingBytes} that {@code localTasks} together may buffer during a stall
     * @param maxInitialRecordCount see {@link FlowController#computeInitialBytes}; a peer's first frame corrects its grants
     */
    public Exchange(
            Environment environment,
            ControlMessage.Assignment assignment,
            int workerIndex,
            int exchangeIndex,
            List<? extends ExchangeReceiver> localTasks,
            ExchangeSettings settings,
            int flowCount,
            long outputCreditBytes,
            long capacityBytes,
            long maxInitialRecordCount,
            boolean isElastic) {
        this.loop = environment.getMainLoop();
        this.locations = new TaskLocations(assignment.workers());
        this.settings = settings;
        this.workerIndex = workerIndex;
        this.exchangeIndex = exchangeIndex;
        this.transport = environment.getTransport();
        commitWait = new CommitWait(loop);
        notices = new CommitNotices(loop, locations.getWorkerCount());
        credit = new ExchangeCredit(
                loop,
                locations,
                workerIndex,
                localTasks,
                flowCount,
                outputCreditBytes,
                capacityBytes,
                maxInitialRecordCount,
                this::computeRemoteWaitNanos,
                peerIndex -> flushInBatch(buffers.get(peerIndex)));
        if (exchangeIndex > 0) {
            assignment.partitions().stream()
                    .filter(partition -> !partition.position().hasEnded()
                            && locations.getWorkerIndex(partition.task()) == workerIndex)
                    .forEach(partition -> credit.addSourceTask(locations.getLocalIndex(partition.task())));
        }
        long firstEpoch = assignment.parent().epoch() + 1;
        sendAligner = new EpochAligner(localTasks.size(), firstEpoch, new SendListener());
        delivery = new TaskDelivery(locations, localTasks, firstEpoch);
        inbox = isElastic ? new ExchangeInbox(locations, workerIndex, flowCount, delivery) : null;
        if (inbox != null && assignment.isContinuation()) {
            inbox.inheritCursors(Objects.requireNonNull(assignment.parentVector()));
        }
        sections = inbox != null && locations.getWorkerCount() > 1
                ? new SectionWriter(locations.getWorkerCount(), workerIndex)
                : null;
        // A moved lane gets its records from the elements that its senders retain.
        if (inbox != null
                && locations.getWorkerCount() > settings.maxPushingLaneCount()
                && assignment.lanes() == null) {
            pulls = new SectionPulls(
                    loop,
                    assignment,
                    workerIndex,
                    inbox,
                    notices,
                    this::getStream,
                    (element, index) -> receiveElement(index, element));
        } else {
            pulls = null;
        }
        lastBarrierEpochs = new long[locations.getWorkerCount()];
        Arrays.fill(lastBarrierEpochs, firstEpoch - 1);
        for (int peerIndex = 0; peerIndex < locations.getWorkerCount(); peerIndex++) {
            addPeer(assignment, peerIndex, flowCount);
        }
    }

    /** Returns null unless the lanes pull their sections. */
    public @Nullable SectionReader createSectionReader(ClientContext context, ControlMessage.Assignment assignment) {
        if (pulls != null) {
            sectionReader = new SectionReader(
                    context,
                    assignment.placement(),
                    workerIndex,
                    locations.findFirstShards(assignment.keyGroupOwners()),
                    pulls);
        }
        return sectionReader;
    }

    /** Makes this exchange carry the token. Each peer gets a frame at once, because its sources wait for one. */
    public void connectTokenRing(AdmissionTokenRing tokenRing) {
        ring = tokenRing;
        streamsByWorkerIndex.keySet().forEach(peerIndex -> flushInBatch(buffers.get(peerIndex)));
    }

    /** Accepts a local task's chunks, then its source watermark, then a barrier if {@code closesEpoch}. */
    public void emitOutput(
            int localIndex, long epoch, List<RecordChunk> chunks, long watermark, long idleLimit, boolean closesEpoch) {
        sendAligner.addInput(localIndex, epoch, chunks, watermark, idleLimit, closesEpoch);
    }

    /** Accepts the effect counts of a local task, before its barrier of {@code epoch}. */
    public void addEffectCounts(long epoch, byte[] counts) {
        Objects.requireNonNull(sections).addEffectCounts(epoch, counts);
    }

    /** Sets whether a local source has a backlog. */
    public void setBacklog(boolean hasBacklog) {
        if (pulls != null) {
            pulls.getWaits().setBacklog(hasBacklog);
        }
    }

    /** Records that a local task has finished further {@link PendingBytes} from one worker. */
    public void returnInputCredit(int localIndex, int flowIndex, int senderIndex, long byteCount) {
        credit.returnInputCredit(localIndex, flowIndex, senderIndex, byteCount);
        if (inbox != null) {
            inbox.addFinishedBytes(localIndex, flowIndex, senderIndex, byteCount);
        }
    }

    /** Sets how many unfinished {@link PendingBytes} a local task accepts from all workers. */
    public void setInputLimit(int localIndex, int flowIndex, long byteCount) {
        credit.setInputLimit(localIndex, flowIndex, byteCount);
        if (inbox != null) {
            inbox.setLimit(localIndex, flowIndex, byteCount);
        }
    }

    /** Lets a replay send records from the exchange log of an earlier attempt. It must precede the tasks' output. */
    public void connectReplay(Runnable grantListener, Runnable barrierListener) {
        onGrant = grantListener;
        onBarrier = barrierListener;
        isReplaying = true;
    }

    @Override
    public long getOpenEpoch() {
        return sendAligner.getOpenEpoch();
    }

    @Override
    public long getFreeBytes(int task, int flowIndex) {
        return credit.getFreeBytes(task, flowIndex);
    }

    @Override
    public void finishReplay() {
        isReplaying = false;
    }

    @Override
    public void replayChunks(List<RecordChunk> chunks) {
        chunks.forEach(chunk -> credit.chargeTask(0, chunk));
        new SendListener().handleChunks(0, chunks);
        flushBuffers(false);
    }

    /** Makes the open epochs up to {@code epoch} wait for the barriers of all workers. */
    public void alignEpochs(long epoch) {
        if (pulls != null) {
            pulls.alignEpochs(epoch);
        }
        if (inbox != null) {
            inbox.alignEpochs(epoch);
        }
    }

    /** Replaces the pending cut by {@code epoch}, in which the local sources will read nothing; or by none if that is 0. */
    public void prepareCut(long epoch) {
        if (inbox != null) {
            inbox.prepareCut(epoch);
        }
        if (epoch > 0) {
            notices.recordCut(epoch);
        }
    }

    /** A record of another lane has produced output. */
    public void recordRemoteOutput() {
        notices.recordRemoteOutput();
    }

    /** Receives the committed epoch of each worker. */
    public void raiseCommittedEpochs(IntToLongFunction getCommittedEpoch) {
        if (inbox != null) {
            commitWait.recordCommit(getCommittedEpoch.applyAsLong(workerIndex));
            inbox.raiseCommittedEpochs(getCommittedEpoch);
        }
        if (pulls != null) {
            pulls.recordCommit(getCommittedEpoch.applyAsLong(workerIndex));
        }
    }

    /** The lane has committed {@code epoch} by its quorum. Other lanes learn of that from its next epoch, or at once if they wait. */
    public void announceLaneCommit(long epoch) {
        BitSet waitingPeers = notices.raiseCommittedEpoch(epoch);
        waitingPeers.clear(workerIndex);
        waitingPeers.stream().filter(this::isPushingTo).forEach(peerIndex -> flushInBatch(buffers.get(peerIndex)));
        if (sectionReader != null && !waitingPeers.stream().allMatch(this::isPushingTo)) {
            sectionReader.announceCommit(epoch);
        }
        raiseCommittedEpochs(index -> index == workerIndex ? epoch : 0);
    }

    /** Removes and returns the oldest closed epoch. */
    public ClosedEpoch takeClosedEpoch() {
        ClosedEpoch closed = inbox == null ? ClosedEpoch.ALIGNED : inbox.takeClosedEpoch();
        return sections == null ? closed : closed.withSections(sections.takeSections());
    }

    /**
     * Continues both directions with the new process of the lane that {@code continuation} moves. The committed epochs must be those of its
     * parent. Returns false if a local epoch depends on records that the lane has not committed.
     */
    public boolean tryReplacePeer(ControlMessage.Assignment continuation, LoggedEpochs reader) {
        ExchangeInbox epochs = Objects.requireNonNull(inbox);
        int peerIndex = Objects.requireNonNull(continuation.lanes()).findMovedIndex();
        long intactEpoch = epochs.getIntactEpoch(peerIndex);
        if (epochs.hasAdmittedAfter(peerIndex, intactEpoch) || deferredElements.containsKey(peerIndex)) {
            return false;
        }
        locations = new TaskLocations(continuation.workers());
        credit.restartPeer(peerIndex);
        for (StreamElement element : epochs.discardElementsAfter(peerIndex, intactEpoch)) {
            element.chunks().forEach(chunk -> credit.recordFormerChunk(peerIndex, chunk, true));
        }
        resendElements(continuation, peerIndex);
        List<StreamElement> deferred = new ArrayList<>();
        deferredElements.put(peerIndex, deferred);
        reader.readEpochs(peerIndex, intactEpoch, chunksByEpoch -> {
            for (long epoch = intactEpoch + 1; epoch <= continuation.parent().epoch(); epoch++) {
                List<RecordChunk> chunks = chunksByEpoch.getOrDefault(epoch, List.of());
                chunks.forEach(chunk -> credit.recordFormerChunk(peerIndex, chunk, false));
                epochs.addRecoveredEpoch(peerIndex, epoch, chunks);
            }
            deferredElements.remove(peerIndex);
            deferred.forEach(element -> epochs.addElement(peerIndex, element));
        });
        return true;
    }

    private void resendElements(ControlMessage.Assignment continuation, int peerIndex) {
        EpochVector vector = Objects.requireNonNull(continuation.parentVector());
        long cursor = vector.workers().get(peerIndex).getCursor(workerIndex);
        List<StreamElement> elements = getStream(peerIndex).listElementsAfter(cursor);
        streamsByWorkerIndex.put(peerIndex, createStream(continuation, peerIndex));
        for (StreamElement element : elements) {
            element.chunks().forEach(credit::recordResentChunk);
            getStream(peerIndex)
                    .sendElement(new StreamElement(
                            element.epoch(),
                            element.chunks(),
                            element.watermark(),
                            element.closesEpoch(),
                            credit.announceGrants(peerIndex),
                            element.idleLimit(),
                            ring == null ? null : ring.createToken(),
                            element.epochBytes()));
        }
        flushInBatch(buffers.get(peerIndex));
    }

    /** Receives a message of this attempt. */
    public void handleMessage(ExchangeMessage message) {
        PeerStream stream = streamsByWorkerIndex.get(message.sender().workerIndex());
        if (stream != null) {
            var frame = (ExchangeMessage.Frame) message;
            if (pulls != null && frame.needsGrants()) {
                pulls.pushToPeer(message.sender().workerIndex(), getOpenEpoch());
            }
            stream.handleFrame(frame);
            if (inbox != null) {
                inbox.raiseCommittedEpoch(message.sender().workerIndex(), frame.committedEpoch());
            }
        }
    }

    /** Sets how many unfinished {@link PendingBytes} a local task accepts from all workers during a stall. */
    public void setBufferLimit(int localIndex, int flowIndex, long byteCount) {
        credit.setBufferLimit(localIndex, flowIndex, byteCount);
    }

    /** Sends the worker {@code nodeName} the frames that it may lack. */
    public void handleSessionReset(String nodeName) {
        streamsByWorkerIndex.values().forEach(stream -> stream.handleSessionReset(nodeName));
    }

    /** Returns whether the local sources are denied credit. */
    public boolean isBackpressured() {
        return credit.isExhausted();
    }

    /** Names whose barrier of {@code epoch} is missing, or returns null if the tasks have received that barrier. */
    public @Nullable String describeMissingBarrier(long epoch) {
        if (sendAligner.getOpenEpoch() <= epoch) {
            return "the barrier of task " + locations.getTasks(workerIndex)[sendAligner.findUnclosedInput()];
        }
        if (delivery.getOpenEpoch() <= epoch) {
            return "the barrier of "
                    + locations.getWorkerName(
                            inbox == null ? delivery.findUnclosedSender() : inbox.findAwaitedSender());
        }
        return null;
    }

    /** Stops all timers. No other method may be called afterwards. */
    public void close() {
        isClosed = true;
        credit.close();
    }

    private PeerStream createStream(ControlMessage.Assignment assignment, int peerIndex) {
        return new PeerStream(
                transport,
                assignment,
                workerIndex,
                exchangeIndex,
                peerIndex,
                () -> inbox == null ? 0 : inbox.getCommittedCursor(peerIndex),
                notices,
                element -> receiveFrame(peerIndex, element));
    }

    private boolean isPushingTo(int peerIndex) {
        return pulls == null || pulls.getStream(peerIndex).isPushed(getOpenEpoch());
    }

    private long computeRemoteWaitNanos(int peerIndex, long nowNanos) {
        long commitWaitNanos = commitWait.getNanos(nowNanos);
        return pulls == null
                ? commitWaitNanos
                : Math.max(commitWaitNanos, pulls.getWaits().getWaitNanos(peerIndex, nowNanos));
    }

    private PeerStream getStream(int peerIndex) {
        return Objects.requireNonNull(streamsByWorkerIndex.get(peerIndex));
    }

    private void recordBarrier(int senderIndex, long epoch) {
        for (; lastBarrierEpochs[senderIndex] < epoch; lastBarrierEpochs[senderIndex]++) {
            credit.recordBarrier(senderIndex);
        }
    }

    private void addPeer(ControlMessage.Assignment assignment, int peerIndex, int flowCount) {

        Consumer<StreamElement> destination = element -> receiveFrame(peerIndex, element);
        if (peerIndex != workerIndex) {
            streamsByWorkerIndex.put(peerIndex, createStream(assignment, peerIndex));
            destination = element -> sendElement(peerIndex, element);
        }
        buffers.add(new PeerBuffer(
                flowCount * locations.getTasks(peerIndex).length,
                () -> credit.announceGrants(peerIndex),
                () -> ring == null ? null : ring.createToken(),
                destination));
    }

    private void sendElement(int peerIndex, StreamElement element) {
        if (sections != null) {
            sections.addElement(peerIndex, element);
        }
        if (!element.chunks().isEmpty()) {
            notices.recordSentRecords(peerIndex, element.epoch());
        }
        if (pulls == null) {
            getStream(peerIndex).sendElement(element);
        } else {
            pulls.getStream(peerIndex).sendElement(element);
        }
    }

    private void receiveFrame(int senderIndex, StreamElement element) {
        // A section has no token, so that of a duplicate frame counts too.
        if (ring != null && (element.token() != null || ring.isLimiting())) {
            ring.receiveToken(senderIndex, element.token());
        }
        if (pulls == null || senderIndex == workerIndex) {
            receiveElement(senderIndex, element);
        } else {
            pulls.receiveFrame(senderIndex, element);
        }
    }

    private void receiveElement(int senderIndex, StreamElement element) {
        if (element.closesEpoch()) {
            recordBarrier(senderIndex, element.epoch());
        }
        element.chunks().forEach(chunk -> credit.recordReceivedChunk(senderIndex, chunk));
        credit.applyGrants(senderIndex, element.grants());
        onGrant.run();
        if (inbox == null) {
            delivery.deliverElement(senderIndex, element);
            return;
        }
        // The token separates large records by epoch.
        if (senderIndex == workerIndex && ring != null && ring.isLimiting()) {
            alignEpochs(element.epoch());
        }
        List<StreamElement> deferred = deferredElements.get(senderIndex);
        if (deferred == null) {
            inbox.addElement(senderIndex, element);
        } else {
            deferred.add(element);
        }
    }

    private void requestExhaustedGrants() {
        if (pulls != null) {
            credit.forEachExhaustedPeer(peerIndex -> pulls.requestGrants(peerIndex, getOpenEpoch()));
        }
    }

    private void flushInBatch(PeerBuffer buffer) {
        buffer.markDue();
        if (!isDueFlushScheduled) {
            isDueFlushScheduled = true;
            loop.executeInBatch(() -> {
                isDueFlushScheduled = false;
                buffers.stream().filter(PeerBuffer::isDue).forEach(dueBuffer -> flushBuffer(dueBuffer, false));
            });
        }
    }

    private void scheduleFlush() {
        if (flushTimer == null) {
            flushTimer = loop.schedule(settings.flushDelayNanos(), () -> flushBuffers(false));
        }
    }

    private void flushBuffers(boolean closesEpoch) {
        if (flushTimer != null) {
            flushTimer.cancel();
            flushTimer = null;
        }
        buffers.forEach(buffer -> flushBuffer(buffer, closesEpoch));
    }

    private void flushBuffer(PeerBuffer buffer, boolean closesEpoch) {
        if (!isClosed) {
            buffer.flushElement(
                    sendAligner.getOpenEpoch(),
                    isReplaying ? Long.MIN_VALUE : latestWatermark,
                    latestIdleLimit,
                    closesEpoch,
                    sentEpochBytes);
        }
    }

    private final class SendListener implements EpochAligner.Listener {
        @Override
        public void handleChunks(int localIndex, List<RecordChunk> chunks) {
            for (RecordChunk chunk : chunks) {
                credit.recordSentChunk(localIndex, chunk);
                sentEpochBytes += PendingBytes.countChunk(chunk);
                int peerIndex = locations.getWorkerIndex(chunk.task());
                PeerBuffer buffer = buffers.get(peerIndex);
                long bufferedBytes = buffer.addChunk(
                        chunk.flowIndex() * locations.getTasks(peerIndex).length
                                + locations.getLocalIndex(chunk.task()),
                        chunk);
                if (buffer.getSerializedBytes() >= MAX_FRAME_BYTES) {
                    flushBuffer(buffer, false);
                } else if (buffer.getSerializedBytes() >= settings.flushBytes()
                        || bufferedBytes >= credit.getFreeBytes(chunk.task(), chunk.flowIndex())) {
                    flushInBatch(buffer);
                }
            }
            credit.adjustCredits();
            requestExhaustedGrants();
            scheduleFlush();
        }

        @Override
        public void handleWatermark(long watermark, long idleLimit) {
            latestWatermark = watermark;
            latestIdleLimit = idleLimit;
            scheduleFlush();
        }

        @Override
        public void handleBarrier(long epoch) {
            if (inbox != null) {
                commitWait.recordBarrier(epoch);
            }
            onBarrier.run();
            requestExhaustedGrants();
            flushBuffers(true);
            sentEpochBytes = 0;
            if (sections != null && inbox != null && !isClosed) {
                sections.closeEpoch(
                        epoch,
                        index -> inbox.createReceipt(
                                index, getStream(index).getReceivedFrameCount(), notices.hasRemoteOutput()));
            }
            if (pulls != null) {
                pulls.getWaits().recordBarrier(epoch);
                if (!pulls.isPushedToAll(epoch)) {
                    // No task waits for another lane's barrier, so none is late.
                    streamsByWorkerIndex.keySet().forEach(peerIndex -> recordBarrier(peerIndex, epoch));
                }
            }
        }
    }
}
