package io.keylane.engine.exchange;

import io.keylane.engine.flow.BufferGrant;
import io.keylane.engine.flow.FlowController;
import io.keylane.engine.flow.InputBuffers;
import io.keylane.engine.flow.InputWindows;
import io.keylane.engine.flow.OutputCredits;
import io.keylane.engine.flow.PendingBytes;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import io.keylane.protocol.runtime.EventLoop;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The flow control of one {@link Exchange}: the grants of the local tasks to all workers, and the credit of the local sources.
 * A chunk uses credit from when it is sent until its task has finished it. While a worker is stalled, senders may also use the tasks' buffers.
 *
 * <p>The grants of a stream element have one total per flow and task. After a new sample, the two numbers of each {@link BufferGrant} follow.
 *
 * <p>Thread ownership: the main loop.
 */
final class ExchangeCredit {
    /** How long the records for another worker wait for something other than its tasks. */
    interface RemoteWait {
        long getNanos(int peerIndex, long nowNanos);
    }

    /** The usable buffers grow with time, so exhausted credit is computed again at this interval. */
    private static final long RETRY_NANOS = 20_000_000;

    private static final long INHERITED_BUFFER_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoop loop;
    private final TaskLocations locations;
    private final List<? extends ExchangeReceiver> localTasks;
    private final int workerIndex;
    private final int localTaskCount;
    private final RemoteWait remoteWait;
    private final IntConsumer onGrantDue;

    /** By flow, and within it by local index. */
    private final List<InputWindows> windows;

    private final List<OutputCredits> creditsByFlow;
    private final InputBuffers buffers;
    private final StallMeter stalls;

    /** The workers that lack the latest buffer grants. */
    private final BitSet outdatedPeers = new BitSet();

    /** What each local task was last told, in the order of {@code windows}. */
    private final long[] usableBufferBytes;

    /** By worker, the wait for which its buffers may be used in addition to {@code stallNanos}. */
    private final long[] remoteWaitNanos;

    private long stallNanos;
    private boolean hasCredit;
    private boolean isRetryScheduled;
    private boolean isClosed;

    /**
     * @param onGrantDue receives the index of a worker that needs a frame with {@link #announceGrants} before the next barrier
     */
    ExchangeCredit(
            EventLoop loop,
            TaskLocations locations,
            int workerIndex,
            List<? extends ExchangeReceiver> localTasks,
            int flowCount,
            long outputCreditBytes,
            long capacityBytes,
            long maxInitialRecordCount,
            RemoteWait remoteWait,
            IntConsumer onGrantDue) {
        this.loop = loop;
        this.locations = locations;
        this.localTasks = localTasks;
        this.remoteWait = remoteWait;
        this.workerIndex = workerIndex;
        this.localTaskCount = localTasks.size();
        this.onGrantDue = onGrantDue;
        int workerCount = locations.getWorkerCount();
        long initialBytes = FlowController.computeInitialBytes(workerCount, maxInitialRecordCount);
        windows = Stream.generate(() -> new InputWindows(workerCount, initialBytes))
                .limit((long) flowCount * localTaskCount)
                .toList();
        remoteWaitNanos = new long[workerCount];
        usableBufferBytes = new long[windows.size()];
        buffers = new InputBuffers(windows, capacityBytes, loop.getNanos());
        stalls = new StallMeter(workerCount, workerIndex, loop.getNanos());
        creditsByFlow = IntStream.range(0, flowCount)
                .mapToObj(flowIndex -> new OutputCredits(
                        localTasks.size(),
                        locations.getTaskCount(),
                        initialBytes / workerCount,
                        outputCreditBytes,
                        task -> stallNanos + remoteWaitNanos[locations.getWorkerIndex(task)],
                        (localIndex, byteCount) -> localTasks.get(localIndex).grantOutputCredit(flowIndex, byteCount)))
                .toList();
        adjustCredits();
    }

    /** See {@link OutputCredits#addSourceTask}. */
    void addSourceTask(int localIndex) {
        creditsByFlow.forEach(credits -> credits.addSourceTask(localIndex));
    }

    void returnInputCredit(int localIndex, int flowIndex, int senderIndex, long byteCount) {
        InputWindows window = getWindow(localIndex, flowIndex);
        window.addFinishedBytes(senderIndex, byteCount);
        checkGrant(window, senderIndex);
    }

    void setInputLimit(int localIndex, int flowIndex, long byteCount) {
        InputWindows window = getWindow(localIndex, flowIndex);
        window.setLimit(byteCount);
        for (int senderIndex = 0; senderIndex < locations.getWorkerCount(); senderIndex++) {
            checkGrant(window, senderIndex);
        }
    }

    void setBufferLimit(int localIndex, int flowIndex, long byteCount) {
        buffers.setMaxBytes(flowIndex * localTaskCount + localIndex, byteCount);
    }

    void recordBarrier(int senderIndex) {
        stalls.recordBarrier(senderIndex, loop.getNanos());
    }

    void recordReceivedChunk(int senderIndex, RecordChunk chunk) {
        InputWindows window = getWindow(locations.getLocalIndex(chunk.task()), chunk.flowIndex());
        window.addReceivedBytes(senderIndex, PendingBytes.countChunk(chunk));
        checkGrant(window, senderIndex);
    }

