package io.keylane.engine.exchange;

import io.keylane.engine.flow.AdmissionTokenRing;
import io.keylane.engine.flow.FlowController;
import io.keylane.engine.flow.InputWindows;
import io.keylane.engine.flow.OutputCredits;
import io.keylane.engine.flow.PendingBytes;
import io.keylane.engine.source.WatermarkEncoding;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's end of the exchange in one attempt.
 *
 * <pre>
 * local tasks -> sendAligner -> PeerBuffer per worker -> PeerStream -> receiveAligner -> local tasks
 * </pre>
 *
 * The local worker's buffer feeds {@code receiveAligner} directly. Received chunks bypass that aligner, so that tasks can
 * prefetch for them. Chunks and barriers never wait for credit, so a closed epoch always arrives.
 *
 * <p>Thread ownership: the main loop. A local index is a task's position among the tasks of its worker.
 */
public final class Exchange {
    /**
     * The watermark of a task without event-time partitions. It holds nothing back, and if all tasks have it, the job
     * has no watermark.
     */
    public static final long NO_WATERMARK_INPUT = Long.MAX_VALUE;

    private static final int MAX_FRAME_BYTES = 1 << 20;

    private final EventLoop loop;
    private final ExchangeSettings settings;

    /** By flow, and within it by local index. */
    private final List<InputWindows> windows;

    private final List<ControlMessage.AssignedWorker> workers;
    private final int workerIndex;
    private final List<? extends ExchangeReceiver> localTasks;
    private final int[] workerIndexesByTask;
    private final int[] localIndexesByTask;
    private final List<PeerBuffer> buffers = new ArrayList<>();
    private final Map<Integer, PeerStream> streamsByWorkerIndex = new LinkedHashMap<>();
    private final List<OutputCredits> creditsByFlow;
    private final EpochAligner sendAligner;
    private final EpochAligner receiveAligner;

    /** What the workers that have closed an epoch have sent in it, until its barrier is aligned. */
    private final Map<Long, Long> jobBytesByEpoch = new HashMap<>();

    private long sentEpochBytes;
    private long latestWatermark = Long.MIN_VALUE;
    private long latestIdleLimit = WatermarkEncoding.NO_IDLE_LIMIT;

    private EventLoop.@Nullable ScheduledAction flushTimer;
    private @Nullable AdmissionTokenRing ring;
    private boolean isDueFlushScheduled;
    private boolean isClosed;

    /**
     * @param outputCreditBytes the credit with which each of {@code localTasks} starts, in each flow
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
            long maxInitialRecordCount) {
        this.loop = environment.getMainLoop();
        this.workers = assignment.workers();
        this.settings = settings;
        long initialBytes = FlowController.computeInitialBytes(workers.size(), maxInitialRecordCount);
        this.windows = Stream.generate(() -> new InputWindows(workers.size(), initialBytes))
                .limit((long) flowCount * localTasks.size())
                .toList();
        this.workerIndex = workerIndex;
        this.localTasks = localTasks;
        int taskCount =
                workers.stream().mapToInt(worker -> worker.tasks().length).sum();
        workerIndexesByTask = new int[taskCount];
        localIndexesByTask = new int[taskCount];
        creditsByFlow = IntStream.range(0, flowCount)
                .mapToObj(flowIndex -> new OutputCredits(
                        localTasks.size(),
                        taskCount,
                        initialBytes / workers.size(),
                        outputCreditBytes,
                        (localIndex, byteCount) -> localTasks.get(localIndex).grantOutputCredit(flowIndex, byteCount)))
                .toList();
        creditsByFlow.forEach(OutputCredits::adjustCredits);
        long firstEpoch = assignment.parent().epoch() + 1;
        sendAligner = new EpochAligner(localTasks.size(), firstEpoch, new SendListener());
        receiveAligner = new EpochAligner(workers.size(), firstEpoch, new ReceiveListener());
        var sender = new ExchangeMessage.Sender(assignment.jobId(), assignment.attempt(), workerIndex, exchangeIndex);
        for (int peerIndex = 0; peerIndex < workers.size(); peerIndex++) {
            addPeer(environment, sender, peerIndex);
        }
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

    /** Records that a local task has finished further {@link PendingBytes} from one worker. */
    public void returnInputCredit(int localIndex, int flowIndex, int senderIndex, long byteCount) {
        InputWindows window = getWindow(localIndex, flowIndex);
        window.addFinishedBytes(senderIndex, byteCount);
        checkGrant(window, senderIndex);
    }

    /** Sets how many unfinished {@link PendingBytes} a local task accepts from all workers. */
    public void setInputLimit(int localIndex, int flowIndex, long byteCount) {
        InputWindows window = getWindow(localIndex, flowIndex);
        window.setLimit(byteCount);
        for (int senderIndex = 0; senderIndex < workers.size(); senderIndex++) {
            checkGrant(window, senderIndex);
        }
    }

    /** Receives a message of this attempt. */
    public void handleMessage(ExchangeMessage message) {
        PeerStream stream = streamsByWorkerIndex.get(message.sender().workerIndex());
        if (stream != null) {
            stream.handleFrame((ExchangeMessage.Frame) message);
        }
    }

    /** Sends the worker {@code nodeName} the frames that it may lack. */
    public void handleSessionReset(String nodeName) {
        streamsByWorkerIndex.values().forEach(stream -> stream.handleSessionReset(nodeName));
    }

    /** Returns whether the local sources are denied credit. */
    public boolean isBackpressured() {
        return creditsByFlow.stream().anyMatch(OutputCredits::isExhausted);
    }

