package io.keylane.protocol;

import io.keylane.api.connector.MergeProgress;
import io.keylane.api.connector.PartitionBoundary;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How one attempt reads a source that has added partitions ahead. Savepoints omit it: the source reports its boundaries again.
 *
 * @param boundaries those that the parent checkpoint does not cover, ascending; the attempt reads up to the first
 * @param isMerged whether an unplanned addition precedes that boundary, so that one task reads all partitions
 */
public record AlignmentPlan(List<PartitionBoundary> boundaries, boolean isMerged, MergeProgress mergeProgress) {
    public static final AlignmentPlan NONE = new AlignmentPlan(List.of(), false, MergeProgress.INITIAL);

    /** Returns how many offsets of {@code source} lie between {@code positions} and {@code endOffsets}, which are by partition. An unreached end counts as one. */
    public static long countRemainingOffsets(String source, List<SourcePosition> positions, List<Long> endOffsets) {
        long[] remainingCounts = endOffsets.stream().mapToLong(Long::longValue).toArray();
        for (SourcePosition position : positions) {
            int partition = position.partition();
            if (position.source().equals(source) && partition < remainingCounts.length) {
                remainingCounts[partition] =
                        position.hasEnded() ? 0 : Math.max(0, endOffsets.get(partition) - position.offset());
            }
        }
        return IntStream.range(0, remainingCounts.length)
                .mapToLong(partition -> endOffsets.get(partition) == PartitionBoundary.END_OF_PARTITION
                        ? Long.signum(remainingCounts[partition])
                        : remainingCounts[partition])
                .sum();
    }

    /** Returns how many of the source's {@code partitionCount} partitions the attempt reads. */
    public int countReadPartitions(int partitionCount) {
        return boundaries.isEmpty() ? partitionCount : boundaries.get(0).getFormerPartitionCount();
    }

    /** A partition that begins beyond the boundary is only previewed. */
    public boolean readsPartition(int partition) {
        return partition < countReadPartitions(Integer.MAX_VALUE);
    }

    /** Returns whether the attempt reads the history of a hybrid source. */
    public boolean readsHistory() {
        return !boundaries.isEmpty() && boundaries.get(0).endsHistory();
    }

    /** Is below {@link Long#MAX_VALUE} also for a history, so that its reader does not wait for an attempt with added partitions. */
    public long getOffsetLimit(int partition) {
        return boundaries.isEmpty()
                ? Long.MAX_VALUE
                : Math.min(boundaries.get(0).offsets().get(partition), Long.MAX_VALUE - 1);
    }

    public AlignmentPlan withMergeProgress(MergeProgress progress) {
        return new AlignmentPlan(boundaries, isMerged, progress);
    }
}
