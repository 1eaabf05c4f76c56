package fraudchecker.distributed.digest;

import fraudchecker.workload.Workload;
import java.time.Duration;

/** Divides the event indexes into blocks of equal event time. Block 0 starts with the measured phase. */
public record EventBlocks(long measuredStartIndex, long blockSize) {
    public EventBlocks(Workload workload) {
        this(workload.getPreloadEventCount(), workload.eventTimeRate() * getDurationMs(workload) / 1000);
    }

    /** Returns one second, or a tenth of a window if windows last hours: such a workload spans millions of seconds. */
    public static long getDurationMs(Workload workload) {
        long windowMs = workload.job().windowMs();
        return windowMs < Duration.ofHours(1).toMillis() ? 1000 : windowMs / 10_000 * 1000;
    }

    public long getBlock(long eventIndex) {
        return Math.floorDiv(eventIndex - measuredStartIndex, blockSize);
    }

    /** Returns the first index after the block of {@code eventIndex}. */
    public long getEndIndex(long eventIndex) {
        return measuredStartIndex + (getBlock(eventIndex) + 1) * blockSize;
    }
}
