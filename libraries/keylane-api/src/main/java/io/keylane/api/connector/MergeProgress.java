package io.keylane.api.connector;

import java.util.List;

/**
 * What a merging reader passes to that of the next attempt, so that the merge keeps its end.
 *
 * @param elapsedMillis a lower bound of the time since the addition of partitions
 * @param endOffsets by partition, where the merge ends; empty until that is known
 */
public record MergeProgress(long elapsedMillis, List<Long> endOffsets) {
    public static final MergeProgress INITIAL = new MergeProgress(0, List.of());
}
