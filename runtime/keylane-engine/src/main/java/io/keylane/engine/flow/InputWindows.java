package io.keylane.engine.flow;

import java.util.Arrays;

/**
 * Divides the limit of one local task among the sending workers. A sender's window follows its share of the recent input,
 * and is at least an equal part, so the windows sum to less than twice the limit. Its grant is the total that it may
 * have sent in this attempt: its finished bytes plus its window. The task's buffer is divided in the same way.
 *
 * <p>Thread ownership: the main loop.
 */
public final class InputWindows {
    private final long[] receivedBytes;
    private final long[] finishedBytes;
    private final long[] announcedGrants;

    /** The part of {@code receivedBytes} from the sender's former processes, which its grant does not count. */
    private final long[] formerBytes;

    private final RecentShares shares;
    private long limitBytes;
    private long capacityBytes;
    private long bytesPerSecond;

    public InputWindows(int workerCount, long initialBytes) {
        receivedBytes = new long[workerCount];
        finishedBytes = new long[workerCount];
        announcedGrants = new long[workerCount];
        formerBytes = new long[workerCount];
        shares = new RecentShares(workerCount);
        limitBytes = initialBytes;
        Arrays.fill(announcedGrants, limitBytes / workerCount);
    }

    public void setLimit(long byteCount) {
        limitBytes = byteCount;
    }

    /** {@code byteCount} is the sum of the limit and the buffer. */
    void setCapacity(long byteCount, long finishedBytesPerSecond) {
        capacityBytes = byteCount;
        bytesPerSecond = finishedBytesPerSecond;
    }

    long sumFinishedBytes() {
        return Arrays.stream(finishedBytes).sum();
    }

    public BufferGrant computeWholeBuffer() {
        return new BufferGrant(Math.max(0, capacityBytes - limitBytes), bytesPerSecond);
    }

    public BufferGrant computeBufferGrant(int senderIndex) {
        return new BufferGrant(
                computePart(senderIndex, computeWholeBuffer().maxBytes()), computePart(senderIndex, bytesPerSecond));
    }

    public void addReceivedBytes(int senderIndex, long byteCount) {
        receivedBytes[senderIndex] += byteCount;
        shares.addBytes(senderIndex, byteCount, limitBytes);
    }

    public void addFinishedBytes(int senderIndex, long byteCount) {
        finishedBytes[senderIndex] += byteCount;
    }

    /** Returns the sender's grant, which the caller must send to it. */
    public long announceGrant(int senderIndex) {
        announcedGrants[senderIndex] = finishedBytes[senderIndex] + computeWindowBytes(senderIndex);
        return announcedGrants[senderIndex] - formerBytes[senderIndex];
    }

    /** The sender has moved to another process, which counts its bytes from 0. */
    public void restartSender(int senderIndex) {
        formerBytes[senderIndex] = receivedBytes[senderIndex];
    }

    /** Adds recovered bytes of the sender's former process, or discarded ones if {@code byteCount} is negative. */
    public void addFormerBytes(int senderIndex, long byteCount) {
        receivedBytes[senderIndex] += byteCount;
        formerBytes[senderIndex] += byteCount;
    }

    /** Returns whether the grant needs a frame of its own, because the sender is running out or has far too much. */
    public boolean isGrantDue(int senderIndex) {
        long windowBytes = computeWindowBytes(senderIndex);
        long announcedFreeBytes = announcedGrants[senderIndex] - receivedBytes[senderIndex];
        long increaseBytes = finishedBytes[senderIndex] + windowBytes - announcedGrants[senderIndex];
        return announcedFreeBytes < windowBytes / 2
                ? increaseBytes > windowBytes / 4
                : announcedFreeBytes > 2 * windowBytes + FlowController.MIN_WINDOW_BYTES;
    }

    private long computeWindowBytes(int senderIndex) {
        return Math.max(1, computePart(senderIndex, limitBytes));
    }

    private long computePart(int senderIndex, long total) {
        return Math.max(total / receivedBytes.length, (long) (total * shares.computeShare(senderIndex, 0)));
    }
}