    /** Names whose barrier of {@code epoch} is missing, or returns null if the tasks have received that barrier. */
    public @Nullable String describeMissingBarrier(long epoch) {
        if (sendAligner.getOpenEpoch() <= epoch) {
            return "the barrier of task " + workers.get(workerIndex).tasks()[sendAligner.findUnclosedInput()];
        }
        if (receiveAligner.getOpenEpoch() <= epoch) {
            return "the barrier of "
                    + workers.get(receiveAligner.findUnclosedInput()).endpoint().name();
        }
        return null;
    }

    /** Stops all timers. No other method may be called afterwards. */
    public void close() {
        isClosed = true;
    }

    private void addPeer(Environment environment, ExchangeMessage.Sender sender, int peerIndex) {
        ControlMessage.AssignedWorker peer = workers.get(peerIndex);
        for (int localIndex = 0; localIndex < peer.tasks().length; localIndex++) {
            workerIndexesByTask[peer.tasks()[localIndex]] = peerIndex;
            localIndexesByTask[peer.tasks()[localIndex]] = localIndex;
        }
        Consumer<StreamElement> destination = element -> receiveElement(peerIndex, element);
        if (peerIndex != workerIndex) {
            var stream = new PeerStream(
                    environment.getTransport(), sender, peer.endpoint().name(), destination);
            streamsByWorkerIndex.put(peerIndex, stream);
            destination = stream::sendElement;
        }
        buffers.add(new PeerBuffer(
                creditsByFlow.size() * peer.tasks().length,
                () -> windows.stream()
                        .mapToLong(window -> window.announceGrant(peerIndex))
                        .toArray(),
                () -> ring == null ? null : ring.createToken(),
                destination));
    }

    private void receiveElement(int senderIndex, StreamElement element) {
        if (ring != null && (element.token() != null || ring.isLimiting())) {
            ring.receiveToken(senderIndex, element.token());
        }
        for (RecordChunk chunk : element.chunks()) {
            int localIndex = localIndexesByTask[chunk.task()];
            localTasks.get(localIndex).receiveChunk(senderIndex, chunk);
            InputWindows window = getWindow(localIndex, chunk.flowIndex());
            window.addReceivedBytes(senderIndex, PendingBytes.countChunk(chunk));
            checkGrant(window, senderIndex);
        }
        int grantIndex = 0;
        for (OutputCredits credits : creditsByFlow) {
            for (int task : workers.get(senderIndex).tasks()) {
                credits.setGrant(task, element.grants()[grantIndex++]);
            }
            credits.adjustCredits();
        }
        if (element.closesEpoch()) {
            jobBytesByEpoch.merge(element.epoch(), element.epochBytes(), Long::sum);
        }
        receiveAligner.addInput(
                senderIndex,
                element.epoch(),
                List.of(),
                element.watermark(),
                element.idleLimit(),
                element.closesEpoch());
    }

    private InputWindows getWindow(int localIndex, int flowIndex) {
        return windows.get(flowIndex * localTasks.size() + localIndex);
    }

    private void checkGrant(InputWindows window, int senderIndex) {
        if (window.isGrantDue(senderIndex)) {
            flushInBatch(buffers.get(senderIndex));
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
                    sendAligner.getOpenEpoch(), latestWatermark, latestIdleLimit, closesEpoch, sentEpochBytes);
        }
    }

    private final class SendListener implements EpochAligner.Listener {
        @Override
        public void handleChunks(int localIndex, List<RecordChunk> chunks) {
            for (RecordChunk chunk : chunks) {
                OutputCredits credits = creditsByFlow.get(chunk.flowIndex());
                credits.recordSentBytes(localIndex, chunk.task(), PendingBytes.countChunk(chunk));
                sentEpochBytes += PendingBytes.countChunk(chunk);
                int peerIndex = workerIndexesByTask[chunk.task()];
                PeerBuffer buffer = buffers.get(peerIndex);
                long bufferedBytes = buffer.addChunk(
                        chunk.flowIndex() * workers.get(peerIndex).tasks().length + localIndexesByTask[chunk.task()],
                        chunk);
                if (buffer.getSerializedBytes() >= MAX_FRAME_BYTES) {
                    flushBuffer(buffer, false);
                } else if (buffer.getSerializedBytes() >= settings.flushBytes()
                        || bufferedBytes >= credits.getFreeBytes(chunk.task())) {
                    flushInBatch(buffer);
                }
            }
            creditsByFlow.forEach(OutputCredits::adjustCredits);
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

            flushBuffers(true);
            sentEpochBytes = 0;
        }
    }

    private final class ReceiveListener implements EpochAligner.Listener {
        private long deliveredWatermark = Long.MIN_VALUE;
        private long proposedWatermark = Long.MIN_VALUE;

        @Override
        public void handleWatermark(long watermark, long idleLimit) {
            long permittedWatermark = WatermarkEncoding.applyIdleLimit(watermark, idleLimit);
            if (watermark != NO_WATERMARK_INPUT && permittedWatermark != deliveredWatermark) {
                deliveredWatermark = permittedWatermark;
                localTasks.forEach(task -> task.receiveWatermark(permittedWatermark));
            }
            long proposal = WatermarkEncoding.decodeExpiryLimit(watermark);
            if (proposal > Math.max(idleLimit, proposedWatermark)) {
                proposedWatermark = proposal;
                localTasks.forEach(task -> task.receiveProposedWatermark(proposal));
            }
        }

        @Override
        public void handleBarrier(long epoch) {
            long jobBytes = Objects.requireNonNull(jobBytesByEpoch.remove(epoch));
            localTasks.forEach(task -> task.receiveBarrier(epoch, jobBytes));
        }
    }
}
