package io.keylane.api.connector;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Hides the ended partitions below {@code firstPartition} from the source of a {@link RenumberedReader}. */
record RenumberedAlignment(ReaderAlignment alignment, int firstPartition) implements ReaderAlignment {
    @Override
    public List<Integer> getPartitionCounts() {
        return alignment.getPartitionCounts().stream()
                .map(count -> Math.max(1, count - firstPartition))
                .distinct()
                .toList();
    }

    @Override
    public long getOffsetLimit(int partition) {
        return alignment.getOffsetLimit(firstPartition + partition);
    }

    @Override
    public boolean permitsUndeclaredEnd(int partition) {
        return alignment.permitsUndeclaredEnd(firstPartition + partition);
    }

    @Override
    public boolean readsPastHistory() {
        return alignment.readsPastHistory();
    }

    @Override
    public void reportOrderedHistory(int partitionCount) {
        alignment.reportOrderedHistory(firstPartition + partitionCount);
    }

    @Override
    public void reportAddedPartitions() {
        alignment.reportAddedPartitions();
    }

    @Override
    public MergeProgress getMergeProgress() {
        MergeProgress progress = alignment.getMergeProgress();
        return new MergeProgress(
                progress.elapsedMillis(),
                progress.endOffsets().stream().skip(firstPartition).toList());
    }

    @Override
    public void reportMergeProgress(MergeProgress progress, boolean hasBacklog) {
        List<Long> endOffsets = new ArrayList<>(progress.endOffsets());
        endOffsets.addAll(0, Collections.nCopies(endOffsets.isEmpty() ? 0 : firstPartition, 0L));
        alignment.reportMergeProgress(new MergeProgress(progress.elapsedMillis(), endOffsets), hasBacklog);
    }

    @Override
    public void finishAlignment() {
        alignment.finishAlignment();
    }
}
