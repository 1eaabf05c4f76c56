package io.keylane.engine.exchange;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The sending side of flow control. It counts this worker's unfinished bytes at each task of the attempt, against the
 * window that the task has announced. Any record may go to any task, so the local senders share the smallest free window.
 */
final class OutputCredits {
    /** Credit is passed on in steps of this fraction of its budget, so less than the whole budget is ever delayed. */
    static final int BATCH_DIVISOR = 4;

    private final List<? extends ExchangeReceiver> localTasks;
    private final long maxCreditBytes;
    private final long[] sentBytes;
    private final long[] finishedBytes;
    private final long[] windowBytes;

    /** The credit of each local task, including the chunks that it has emitted and that have not arrived here. */
    private final long[] creditBytes;

    /** The local tasks that have sent a chunk. With fewer partitions than tasks, most never do. */
    private final BitSet senders = new BitSet();

    /** Each of {@code localTasks} starts with {@code maxCreditBytes}. */
    OutputCredits(
            List<? extends ExchangeReceiver> localTasks, int taskCount, long initialWindowBytes, long maxCreditBytes) {
        this.localTasks = localTasks;
        this.maxCreditBytes = maxCreditBytes;
        sentBytes = new long[taskCount];
        finishedBytes = new long[taskCount];
        windowBytes = new long[taskCount];
        creditBytes = new long[localTasks.size()];
        Arrays.fill(windowBytes, initialWindowBytes);
        Arrays.fill(creditBytes, maxCreditBytes);
    }

    boolean isExhausted() {
        return computeFreeBytes() < 0;
    }

    void recordSentBytes(int localIndex, int receivingTask, int byteCount) {
        senders.set(localIndex);
        creditBytes[localIndex] -= byteCount;
        sentBytes[receivingTask] += byteCount;
    }

    void updateReceiver(int receivingTask, long totalFinishedBytes, long newWindowBytes) {
        finishedBytes[receivingTask] = totalFinishedBytes;
        windowBytes[receivingTask] = newWindowBytes;
    }

    /** Grants or withdraws credit. A window without unfinished bytes always leaves credit for one record. */
    void adjustCredits() {
        long freeBytes = computeFreeBytes();
        int senderCount = senders.cardinality();
        for (int localIndex = 0; localIndex < creditBytes.length; localIndex++) {
            long shareBytes = freeBytes / (senders.get(localIndex) ? senderCount : creditBytes.length);
            long targetBytes = freeBytes < 0 ? 0 : Math.max(1, Math.min(maxCreditBytes, shareBytes));
            long changeBytes = targetBytes - creditBytes[localIndex];
            if (changeBytes > targetBytes / BATCH_DIVISOR || changeBytes < -targetBytes) {
                creditBytes[localIndex] = targetBytes;
                localTasks.get(localIndex).grantOutputCredit(changeBytes);
            }
        }
    }

    private long computeFreeBytes() {
        long freeBytes = Long.MAX_VALUE;
        for (int task = 0; task < windowBytes.length; task++) {
            freeBytes = Math.min(freeBytes, windowBytes[task] - (sentBytes[task] - finishedBytes[task]));
        }
        return freeBytes;
    }
}
