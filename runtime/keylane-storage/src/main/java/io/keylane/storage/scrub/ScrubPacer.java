package io.keylane.storage.scrub;

import io.keylane.protocol.DiskUsage;
import io.keylane.storage.runtime.StorageSettings;
import java.util.function.Supplier;

/**
 * Spreads a pass over the scrub interval, so that a small store does not cost as much as a large one. What the store held
 * when it was opened is read at the full rate, because nothing has checked it while the node was down.
 *
 * <p>Thread ownership: the main loop.
 */
final class ScrubPacer {
    /** A pass reads the data for its checksums, and again for its digest. */
    private static final int READS_PER_PASS = 2;

    private static final int MAX_SLOWDOWN_FACTOR = 32;

    private final StorageSettings.Scrub settings;
    private final Supplier<DiskUsage> usageSupplier;
    private long unpacedBytes;

    ScrubPacer(StorageSettings.Scrub settings, Supplier<DiskUsage> usageSupplier) {
        this.settings = settings;
        this.usageSupplier = usageSupplier;
        unpacedBytes = READS_PER_PASS * usageSupplier.get().usedBytes();
    }

    /** Records a read of {@code byteCount}, and returns the time from its start to that of the next. */
    long computeDelayNanos(long byteCount) {
        DiskUsage usage = usageSupplier.get();
        double minDelayNanos = byteCount * 1e9 / settings.bytesPerSecond();
        unpacedBytes -= byteCount;
        if (unpacedBytes >= 0 || usage.equals(DiskUsage.UNKNOWN)) {
            return (long) minDelayNanos;
        }
        double passFraction = (double) byteCount / Math.max(1, READS_PER_PASS * usage.usedBytes());
        return (long) Math.max(
                minDelayNanos, Math.min(MAX_SLOWDOWN_FACTOR * minDelayNanos, passFraction * settings.intervalNanos()));
    }
}
