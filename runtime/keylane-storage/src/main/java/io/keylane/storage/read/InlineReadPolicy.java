package io.keylane.storage.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides when the main loop reads keys itself. That saves two thread wake-ups per batch, and the transfer of keys and results
 * between cores (journal/storage-cpu.md). It must neither wait for the device nor become the node's bottleneck.
 *
 * <p>Thread ownership: the main loop.
 */
final class InlineReadPolicy {
    /** A larger batch would delay acknowledgments, and repays a reader's wake-up. */
    static final int MAX_KEY_COUNT = 1024;

    /** A longer batch has probably waited for a page that was evicted unnoticed. */
    private static final long MAX_BATCH_NANOS = MILLISECONDS.toNanos(10);

    private static final long SUSPENSION_NANOS = SECONDS.toNanos(1);

    /** The main loop spends at most one part in this many on reads, apart from a burst. */
    private static final int TIME_SHARE_DIVISOR = 3;

    private static final long MAX_BURST_NANOS = MILLISECONDS.toNanos(15);

    private long lastDeviceReadCount;
    private long resumeNanos;

    /** The time at which the earlier batches have been repaid. */
    private long repaidNanos;

    InlineReadPolicy(long nowNanos) {
        resumeNanos = nowNanos + SUSPENSION_NANOS;
        repaidNanos = nowNanos;
    }

    /** {@code deviceReadCount} is the store's total. */
    boolean admitBatch(int keyCount, long deviceReadCount, long nowNanos) {
        if (deviceReadCount != lastDeviceReadCount) {
            lastDeviceReadCount = deviceReadCount;
            resumeNanos = nowNanos + SUSPENSION_NANOS;
        }
        return keyCount <= MAX_KEY_COUNT && nowNanos - resumeNanos >= 0 && repaidNanos - nowNanos <= MAX_BURST_NANOS;
    }

    void recordBatch(long startNanos, long endNanos) {
        repaidNanos = (repaidNanos - startNanos > 0 ? repaidNanos : startNanos)
                + TIME_SHARE_DIVISOR * (endNanos - startNanos);
        if (endNanos - startNanos > MAX_BATCH_NANOS) {
            resumeNanos = endNanos + SUSPENSION_NANOS;
        }
    }
}
