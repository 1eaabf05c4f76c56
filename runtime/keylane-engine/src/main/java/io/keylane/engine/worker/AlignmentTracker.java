package io.keylane.engine.worker;

import io.keylane.api.connector.ReaderAlignment;
import io.keylane.protocol.message.ControlMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * One worker's part in the alignment of one source.
 *
 * <p>Thread ownership: the main loop, except for the methods of {@link ReaderAlignment}.
 */
final class AlignmentTracker implements ReaderAlignment {
    private final List<Integer> partitionCounts;
    private volatile boolean hasAddedPartitions;
    private volatile boolean isFinished;

    /** A later attempt starts beyond the aligned records only once this epoch has completed. */
    private long finishedEpoch = Long.MAX_VALUE;

    AlignmentTracker(List<Integer> partitionCounts) {
        this.partitionCounts = partitionCounts;
    }

    static AlignmentTracker forSource(String source, ControlMessage.Assignment assignment) {
        List<Integer> counts =
                new ArrayList<>(assignment.formerPartitionCounts().getOrDefault(source, List.of()));
        counts.add((int) assignment.partitions().stream()
                .filter(assigned -> assigned.position().source().equals(source))
                .count());
        return new AlignmentTracker(List.copyOf(counts));
    }

    @Override
    public List<Integer> getPartitionCounts() {
        return partitionCounts;
    }

    @Override
    public void reportAddedPartitions() {
        hasAddedPartitions = true;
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
        return new ControlMessage.AlignmentReport(completedEpoch >= finishedEpoch);
    }
}
