package io.keylane.engine.exchange;

import io.keylane.engine.flow.FlowController;
import io.keylane.engine.flow.InputWindows;
import io.keylane.engine.flow.OutputCredits;
import io.keylane.engine.flow.PendingBytes;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The flow control of one {@link Exchange}: the grants of the local tasks to all workers, and the credit of the local sources.
 * A chunk uses credit from when it is sent until its task has finished it.
 *
 * <p>Thread ownership: the main loop.
 */
final class ExchangeCredit {
    private final TaskLocations locations;
    private final int localTaskCount;
    private final IntConsumer onGrantDue;

    /** By flow, and within it by local index. */
    private final List<InputWindows> windows;

    private final List<OutputCredits> creditsByFlow;

    /** {@code onGrantDue} receives the index of a worker that needs a frame with {@link #announceGrants} before the next barrier. */
    ExchangeCredit(
            TaskLocations locations,
            List<? extends ExchangeReceiver> localTasks,
            int flowCount,
            long outputCreditBytes,
            long maxInitialRecordCount,
            IntConsumer onGrantDue) {
        this.locations = locations;
        this.localTaskCount = localTasks.size();
        this.onGrantDue = onGrantDue;
        int workerCount = locations.getWorkerCount();
        long initialBytes = FlowController.computeInitialBytes(workerCount, maxInitialRecordCount);
        windows = Stream.generate(() -> new InputWindows(workerCount, initialBytes))
                .limit((long) flowCount * localTaskCount)
                .toList();
        creditsByFlow = IntStream.range(0, flowCount)
                .mapToObj(flowIndex -> new OutputCredits(
                        localTasks.size(),
                        locations.getTaskCount(),
                        initialBytes / workerCount,
                        outputCreditBytes,
                        (localIndex, byteCount) -> localTasks.get(localIndex).grantOutputCredit(flowIndex, byteCount)))
                .toList();
        adjustCredits();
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

    void recordReceivedChunk(int senderIndex, RecordChunk chunk) {
        InputWindows window = getWindow(locations.getLocalIndex(chunk.task()), chunk.flowIndex());
        window.addReceivedBytes(senderIndex, PendingBytes.countChunk(chunk));
        checkGrant(window, senderIndex);
    }

    /** Returns the grants for the next stream element to one worker. */
    long[] announceGrants(int peerIndex) {
        return windows.stream()
                .mapToLong(window -> window.announceGrant(peerIndex))
                .toArray();
    }

    void applyGrants(int peerIndex, long[] grants) {
        int grantIndex = 0;
        for (OutputCredits credits : creditsByFlow) {
            for (int task : locations.getTasks(peerIndex)) {
                credits.setGrant(task, grants[grantIndex++]);
            }
            credits.adjustCredits();
        }
    }

    /** {@link #adjustCredits} must follow the last chunk of a batch. */
    void recordSentChunk(int localIndex, RecordChunk chunk) {
        creditsByFlow.get(chunk.flowIndex()).recordSentBytes(localIndex, chunk.task(), PendingBytes.countChunk(chunk));
    }

    /** Returns the unused grant of the flow and task of {@code chunk}. */
    long getFreeBytes(RecordChunk chunk) {
        return creditsByFlow.get(chunk.flowIndex()).getFreeBytes(chunk.task());
    }

    void adjustCredits() {
        creditsByFlow.forEach(OutputCredits::adjustCredits);
    }

    boolean isExhausted() {
        return creditsByFlow.stream().anyMatch(OutputCredits::isExhausted);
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
