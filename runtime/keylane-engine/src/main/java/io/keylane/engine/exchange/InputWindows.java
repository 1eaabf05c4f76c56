package io.keylane.engine.exchange;

import java.util.Arrays;

/**
 * Limits the window that a local task announces to each sending worker. With many workers the limit is low, so that
 * their sum stays bounded. One worker may send all records of a hot key, so the sender of most of a task's input so far
 * has the limit of a small job.
 */
final class InputWindows {
    private final long maxBytes;
    private final long mainSenderMaxBytes;
    private final long[] announcedBytes;
    private final long[] finishedBytes;

    InputWindows(int localTaskCount, long initialBytes, long maxBytes, long mainSenderMaxBytes) {
        this.maxBytes = maxBytes;
        this.mainSenderMaxBytes = mainSenderMaxBytes;
        announcedBytes = new long[localTaskCount];
        finishedBytes = new long[localTaskCount];
        Arrays.fill(announcedBytes, initialBytes);
    }

    void setAnnouncedBytes(int localIndex, long byteCount) {
        announcedBytes[localIndex] = byteCount;
    }

    void addFinishedBytes(int localIndex, long byteCount) {
        finishedBytes[localIndex] += byteCount;
    }

    /** {@code senderFinishedBytes} is one sender's part of the task's finished bytes. */
    long computeWindowBytes(int localIndex, long senderFinishedBytes) {
        boolean isMainSender = senderFinishedBytes > finishedBytes[localIndex] / 2;
        return Math.min(announcedBytes[localIndex], isMainSender ? mainSenderMaxBytes : maxBytes);
    }
}