    /** Starts the totals of both directions again, for a peer that has moved to another process. */
    void restartPeer(int peerIndex) {
        windows.forEach(window -> window.restartSender(peerIndex));
        outdatedPeers.set(peerIndex);
        for (OutputCredits credits : creditsByFlow) {
            for (int task : locations.getTasks(peerIndex)) {
                credits.restartReceiver(task);
                loop.schedule(INHERITED_BUFFER_NANOS, () -> credits.endInheritedBuffer(task));
            }
        }
    }

    void recordResentChunk(RecordChunk chunk) {
        creditsByFlow.get(chunk.flowIndex()).recordResentBytes(chunk.task(), PendingBytes.countChunk(chunk));
    }

    /** Records a chunk of the former process of a moved peer. */
    void recordFormerChunk(int senderIndex, RecordChunk chunk, boolean isDiscarded) {
        getWindow(locations.getLocalIndex(chunk.task()), chunk.flowIndex())
                .addFormerBytes(senderIndex, (isDiscarded ? -1 : 1) * PendingBytes.countChunk(chunk));
    }

    /** Returns the grants for the next stream element to one worker. */
    long[] announceGrants(int peerIndex) {
        if (buffers.updateBuffers(loop.getNanos())) {
            outdatedPeers.set(0, locations.getWorkerCount());
        }
        boolean hasBufferGrants = outdatedPeers.get(peerIndex);
        outdatedPeers.clear(peerIndex);
        int windowCount = windows.size();
        long[] grants = new long[hasBufferGrants ? 3 * windowCount : windowCount];
        for (int index = 0; index < windowCount; index++) {
            grants[index] = windows.get(index).announceGrant(peerIndex);
            if (hasBufferGrants) {
                BufferGrant grant = windows.get(index).computeBufferGrant(peerIndex);
                grants[windowCount + index] = grant.maxBytes();
                grants[2 * windowCount + index] = grant.bytesPerSecond();
            }
        }
        return grants;
    }

    void applyGrants(int peerIndex, long[] grants) {
        int windowCount = creditsByFlow.size() * locations.getTasks(peerIndex).length;
        int index = 0;
        for (OutputCredits credits : creditsByFlow) {
            for (int task : locations.getTasks(peerIndex)) {
                credits.setGrant(task, grants[index]);
                if (grants.length > windowCount) {
                    credits.setBufferGrant(
                            task, new BufferGrant(grants[windowCount + index], grants[2 * windowCount + index]));
                }
                index++;
            }
        }
        adjustCredits();
    }

    /** {@link #adjustCredits} must follow the last chunk of a batch. */
    void recordSentChunk(int localIndex, RecordChunk chunk) {
        creditsByFlow.get(chunk.flowIndex()).recordSentBytes(localIndex, chunk.task(), PendingBytes.countChunk(chunk));
    }

    /** Takes the credit for a chunk that is sent on a task's behalf. A task deducts only the chunks that it emits. */
    void chargeTask(int localIndex, RecordChunk chunk) {
        localTasks.get(localIndex).grantOutputCredit(chunk.flowIndex(), -PendingBytes.countChunk(chunk));
    }

    /** Returns the unused grant of one flow of one task. */
    long getFreeBytes(int task, int flowIndex) {
        return creditsByFlow.get(flowIndex).getFreeBytes(task);
    }

    void adjustCredits() {
        long nowNanos = loop.getNanos();
        stallNanos = stalls.computeStallNanos(nowNanos);
        for (int index = 0; index < remoteWaitNanos.length; index++) {
            remoteWaitNanos[index] = index == workerIndex ? 0 : remoteWait.getNanos(index, nowNanos);
        }
        updateUsableBuffers();
        hasCredit = true;
        for (OutputCredits credits : creditsByFlow) {
            hasCredit &= credits.adjustCredits();
        }
        if (!hasCredit && !isRetryScheduled) {
            isRetryScheduled = true;
            loop.schedule(RETRY_NANOS, this::retryAdjustment);
        }
    }

    /** Visits the other workers with a task whose grant is exceeded, unless the last {@link #adjustCredits} has found credit. */
    void forEachExhaustedPeer(IntConsumer action) {
        for (int task = 0; !hasCredit && task < locations.getTaskCount(); task++) {
            for (OutputCredits credits : creditsByFlow) {
                if (credits.getFreeBytes(task) < 0 && locations.getWorkerIndex(task) != workerIndex) {
                    action.accept(locations.getWorkerIndex(task));
                }
            }
        }
    }

    boolean isExhausted() {
        return creditsByFlow.stream().anyMatch(OutputCredits::isExhausted);
    }

    void close() {
        isClosed = true;
    }

    /** Reports no change of less than a quarter. */
    private void updateUsableBuffers() {
        for (int index = 0; index < usableBufferBytes.length; index++) {
            long byteCount = windows.get(index).computeWholeBuffer().computeUsableBytes(stallNanos);
            if (Math.abs(byteCount - usableBufferBytes[index]) > usableBufferBytes[index] / 4) {
                usableBufferBytes[index] = byteCount;
                localTasks.get(index % localTaskCount).setUsableBuffer(index / localTaskCount, byteCount);
            }
        }
    }

    private void retryAdjustment() {
        isRetryScheduled = false;
        if (!isClosed) {
            adjustCredits();
        }
    }

    private InputWindows getWindow(int localIndex, int flowIndex) {
        return windows.get(flowIndex * localTaskCount + localIndex);
    }

    private void checkGrant(InputWindows window, int senderIndex) {
        if (window.isGrantDue(senderIndex)) {
            onGrantDue.accept(senderIndex);
        }
    }
}
