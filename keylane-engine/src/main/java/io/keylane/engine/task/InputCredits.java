package io.keylane.engine.task;

/** Counts the finished chunk bytes of each sending worker until they are returned. */
final class InputCredits {
    private final long[] finishedBytes;
    private final long batchBytes;
    private final TaskListener listener;
    private boolean hasFullBatch;
    private boolean hasAny;

    InputCredits(int workerCount, long batchBytes, TaskListener listener) {
        this.finishedBytes = new long[workerCount];
        this.batchBytes = batchBytes;
        this.listener = listener;
    }

    void addFinishedBytes(int senderIndex, int byteCount) {
        finishedBytes[senderIndex] += byteCount;
        hasFullBatch |= finishedBytes[senderIndex] >= batchBytes;
        hasAny = true;
    }

    /** Returns all credit if a sender has a full batch, or if {@code isForced}. */
    void returnCredits(boolean isForced) {
        if (hasFullBatch || (isForced && hasAny)) {
            for (int senderIndex = 0; senderIndex < finishedBytes.length; senderIndex++) {
                if (finishedBytes[senderIndex] > 0) {
                    listener.returnInputCredit(senderIndex, finishedBytes[senderIndex]);
                    finishedBytes[senderIndex] = 0;
                }
            }
            hasFullBatch = false;
            hasAny = false;
        }
    }
}
