package io.keylane.engine.worker;

import io.keylane.api.connector.ReaderAlignment;
import io.keylane.protocol.message.ControlMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * One worker's part in the alignment of one source. A timestamp is sampled before an epoch's trigger and reported after its
 * acknowledgment. All tasks have then closed that epoch, so whatever the report releases belongs to a later one.
 *
 * <p>Thread ownership: the main loop, except for the methods of {@link ReaderAlignment}.
 */
final class AlignmentTracker implements ReaderAlignment {
    private record Reader(int partitionCount, LongSupplier getUnreadTimestamp, Runnable onProgress) {}

    private record Sample(long epoch, long timestamp) {}

    private final List<Integer> partitionCounts;
    private final long localPartitionCount;
    private final List<Reader> readers = new CopyOnWriteArrayList<>();
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private long acknowledgedTimestamp = Long.MIN_VALUE;
    private volatile long slowestTimestamp = Long.MIN_VALUE;
    private volatile boolean isFinished;

    /** A later attempt starts beyond the aligned records only once this epoch has completed. */
    private long finishedEpoch = Long.MAX_VALUE;

    AlignmentTracker(List<Integer> partitionCounts, long localPartitionCount) {
        this.partitionCounts = partitionCounts;
        this.localPartitionCount = localPartitionCount;
    }

    static AlignmentTracker forSource(String source, ControlMessage.Assignment assignment, int workerIndex) {
        int[] tasks = assignment.workers().get(workerIndex).tasks();
        List<ControlMessage.AssignedPartition> partitions = assignment.partitions().stream()
                .filter(assigned -> assigned.position().source().equals(source))
                .toList();
        List<Integer> counts =
                new ArrayList<>(assignment.formerPartitionCounts().getOrDefault(source, List.of()));
        counts.add(partitions.size());
        return new AlignmentTracker(
                List.copyOf(counts),
                partitions.stream()
                        .filter(assigned -> IntStream.of(tasks).anyMatch(task -> task == assigned.task()))
                        .count());
    }

    @Override
    public List<Integer> getPartitionCounts() {
        return partitionCounts;
    }

    @Override
    public void addReader(int partitionCount, LongSupplier getUnreadTimestamp, Runnable onProgress) {
        readers.add(new Reader(partitionCount, getUnreadTimestamp, onProgress));
    }

    @Override
    public long getSlowestTimestamp() {
        return slowestTimestamp;
    }

    @Override
    public void finishAlignment() {
        isFinished = true;
    }

    /** Must precede the trigger of {@code epoch}. */
    void sampleReaders(long epoch) {
        if (isFinished) {
            finishedEpoch = Math.min(finishedEpoch, epoch);
        }
        long timestamp = Long.MAX_VALUE;
        int partitionCount = 0;
        for (Reader reader : readers) {
            timestamp = Math.min(timestamp, reader.getUnreadTimestamp.getAsLong());
            partitionCount += reader.partitionCount;
        }
        samples.addLast(new Sample(epoch, partitionCount < localPartitionCount ? Long.MIN_VALUE : timestamp));
    }

    void acknowledgeEpoch(long epoch) {
        while (!samples.isEmpty() && samples.getFirst().epoch <= epoch) {
            acknowledgedTimestamp = samples.removeFirst().timestamp;
        }
    }

    ControlMessage.AlignmentReport createReport(long completedEpoch) {
        return new ControlMessage.AlignmentReport(acknowledgedTimestamp, completedEpoch >= finishedEpoch);
    }

    void setSlowestTimestamp(long timestamp) {
        if (timestamp != slowestTimestamp) {
            slowestTimestamp = timestamp;
            readers.forEach(reader -> reader.onProgress.run());
        }
    }
}
