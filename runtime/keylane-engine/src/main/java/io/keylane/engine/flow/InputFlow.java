package io.keylane.engine.flow;

/**
 * The unfinished work of one source, or of the timers, at one task, and its limit.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class InputFlow {
    /** Windows and credits let a flow reach this multiple of a constant limit. */
    private static final int MAX_OVERDRAFT_FACTOR = 4;

    /** However much other tasks have sent, a task's own partitions may use this fraction of its limit. */
    private static final int LOCAL_SHARE_DIVISOR = 8;

    /** Receives the finished bytes of one sending worker. */
    public interface CreditConsumer {
        void acceptCredit(int flowIndex, int senderIndex, long byteCount);
    }

    private final int index;
    private final FlowController controller;
    private final LargeWrites largeWrites;
    private final long[] creditBytesBySender;
    private boolean hasCredit;
    private long unfinishedCount;
    private long unfinishedBytes;
    private long unfinishedLocalBytes;
    private long finishedCount;
    private long usableBufferBytes;

    private long burstFetchedBytes;
    private boolean hasMadeCalls;

    // Since the last round.
    private long roundFinishedCount;
    private long roundBlockedCount;
    private long roundFinishedBytes;
    private long roundWrittenBytes;
    private long roundFetchedBytes;

    InputFlow(int index, FlowController controller, int workerCount) {
        this.index = index;
        this.controller = controller;
        largeWrites = new LargeWrites(controller.getEpochBytes() / 2);
        creditBytesBySender = new long[workerCount];
    }

    public int getIndex() {
        return index;
    }

    public FlowController getController() {
        return controller;
    }

    public LargeWrites getLargeWrites() {
        return largeWrites;
    }

    /** {@code senderIndex} is negative unless the record came through the exchange. */
    public void startRecord(int senderIndex, int serializedBytes) {
        long byteCount = PendingBytes.countRecords(1, serializedBytes);
        unfinishedCount++;
        unfinishedBytes += byteCount;
        unfinishedLocalBytes += senderIndex < 0 ? byteCount : 0;
    }

    /** Counts a large value that a record has read from storage. */
    public void addFetchedBytes(long byteCount) {
        roundFetchedBytes += byteCount;
        burstFetchedBytes += byteCount;
    }

    public void recordCall() {
        hasMadeCalls = true;
    }

    public boolean hasMadeCalls() {
        return hasMadeCalls;
    }

    /** {@code senderIndex} is negative unless the record came through the exchange. */
    public void finishRecord(int senderIndex, int serializedBytes, long writtenBytes, boolean wasBlocked) {
        long byteCount = PendingBytes.countRecords(1, serializedBytes);
        unfinishedCount--;
        unfinishedBytes -= byteCount;
        unfinishedLocalBytes -= senderIndex < 0 ? byteCount : 0;
        finishedCount++;
        roundFinishedCount++;
        roundBlockedCount += wasBlocked ? 1 : 0;
        roundFinishedBytes += byteCount;
        roundWrittenBytes += writtenBytes;
        largeWrites.addWrite(writtenBytes);
        if (senderIndex >= 0) {
            creditBytesBySender[senderIndex] += byteCount;
            hasCredit = true;
        }
    }

    public long getFinishedCount() {
        return finishedCount;
    }

    public long getUnfinishedCount() {
        return unfinishedCount;
    }

    /** Returns the {@link PendingBytes} of the unfinished records, without shadows and fetched cells. */
    public long getUnfinishedBytes() {
        return unfinishedBytes;
    }

    public long getRoundFinishedBytes() {
        return roundFinishedBytes;
    }

    public long getRoundFinishedCount() {
        return roundFinishedCount;
    }

    long getRoundBlockedCount() {
        return roundBlockedCount;
    }

    /** Returns the bytes of large values that were read since the flow was last near its limit or below it. */
    public long getBurstFetchedBytes() {
        return burstFetchedBytes;
    }

    /** Returns whether more is unfinished than a new attempt would admit at once. */
    public boolean hasBurst() {
        return unfinishedBytes > controller.getInitialBytes();
    }

    public void setUsableBuffer(long byteCount) {
        usableBufferBytes = byteCount;
    }

    /** Returns how much the task's own sources or timers may add. */
    public long getFreeBytes() {
        long limitBytes = controller.getLimitBytes() + usableBufferBytes;
        long localShareBytes = limitBytes / LOCAL_SHARE_DIVISOR;
        // The share does not apply to a limit of a few records, which only a slow key or large values cause.
        return localShareBytes < FlowController.MIN_WINDOW_BYTES
                ? limitBytes - unfinishedBytes
                : Math.max(limitBytes - unfinishedBytes, localShareBytes - unfinishedLocalBytes);
    }

    /**
     * Updates the limit after a round.
     *
     * @param minShareBytes see {@link FlowController.Round#shareBytes}
     * @param addedEpochBytes what all flows have added to the task's epochs, in which an entry counts once
     * @param replayRecordCount see {@link ReplayMarks#computeRecordLimit}
     * @param queueRecordCount see {@link FlowController#updateLimit}
     */
    public void finishRound(
            long durationNanos,
            long minShareBytes,
            long addedEpochBytes,
            long replayRecordCount,
            long queueRecordCount,
            long nowNanos) {
        if (roundFinishedCount > 0) {
            long effectBytes = Math.min(roundWrittenBytes, addedEpochBytes) + roundFetchedBytes;
            controller.recordRound(
                    new FlowController.Round(
                            durationNanos,
                            roundFinishedCount,
                            roundFinishedBytes,
                            effectBytes,
                            Math.max(roundFinishedBytes, minShareBytes),
                            roundBlockedCount),
                    nowNanos);
            roundFetchedBytes = 0;
        }
        controller.limitGrowth(replayRecordCount);
        controller.updateLimit(unfinishedBytes + roundFinishedBytes, queueRecordCount);
        if (!hasBurst() || unfinishedBytes <= MAX_OVERDRAFT_FACTOR * controller.getLimitBytes()) {
            burstFetchedBytes = 0;
        }

        roundFinishedCount = 0;
        roundBlockedCount = 0;
        roundFinishedBytes = 0;
        roundWrittenBytes = 0;
    }

    /** Passes on the bytes that have finished since the last call. */
    public void returnCredit(CreditConsumer consumer) {
        for (int senderIndex = 0; hasCredit && senderIndex < creditBytesBySender.length; senderIndex++) {
            if (creditBytesBySender[senderIndex] > 0) {
                consumer.acceptCredit(index, senderIndex, creditBytesBySender[senderIndex]);
                creditBytesBySender[senderIndex] = 0;
            }
        }
        hasCredit = false;
    }
}
