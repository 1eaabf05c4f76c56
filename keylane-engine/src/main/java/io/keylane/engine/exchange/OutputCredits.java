package io.keylane.engine.exchange;

import java.util.List;

/**
 * The sending side of flow control. It counts this worker's unfinished bytes at each task of the attempt. While any task
 * is over the window, the local tasks get no output credit back, so their sources pause.
 */
final class OutputCredits {
    /** Credit is passed on in steps of this fraction of its budget, so less than the whole budget is ever delayed. */
    static final int BATCH_DIVISOR = 4;

    private final List<? extends ExchangeReceiver> localTasks;
    private final long windowBytes;
    private final long minGrantBytes;
    private final long[] sentBytes;
    private final long[] finishedBytes;
    private final long[] ungrantedBytes;
    private int exhaustedTaskCount;

    OutputCredits(
            List<? extends ExchangeReceiver> localTasks, int taskCount, long windowBytes, long outputCreditBytes) {
        this.localTasks = localTasks;
        this.windowBytes = windowBytes;
        minGrantBytes = Math.max(1, outputCreditBytes / BATCH_DIVISOR);
        sentBytes = new long[taskCount];
        finishedBytes = new long[taskCount];
        ungrantedBytes = new long[localTasks.size()];
    }

    boolean isExhausted() {
        return exhaustedTaskCount > 0;
    }

    void recordSentBytes(int localIndex, int receivingTask, int byteCount) {
        ungrantedBytes[localIndex] += byteCount;
        updateTask(receivingTask, sentBytes[receivingTask] + byteCount, finishedBytes[receivingTask]);
    }

    void recordFinishedBytes(int receivingTask, long totalBytes) {
        updateTask(receivingTask, sentBytes[receivingTask], totalBytes);
    }

    void grantCredits() {
        for (int localIndex = 0; localIndex < ungrantedBytes.length && !isExhausted(); localIndex++) {
            if (ungrantedBytes[localIndex] >= minGrantBytes) {
                localTasks.get(localIndex).grantOutputCredit(ungrantedBytes[localIndex]);
                ungrantedBytes[localIndex] = 0;
            }
        }
    }

    private void updateTask(int task, long newSentBytes, long newFinishedBytes) {
        exhaustedTaskCount -= sentBytes[task] - finishedBytes[task] > windowBytes ? 1 : 0;
        sentBytes[task] = newSentBytes;
        finishedBytes[task] = newFinishedBytes;
        exhaustedTaskCount += newSentBytes - newFinishedBytes > windowBytes ? 1 : 0;
    }
}
