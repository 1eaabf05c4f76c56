package io.keylane.storage.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.keylane.protocol.message.NodeLoad;
import io.keylane.storage.runtime.StorageMetrics;
import org.jspecify.annotations.Nullable;

/**
 * Measures the {@link NodeLoad} that the reads of one job find (journal/lost-replica.md).
 *
 * <p>Thread ownership: the main loop. Readers may call {@link #getLoad}.
 */
final class LoadMeter {
    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(50);

    /** A read that finds fewer open ones is not queued, however long it takes: a slow device needs this many to be busy. */
    private static final int MIN_QUEUED_KEY_COUNT = 256;

    /** With fewer device reads, a queue is caused by a pause or a lack of cores, and another replica can answer as cheaply. */
    private static final int MAX_KEYS_PER_DEVICE_READ = 16;

    private static final long PEAK_INTERVAL_NANOS = SECONDS.toNanos(1);
    private static final long SATURATION_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
    private static final double PEAK_RATE_DECAY_NANOS = (double) MINUTES.toNanos(30);

    /** Two replicas of three serve about half as many reads, because they also have fewer filter bits per key. */
    private static final double DEGRADED_RATE_FRACTION = 0.5;

    /** A degraded node gets too few reads to notice its recovery, so it tries them again after a back-off. */
    private static final long MIN_DEGRADED_NANOS = SECONDS.toNanos(10);

    private static final long MAX_DEGRADED_NANOS = MINUTES.toNanos(5);

    private record Sample(long deviceReadCount, long nanos) {
        double computeRate(long laterReadCount, long laterNanos) {
            return 1e9 * (laterReadCount - deviceReadCount) / (laterNanos - nanos);
        }
    }

    private final StorageMetrics metrics;
    private volatile NodeLoad load = NodeLoad.IN_MEMORY;
    private long openKeyCount;

    private long intervalStartNanos;
    private long intervalStartDeviceReadCount;
    private long finishedKeyCount;
    private double delaySumNanos;

    private Sample peakStart;
    private @Nullable Sample saturationStart;
    private double peakReadsPerSecond;
    private long degradedEndNanos;
    private long degradedNanos;

    LoadMeter(StorageMetrics metrics, long nowNanos) {
        this.metrics = metrics;
        intervalStartNanos = nowNanos;
        peakStart = new Sample(-1, nowNanos);
        degradedEndNanos = nowNanos;
    }

    NodeLoad getLoad() {
        return load;
    }

    /** Returns whether the reads are queued behind others. */
    boolean startReads(int keyCount) {
        openKeyCount += keyCount;
        return openKeyCount - keyCount >= MIN_QUEUED_KEY_COUNT;
    }

    /** {@code delayNanos} is 0 for reads that were not queued. */
    void finishReads(int keyCount, long delayNanos) {
        openKeyCount -= keyCount;
        finishedKeyCount += keyCount;
        delaySumNanos += (double) keyCount * delayNanos;
    }

    /** Follows {@link #finishReads}. {@code deviceReadCount} is the store's total. */
    void updateLoad(boolean isStateOnDevice, long deviceReadCount, long nowNanos) {
        int delayMillis = load.queueDelayMillis();
        if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
            boolean usesDevice = isStateOnDevice
                    || (deviceReadCount - intervalStartDeviceReadCount) * MAX_KEYS_PER_DEVICE_READ >= finishedKeyCount;
            delayMillis = usesDevice ? (int) NANOSECONDS.toMillis((long) (delaySumNanos / finishedKeyCount)) : 0;
            intervalStartNanos = nowNanos;
            intervalStartDeviceReadCount = deviceReadCount;
            metrics.readQueueSeconds.increment(delaySumNanos / 1e9);
            finishedKeyCount = 0;
            delaySumNanos = 0;
        }
        load = new NodeLoad(isStateOnDevice, degradedEndNanos - nowNanos > 0, delayMillis);
        updatePeakRate(deviceReadCount, nowNanos);
        detectDegradation(deviceReadCount, nowNanos);
    }

    private void updatePeakRate(long deviceReadCount, long nowNanos) {
        long elapsedNanos = nowNanos - peakStart.nanos;
        if (elapsedNanos >= PEAK_INTERVAL_NANOS) {
            peakReadsPerSecond *= Math.exp(-elapsedNanos / PEAK_RATE_DECAY_NANOS);
            // The reads before the first answer are those of the store's start.
            if (peakStart.deviceReadCount >= 0) {
                peakReadsPerSecond = Math.max(peakReadsPerSecond, peakStart.computeRate(deviceReadCount, nowNanos));
            }
            peakStart = new Sample(deviceReadCount, nowNanos);
        }
    }

    private void detectDegradation(long deviceReadCount, long nowNanos) {
        if (!load.isSaturated() || load.isDegraded()) {
            saturationStart = null;
        } else if (saturationStart == null) {
            saturationStart = new Sample(deviceReadCount, nowNanos);
        } else if (nowNanos - saturationStart.nanos >= SATURATION_INTERVAL_NANOS) {
            if (saturationStart.computeRate(deviceReadCount, nowNanos) < DEGRADED_RATE_FRACTION * peakReadsPerSecond) {
                boolean isRepeated = nowNanos - degradedEndNanos < degradedNanos;
                degradedNanos = isRepeated ? Math.min(MAX_DEGRADED_NANOS, 2 * degradedNanos) : MIN_DEGRADED_NANOS;
                degradedEndNanos = nowNanos + degradedNanos;
                metrics.degradations.increment();
            }
            saturationStart = null;
        }
    }
}
