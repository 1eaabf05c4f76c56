package io.keylane.storage.repair;

import java.util.concurrent.TimeUnit;

/** Limits the rate of repairs to or from one node. Thread ownership: the main loop. */
final class RepairThrottle {
    /** Unused time up to this long counts as credit, so that the polling interval does not lower the rate. */
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final double nanosPerByte;
    private long nextRequestNanos;

    RepairThrottle(long bytesPerSecond, long nowNanos) {
        this.nanosPerByte = 1e9 / (double) bytesPerSecond;
        this.nextRequestNanos = nowNanos;
    }

    boolean allowsRequest(long nowNanos) {
        return nowNanos - nextRequestNanos >= 0;
    }

    long getDelayNanos(long nowNanos) {
        return Math.max(0, nextRequestNanos - nowNanos);
    }

    void recordBytes(long byteCount, long nowNanos) {
        long creditNanos = Math.min(nowNanos - nextRequestNanos, MAX_CREDIT_NANOS);
        nextRequestNanos = nowNanos - creditNanos + (long) ((double) byteCount * nanosPerByte);
    }
}
