package io.keylane.storage.runtime;

import java.util.concurrent.TimeUnit;

/** Limits a rate of bytes or reads. Thread ownership: the main loop. */
public final class Throttle {
    /** Unused time up to this long counts as credit, so that the polling interval does not lower the rate. */
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final double nanosPerUnit;
    private long nextRequestNanos;

    public Throttle(long unitsPerSecond, long nowNanos) {
        this.nanosPerUnit = 1e9 / (double) unitsPerSecond;
        this.nextRequestNanos = nowNanos;
    }

    public boolean allowsRequest(long nowNanos) {
        return nowNanos - nextRequestNanos >= 0;
    }

    public long getDelayNanos(long nowNanos) {
        return Math.max(0, nextRequestNanos - nowNanos);
    }

    public void recordUsage(long unitCount, long nowNanos) {
        long creditNanos = Math.min(nowNanos - nextRequestNanos, MAX_CREDIT_NANOS);
        nextRequestNanos = nowNanos - creditNanos + (long) ((double) unitCount * nanosPerUnit);
    }
}
