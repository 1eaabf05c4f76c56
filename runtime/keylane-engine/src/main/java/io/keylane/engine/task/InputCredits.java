package io.keylane.engine.task;

/**
 * The receiving side of flow control. It returns the finished chunk bytes of each sending worker, and announces the
 * window: how many unfinished bytes each of them may have at this task.
 *
 * <p>The window is a multiple of the unused part of the {@link InputLimit}. So a single sender can use most of that
 * limit, and many senders together stay within it.
 */
final class InputCredits {
    private static final int WINDOW_FACTOR = 2;
    private static final int BATCH_DIVISOR = 16;
    private static final int INITIAL_RECORD_BYTES = 64;
    private static final int RECORD_AVERAGE_WEIGHT = 64;

    private final long[] finishedBytes;
    private final long maxBatchBytes;
    private final TaskListener listener;
    private long unfinishedBytes;
    private long unreturnedBytes;
    private long scaledAverageRecordBytes = INITIAL_RECORD_BYTES * RECORD_AVERAGE_WEIGHT;
    private long windowBytes = -1;

    InputCredits(int workerCount, long outputCreditBytes, TaskListener listener) {
        this.finishedBytes = new long[workerCount];
        this.maxBatchBytes = outputCreditBytes / BATCH_DIVISOR;
        this.listener = listener;
    }

    void addReceivedBytes(int byteCount) {
        unfinishedBytes += byteCount;
    }

    void addFinishedRecord(int senderIndex, int byteCount) {
        finishedBytes[senderIndex] += byteCount;
        unfinishedBytes -= byteCount;
        unreturnedBytes += byteCount;
        scaledAverageRecordBytes += byteCount - scaledAverageRecordBytes / RECORD_AVERAGE_WEIGHT;
    }

    /** Returns all credit if it is a full batch, or if {@code isForced}. */
    void returnCredits(boolean isForced) {
        if (unreturnedBytes > (isForced ? 0 : Math.min(maxBatchBytes, windowBytes / BATCH_DIVISOR))) {
            for (int senderIndex = 0; senderIndex < finishedBytes.length; senderIndex++) {
                if (finishedBytes[senderIndex] > 0) {
                    listener.returnInputCredit(senderIndex, finishedBytes[senderIndex]);
                    finishedBytes[senderIndex] = 0;
                }
            }
            unreturnedBytes = 0;
        }
    }

    /** Announces the window if it has changed by more than a quarter. */
    void updateWindow(long recordLimit) {
        long limitBytes = recordLimit * scaledAverageRecordBytes / RECORD_AVERAGE_WEIGHT;
        long newWindowBytes = WINDOW_FACTOR * Math.max(0, limitBytes - unfinishedBytes);
        if (Math.abs(newWindowBytes - windowBytes) > windowBytes / 4) {
            windowBytes = newWindowBytes;
            listener.setInputWindow(newWindowBytes);
        }
    }
}
