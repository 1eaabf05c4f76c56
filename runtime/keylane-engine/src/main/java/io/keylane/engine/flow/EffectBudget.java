package io.keylane.engine.flow;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the large values that all tasks of a worker read and write for incomplete checkpoints.
 *
 * <p>Thread-safe.
 */
public final class EffectBudget {
    /** Smaller values are bounded by the limit on pending records. */
    public static final int LARGE_EFFECT_BYTES = 4 << 10;

    private final long maxBytes;
    private final int taskCount;
    private final AtomicLong usedBytes = new AtomicLong();

    public EffectBudget(long maxBytes, int taskCount) {
        this.maxBytes = maxBytes;
        this.taskCount = taskCount;
    }

    public long getMaxBytes() {
        return maxBytes;
    }

    /** Returns the effects that the unfinished records of one task should have at most. */
    public long getTaskBytes() {
        return maxBytes / taskCount / 4;
    }

    /** Charges {@code byteCount}, which may be negative, and returns the total of all tasks. */
    public long addBytes(long byteCount) {
        return usedBytes.addAndGet(byteCount);
    }
}
