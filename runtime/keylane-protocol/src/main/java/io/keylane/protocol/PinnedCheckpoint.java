package io.keylane.protocol;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A completed checkpoint whose state the storage nodes keep readable while its lease is renewed.
 *
 * @param streamCount the output streams that the job instance has had
 * @param formerPartitionCounts as in the assignment
 * @param replay null unless the state lacks logged records before {@code positions}
 */
public record PinnedCheckpoint(
        int jobId,
        String jobInstanceId,
        int streamCount,
        CheckpointId checkpoint,
        List<SourcePosition> positions,
        StateCatalog catalog,
        Placement placement,
        long[] keyGroupWatermarks,
        EventTimeState eventTime,
        Map<String, List<Integer>> formerPartitionCounts,
        List<SkippedRecord> skippedRecords,
        @Nullable LogReplay replay) {
    /** Returns the watermark at which the state of {@code operator} is expired. */
    public long getExpiryWatermark(String operator, int keyGroup) {
        return eventTime.getExpiryWatermark(operator, keyGroup, keyGroupWatermarks);
    }
}
