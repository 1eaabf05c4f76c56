package io.keylane.engine.worker;

import io.keylane.api.connector.MergeProgress;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.protocol.AlignmentPlan;
import io.keylane.protocol.message.ControlMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part in the alignment of one source.
 *
 * <p>Thread ownership: the main loop, except for the methods of {@link ReaderAlignment}.
 */
final class AlignmentTracker implements ReaderAlignment {
    private final List<Integer> partitionCounts;
    private final AlignmentPlan plan;
    private final Set<Integer> unmarkedPartitions;
    private volatile @Nullable MergeProgress mergeProgress;
    private volatile boolean hasBacklog;
    private volatile boolean hasAddedPartitions;
    private volatile boolean isFinished;

    /** A later attempt starts beyond the aligned records only once this epoch has completed. */
    private long finishedEpoch = Long.MAX_VALUE;

    /** See {@link PreparedJob#listUnmarkedPartitions}. */
    AlignmentTracker(List<Integer> partitionCounts, AlignmentPlan plan, Set<Integer> unmarkedPartitions) {
        this.unmarkedPartitions = unmarkedPartitions;
        this.plan = plan;
        this.partitionCounts = partitionCounts;
    }

    static AlignmentTracker forSource(String source, ControlMessage.Assignment assignment, PreparedJob job) {
        List<Integer> counts =
                new ArrayList<>(assignment.formerPartitionCounts().getOrDefault(source, List.of()));
        AlignmentPlan plan = assignment.getAlignment(source);
        int readCount = plan.countReadPartitions((int) assignment.partitions().stream()
                .filter(assigned -> assigned.position().source().equals(source))
                .count());
        counts.removeIf(count -> count >= readCount);
        counts.add(readCount);
        return new AlignmentTracker(List.copyOf(counts), plan, job.listUnmarkedPartitions(source));
    }

    @Override
    public List<Integer> getPartitionCounts() {
        return partitionCounts;
    }

    @Override
    public long getOffsetLimit(int partition) {
        return plan.getOffsetLimit(partition);
    }

    @Override
    public boolean permitsUndeclaredEnd(int partition) {
        return !unmarkedPartitions.contains(partition);
    }

    /** Before a boundary, the readers also report the partitions that begin at it. */
    @Override
    public void reportAddedPartitions() {
        hasAddedPartitions = plan.boundaries().isEmpty();
    }

    @Override
    public MergeProgress getMergeProgress() {
        return plan.mergeProgress();
    }

    @Override
    public void reportMergeProgress(MergeProgress progress, boolean hasBacklog) {
        mergeProgress = progress;
        this.hasBacklog = hasBacklog;
    }

    @Override
    public void finishAlignment() {
        isFinished = true;
    }

    boolean hasAddedPartitions() {
        return hasAddedPartitions;
    }

    /** Must precede the trigger of {@code epoch}. */
    void sampleReaders(long epoch) {
        if (isFinished) {
            finishedEpoch = Math.min(finishedEpoch, epoch);
        }
    }

    ControlMessage.AlignmentReport createReport(long completedEpoch) {
        return new ControlMessage.AlignmentReport(completedEpoch >= finishedEpoch, mergeProgress, hasBacklog);
    }
}
