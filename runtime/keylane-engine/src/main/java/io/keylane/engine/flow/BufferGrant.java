package io.keylane.engine.flow;

/**
 * One sender's part of a task's buffer, by which it may exceed its window while records wait for something other than the task.
 *
 * @param bytesPerSecond the sender's part of what the task has recently finished
 */
public record BufferGrant(long maxBytes, long bytesPerSecond) {
    static final BufferGrant NONE = new BufferGrant(0, 0);

    /** Lets a sender that is behind catch up during the waits. */
    private static final double RATE_FACTOR = 2;

    /** Returns the {@link PendingBytes} that the sender may use while records wait for {@code waitNanos}. */
    public long computeUsableBytes(long waitNanos) {
        return Math.min(maxBytes, (long) (RATE_FACTOR * 1e-9 * bytesPerSecond * waitNanos));
    }
}
