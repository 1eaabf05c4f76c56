package io.keylane.engine.source;

import java.time.Duration;

/** Pauses the partitions that are too far ahead of the job's watermark. The slowest is only while its own is deferred. Thread ownership: the task's loop. */
final class WatermarkAlignment {
    /** Runs when a paused partition may be readable again. */
    Runnable onResume = () -> {};

    private long jobWatermark = Long.MIN_VALUE;
    private long resumingWatermark = Long.MAX_VALUE;

    boolean pausesPartition(SourcePartition partition, Duration maxDrift) {
        long requiredWatermark = WatermarkEncoding.encodeDelayed(
                Math.max(partition.getPermittedWatermark(), partition.deferred.getHighestWatermark()),
                maxDrift.toMillis());
        if (requiredWatermark <= jobWatermark) {
            return false;
        }
        resumingWatermark = Math.min(resumingWatermark, requiredWatermark);
        return true;
    }

    void setJobWatermark(long watermark) {
        jobWatermark = Math.max(jobWatermark, watermark);
        if (watermark >= resumingWatermark) {
            resumingWatermark = Long.MAX_VALUE;
            onResume.run();
        }
    }
}
