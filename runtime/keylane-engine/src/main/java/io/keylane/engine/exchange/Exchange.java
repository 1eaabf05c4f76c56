package io.keylane.engine.exchange;

import io.keylane.engine.flow.AdmissionTokenRing;
import io.keylane.engine.flow.FlowController;
import io.keylane.engine.flow.PendingBytes;
import io.keylane.engine.source.WatermarkEncoding;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.stateclient.ClientContext;
import io.keylane.stateclient.SectionReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's end of the exchange in one attempt.
 *
 * <pre>
 * local tasks -> sendAligner -> PeerBuffer per worker -> PeerPaths -> ExchangeInbox -> TaskDelivery -> local tasks
 * </pre>
 *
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

    /** By moved peer, its new elements that wait while the last epochs of its former process are read from the log. */
    private final Map<Integer, List<StreamElement>> deferredElements = new HashMap<>();

    /** By worker. A moved lane, and its senders, repeat epochs. */
    private final long[] lastBarrierEpochs;

    private final List<PeerBuffer> buffers = new ArrayList<>();
    private final PeerPaths paths;
    private final ExchangeCredit credit;
    private final CommitWait commitWait;
    private final EpochAligner sendAligner;
    private final TaskDelivery delivery;

    /** Null if all epochs are aligned. */
    private final @Nullable ExchangeInbox inbox;

    /** Null if all records travel in frames. */
    private final @Nullable SectionPulls pulls;

    private long sentEpochBytes;
    private long latestWatermark = Long.MIN_VALUE;
    private long latestIdleLimit = WatermarkEncoding.NO_IDLE_LIMIT;

    private EventLoop.@Nullable ScheduledAction flushTimer;
    private @Nullable AdmissionTokenRing ring;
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
        commitWait = new CommitWait(loop);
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
        paths = new PeerPaths(
                environment, assignment, workerIndex, exchangeIndex, settings, inbox, new ReceiveListener());
        pulls = paths.findPulls();
        lastBarrierEpochs = new long[locations.getWorkerCount()];
        Arrays.fill(lastBarrierEpochs, firstEpoch - 1);
        for (int peerIndex = 0; peerIndex < locations.getWorkerCount(); peerIndex++) {
            addPeer(peerIndex, flowCount);
        }
    }

    /** Returns null unless the lanes pull their sections. */
    public @Nullable SectionReader createSectionReader(ClientContext context, ControlMessage.Assignment assignment) {
        return pulls == null ? null : pulls.createReader(context, assignment);
    }

    /** Makes this exchange carry the token. Each peer gets a frame at once, because its sources wait for one. */
    public void connectTokenRing(AdmissionTokenRing tokenRing) {
        ring = tokenRing;
        listPeerIndexes().forEach(peerIndex -> flushInBatch(buffers.get(peerIndex)));
    }

    /** Accepts a local task's chunks, then its source watermark, then a barrier if {@code closesEpoch}. */
    public void emitOutput(
            int localIndex, long epoch, List<RecordChunk> chunks, long watermark, long idleLimit, boolean closesEpoch) {
        sendAligner.addInput(localIndex, epoch, chunks, watermark, idleLimit, closesEpoch);
    }

    /** Accepts the effect counts of a local task, before its barrier of {@code epoch}. */
    public void addEffectCounts(long epoch, byte[] counts) {
        paths.addEffectCounts(epoch, counts);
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
            pulls.alignEpochs(epoch, getOpenEpoch());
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
            paths.getNotices().recordCut(epoch);
        }
    }

    /** A record of another lane has produced output. */
    public void recordRemoteOutput() {
        paths.getNotices().recordRemoteOutput();
    }

    /** Receives a directive whose checkpoint is of the lane's current attempt. */
    public void recordCommits(ControlMessage.WorkerDirective directive) {
        if (pulls != null) {
            pulls.applyDirective(directive);
        }
        raiseCommittedEpochs(directive::getCommittedEpoch);
    }

    /** Receives the committed epoch of each worker. */
    public void raiseCommittedEpochs(IntToLongFunction getCommittedEpoch) {
        if (inbox != null) {
            commitWait.recordCommit(getCommittedEpoch.applyAsLong(workerIndex));
            inbox.raiseCommittedEpochs(getCommittedEpoch);
        }
        if (pulls != null) {
            pulls.releaseElements(getCommittedEpoch.applyAsLong(workerIndex));
        }
    }

    /** The lane has committed {@code commit} by its quorum. Other lanes learn of that from its next epoch, or at once if they wait. */
    public void announceLaneCommit(CheckpointId commit) {
        paths.announceCommit(commit, getOpenEpoch()).stream()
                .forEach(peerIndex -> flushInBatch(buffers.get(peerIndex)));
        raiseCommittedEpochs(index -> index == workerIndex ? commit.epoch() : 0);
    }

    /** Removes and returns the oldest closed epoch. */
    public ClosedEpoch takeClosedEpoch() {
        return inbox == null ? ClosedEpoch.ALIGNED : inbox.takeClosedEpoch().withSections(paths.takeSections());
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
        for (StreamElement element : paths.replacePeer(continuation, peerIndex, cursor)) {
            element.chunks().forEach(credit::recordResentChunk);
            paths.resendElement(
                    peerIndex,
                    new StreamElement(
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
        paths.handleFrame((ExchangeMessage.Frame) message, getOpenEpoch());
    }

    /** Sets how many unfinished {@link PendingBytes} a local task accepts from all workers during a stall. */
    public void setBufferLimit(int localIndex, int flowIndex, long byteCount) {
        credit.setBufferLimit(localIndex, flowIndex, byteCount);
    }

    /** Sends the worker {@code nodeName} the frames that it may lack. */
    public void handleSessionReset(String nodeName) {
        paths.handleSessionReset(nodeName);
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

    private IntStream listPeerIndexes() {
        return IntStream.range(0, locations.getWorkerCount()).filter(index -> index != workerIndex);
    }

    private long computeRemoteWaitNanos(int peerIndex, long nowNanos) {
        long commitWaitNanos = commitWait.getNanos(nowNanos);
        return pulls == null
                ? commitWaitNanos
                : Math.max(commitWaitNanos, pulls.getWaits().getWaitNanos(peerIndex, nowNanos));
    }

    private void recordBarrier(int senderIndex, long epoch) {
        for (; lastBarrierEpochs[senderIndex] < epoch; lastBarrierEpochs[senderIndex]++) {
            credit.recordBarrier(senderIndex);
        }
    }

    private void addPeer(int peerIndex, int flowCount) {
        Consumer<StreamElement> destination =
                peerIndex == workerIndex ? this::receiveLocalElement : element -> paths.sendElement(peerIndex, element);
        buffers.add(new PeerBuffer(
                flowCount * locations.getTasks(peerIndex).length,
                () -> credit.announceGrants(peerIndex),
                () -> ring == null ? null : ring.createToken(),
                destination));
    }

    private void receiveLocalElement(StreamElement element) {
        receiveToken(workerIndex, element.token());
        receiveElement(workerIndex, element);
    }

    private void receiveToken(int senderIndex, ExchangeMessage.@Nullable AdmissionToken token) {
        if (ring != null && (token != null || ring.isLimiting())) {
            ring.receiveToken(senderIndex, token);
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

    private final class ReceiveListener implements PeerPaths.Listener {
        @Override
        public void handleToken(int senderIndex, ExchangeMessage.@Nullable AdmissionToken token) {
            receiveToken(senderIndex, token);
        }

        @Override
        public void handleElement(int senderIndex, StreamElement element) {
            receiveElement(senderIndex, element);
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
            if (!isClosed) {
                paths.closeEpoch(epoch);
            }
            if (pulls != null && !pulls.isPushedToAll(epoch)) {
                // No task waits for another lane's barrier, so none is late.
                listPeerIndexes().forEach(peerIndex -> recordBarrier(peerIndex, epoch));
            }
        }
    }
}
