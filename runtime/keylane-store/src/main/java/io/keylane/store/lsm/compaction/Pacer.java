package io.keylane.store.lsm.compaction;

import java.time.Duration;

/**
 * Spreads merges, or copies of merged runs, over time. Flushes cause that work, so its rate is a multiple of theirs: high
 * enough to keep up, and far below the bursts in which it would delay the log, reads and the network. Callers hold the
 * {@code StoreLock}.
 */
public final class Pacer {
    private static final long DEFAULT_MIN_BYTES_PER_SECOND = 16 << 20;

    /** A flushed byte is merged 2 to 4 times. */
    private static final double BYTES_PER_FLUSHED_BYTE = 8;

    private static final double AVERAGING_SECONDS = 10;

    /** Work that is resumed up to this much after its due time keeps its rate. */
    private final long maxLagNanos;

    private final double minBytesPerSecond;
    private double flushedBytesPerSecond;
    private long flushNanos;
    private long dueNanos;

    Pacer(Duration maxLag) {
        this(maxLag, DEFAULT_MIN_BYTES_PER_SECOND);
    }

    Pacer(Duration maxLag, long minBytesPerSecond) {
        this.minBytesPerSecond = minBytesPerSecond;
        maxLagNanos = maxLag.toNanos();
    }

    /** The rate does not decay without flushes, so a backlog ends at the rate that caused it. */
    void recordFlush(long byteCount, long nowNanos) {
        flushedBytesPerSecond *= Math.exp((flushNanos - nowNanos) / 1e9 / AVERAGING_SECONDS);
        flushedBytesPerSecond += byteCount / AVERAGING_SECONDS;
        flushNanos = nowNanos;
    }

    public void recordWork(long byteCount, long nowNanos) {
        double bytesPerSecond = Math.max(minBytesPerSecond, BYTES_PER_FLUSHED_BYTE * flushedBytesPerSecond);
        dueNanos = Math.max(dueNanos, nowNanos - maxLagNanos) + (long) (1e9 * byteCount / bytesPerSecond);
    }

    public long getDueNanos() {
        return dueNanos;
    }
}
