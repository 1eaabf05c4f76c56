package io.keylane.engine.flow;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToLongFunction;

/**
 * Turns the grants of all tasks into credit for the local sources. A record's receiver is unknown until it has been read,
 * so the sources may emit what would exhaust the first grant if it were spread like their recent records.
 *
 * <p>Thread ownership: the main loop.
 */
public final class OutputCredits {
    /** Receives the changes of credit. */
    public interface Listener {
        /** {@code byteCount} is negative if credit is withdrawn. */
        void grantCredit(int localIndex, long byteCount);
    }

    private final Listener listener;
    private final long maxCreditBytes;
    private final long[] sentBytes;
    private final long[] grants;
    private final BufferGrant[] bufferGrants;

    /** By task, the buffer that it had granted before its move. It starts with a backlog, but has measured no rate. */
    private final long[] inheritedBufferBytes;

    private final RecentShares shares;

    /** The credit of each local task, including the chunks that it has emitted and that have not arrived here. */
    private final long[] creditBytes;

    /** The local tasks that have sent a chunk. With fewer partitions than tasks, most never do. */
    private final BitSet senders = new BitSet();

    /** See {@link #addSourceTask}. */
    private final BitSet sourceTasks = new BitSet();

    private final RecentShares senderShares;
    private final IntToLongFunction getWaitNanos;

    /**
     * Each local task starts with {@code maxCreditBytes}.
     *
     * @param getWaitNanos maps a task to the wait for which its {@link BufferGrant} may be used
     */
    public OutputCredits(
            int localTaskCount,
            int taskCount,
            long initialGrantBytes,
            long maxCreditBytes,
            IntToLongFunction getWaitNanos,
            Listener listener) {
        this.getWaitNanos = getWaitNanos;
        this.listener = listener;
        this.maxCreditBytes = maxCreditBytes;
        sentBytes = new long[taskCount];
        grants = new long[taskCount];
        inheritedBufferBytes = new long[taskCount];
        bufferGrants = new BufferGrant[taskCount];
        shares = new RecentShares(taskCount);
        senderShares = new RecentShares(localTaskCount);
        creditBytes = new long[localTaskCount];
        Arrays.fill(grants, initialGrantBytes);
        Arrays.fill(bufferGrants, BufferGrant.NONE);
        Arrays.fill(creditBytes, maxCreditBytes);
    }

    /**
     * Marks a task with unread partitions, in an exchange between keyed operators. Its credit limits its sources, whose records
     * all tasks pass on. So it gets an equal part among these tasks only, or most of the credit would stay unused.
     */
    public void addSourceTask(int localIndex) {
        sourceTasks.set(localIndex);
    }

    public boolean isExhausted() {
        return computeTotalCredit() < 0;
    }

    public void recordSentBytes(int localIndex, int receivingTask, long byteCount) {
        senders.set(localIndex);
        senderShares.addBytes(localIndex, byteCount, maxCreditBytes);
        creditBytes[localIndex] -= byteCount;
        sentBytes[receivingTask] += byteCount;
        shares.addBytes(receivingTask, byteCount, maxCreditBytes);
    }

    /** The task has moved to another process, which counts its bytes from 0. */
    public void restartReceiver(int receivingTask) {
        sentBytes[receivingTask] = 0;
        grants[receivingTask] = 0;
        inheritedBufferBytes[receivingTask] = bufferGrants[receivingTask].maxBytes();
    }

    public void recordResentBytes(int receivingTask, long byteCount) {
        sentBytes[receivingTask] += byteCount;
    }

    public void endInheritedBuffer(int receivingTask) {
        inheritedBufferBytes[receivingTask] = 0;
    }

    public void setGrant(int receivingTask, long totalBytes) {
        grants[receivingTask] = totalBytes;
    }

    public void setBufferGrant(int receivingTask, BufferGrant grant) {
        bufferGrants[receivingTask] = grant;
    }

    /** Returns the unused part of one task's grants, which is negative if they are exceeded. */
    public long getFreeBytes(int receivingTask) {
        return grants[receivingTask]
                + Math.max(
                        inheritedBufferBytes[receivingTask],
                        bufferGrants[receivingTask].computeUsableBytes(getWaitNanos.applyAsLong(receivingTask)))
                - sentBytes[receivingTask];
    }

    /**
     * Corrects each credit that is off by a factor of 2. A task gets its recent share, and at least an equal part. Unless a
     * grant is exceeded, there is credit for one record, and the result is true.
     */
    public boolean adjustCredits() {
        long totalBytes = computeTotalCredit();
        int senderCount = senders.cardinality();
        int sourceTaskCount = sourceTasks.cardinality();
        for (int localIndex = 0; localIndex < creditBytes.length; localIndex++) {
            int partCount = Math.min(
                    senders.get(localIndex) ? senderCount : creditBytes.length,
                    sourceTasks.get(localIndex) ? sourceTaskCount : creditBytes.length);
            long shareBytes =
                    Math.max(totalBytes / partCount, (long) (totalBytes * senderShares.computeShare(localIndex, 0)));
            long targetBytes = totalBytes < 0 ? 0 : Math.max(1, Math.min(maxCreditBytes, shareBytes));
            long changeBytes = targetBytes - creditBytes[localIndex];
            if (changeBytes > targetBytes / 2 || changeBytes < -targetBytes) {
                creditBytes[localIndex] = targetBytes;
                listener.grantCredit(localIndex, changeBytes);
            }
        }
        return totalBytes >= 0;
    }

    private long computeTotalCredit() {
        double totalBytes = Double.MAX_VALUE;
        for (int task = 0; task < grants.length; task++) {
            long freeBytes = getFreeBytes(task);
            // However small its window is, a task without recent records then lets the sources double their volume.
            long assumedBytes = Math.max(1, Math.min(freeBytes, FlowController.MIN_WINDOW_BYTES));
            totalBytes = Math.min(totalBytes, freeBytes / shares.computeShare(task, assumedBytes));
        }
        return (long) totalBytes;
    }
}
