package io.keylane.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What some tasks add to a checkpoint besides their source positions and their effective watermarks.
 *
 * @param highestSourceWatermark the highest watermark of their partitions, apart from the one that ends a partition
 * @param recordCounts the totals since the start of the attempt
 * @param readTimes by source, the event times that they have read in the attempt
 */
public record EpochSummary(
        List<TaskWatermark> operatorWatermarks,
        long highestSourceWatermark,
        List<RecordCount> recordCounts,
        @Nullable ReclaimProgress reclaimProgress,
        @Nullable Map<String, TimeRanges> readTimes) {
    public static final EpochSummary EMPTY = new EpochSummary(List.of(), Long.MIN_VALUE, List.of(), null, null);

    /** One watermark of one operator, in all key groups of {@code task}. */
    public record TaskWatermark(String operator, EventTimeState.Kind kind, int task, long watermark) {}

    public static EpochSummary combineSummaries(List<EpochSummary> summaries) {
        List<TaskWatermark> watermarks = new ArrayList<>();
        long highestWatermark = Long.MIN_VALUE;
        List<RecordCount> counts = new ArrayList<>();
        ReclaimProgress reclaimProgress = null;
        Map<String, TimeRanges> readTimes = null;
        for (EpochSummary summary : summaries) {
            watermarks.addAll(summary.operatorWatermarks);
            highestWatermark = Math.max(highestWatermark, summary.highestSourceWatermark);
            counts.addAll(summary.recordCounts);
            reclaimProgress = ReclaimProgress.selectLater(reclaimProgress, summary.reclaimProgress);
            readTimes = TimeRanges.mergeMaps(readTimes, summary.readTimes);
        }
        return new EpochSummary(
                watermarks, highestWatermark, RecordCount.addCounts(counts, List.of()), reclaimProgress, readTimes);
    }

    public EpochSummary addRecordCounts(List<RecordCount> counts) {
        return counts.isEmpty()
                ? this
                : new EpochSummary(
                        operatorWatermarks,
                        highestSourceWatermark,
                        RecordCount.addCounts(recordCounts, counts),
                        reclaimProgress,
                        readTimes);
    }
}
