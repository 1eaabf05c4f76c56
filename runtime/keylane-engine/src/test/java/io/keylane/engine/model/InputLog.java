package io.keylane.engine.model;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A partitioned source in memory. An offset without a record stands for a transaction marker. */
public final class InputLog<T> implements Source<T> {
    public String identity = "input";

    /** The copy for lag tools, by partition. */
    public final Map<Integer, Long> committedOffsets = new HashMap<>();

    public boolean refusesCommits;

    private final List<List<Optional<T>>> partitions = new ArrayList<>();
    private final List<Reader> waitingReaders = new ArrayList<>();
    private long[] readOffsets;
    private final BitSet endedPartitions = new BitSet();
    private final BitSet withheldPartitions = new BitSet();
    private boolean startsAtEnd;
    private boolean isReplaced;
    private boolean areEndOffsetsCurrent = true;
    private boolean checksFullOutput;
    private BooleanSupplier nextHold;
    private long replayCount;
    private long responseCount = -1;
    private long[] frozenEndOffsets = {};

    public InputLog(int partitionCount) {
        readOffsets = new long[partitionCount];
        for (int partition = 0; partition < partitionCount; partition++) {
            partitions.add(new ArrayList<>());
        }
    }

    /** While it is set, the input has another identity, and no view opens a reader. */
    public void setReplaced(boolean isNowReplaced) {
        isReplaced = isNowReplaced;
    }

    /** Makes a new job start at the offsets that the partitions end at when it discovers them. */
    public void startAtEnd() {
        startsAtEnd = true;
    }

    public void addPartition() {
        partitions.add(new ArrayList<>());
        readOffsets = Arrays.copyOf(readOffsets, partitions.size());
    }

    public void appendRecord(int partition, T record) {
        append(partition, Optional.of(record));
    }

    public void appendMarker(int partition) {
        append(partition, Optional.empty());
    }

    /** Makes the partition bounded. Nothing may be appended to it afterwards. */
    public void endPartition(int partition) {
        endedPartitions.set(partition);
        wakeReaders();
    }

    /** Makes readers return no record of {@code partition}, as if they were busy with another. */
    public void withholdPartition(int partition) {
        withheldPartitions.set(partition);
    }

    public boolean hasEnded(int partition) {
        return endedPartitions.get(partition);
    }

    public int getPartitionCount() {
        return partitions.size();
    }

    public long getEndOffset(int partition) {
        return partitions.get(partition).size();
    }

    public Optional<T> findRecord(int partition, long offset) {
        return partitions.get(partition).get((int) offset);
    }

    /** Returns the number of records from {@code offset} through the one that a reader has emitted last. */
    public long countReadRecords(int partition, long offset) {
        return LongStream.range(offset, readOffsets[partition])
                .filter(readOffset -> findRecord(partition, readOffset).isPresent())
                .count();
    }

    /** Returns how often a reader has returned to a record that had already been emitted. */
    public long getReplayCount() {
        return replayCount;
    }

    /** Returns the number of offsets after the records that readers have emitted last. */
    public long countUnreadOffsets() {
        return IntStream.range(0, partitions.size())
                .mapToLong(this::countUnreadOffsets)
                .sum();
    }

    public long countUnreadOffsets(int partition) {
        return getEndOffset(partition) - readOffsets[partition];
    }

    @Override
    public List<PartitionOffset> discoverPartitions() {
        return IntStream.range(0, partitions.size())
                .mapToObj(partition -> new PartitionOffset(
                        partition, isReplaced ? "other" : identity, startsAtEnd ? getEndOffset(partition) : 0))
                .toList();
    }

    @Override
    public void commitOffsets(String jobName, List<PartitionOffset> offsets) {
        if (refusesCommits) {
            throw new IllegalStateException("The group has an active member");
        }
        offsets.forEach(next -> committedOffsets.put(next.partition(), next.offset()));
    }

    @Override
    public SourceReader<T> openReader(List<PartitionOffset> startOffsets, Runnable wakeUp) {
        return new Reader(startOffsets, wakeUp, true);
    }

    /** Returns this source, except that a reader that is opened while {@code isWarmingUp} affects no count. */
    public Source<T> createView(BooleanSupplier isWarmingUp) {
        return new Source<>() {
            @Override
            public List<PartitionOffset> discoverPartitions() {
                return InputLog.this.discoverPartitions();
            }

            @Override
            public SourceReader<T> openReader(List<PartitionOffset> startOffsets, Runnable wakeUp) {
                if (isReplaced) {
                    throw new ConnectorException("The input was replaced");
                }
                return new Reader(startOffsets, wakeUp, !isWarmingUp.getAsBoolean());
            }
        };
    }

    private void append(int partition, Optional<T> entry) {
        partitions.get(partition).add(entry);
        wakeReaders();
    }

    private void wakeReaders() {
        List<Reader> readers = List.copyOf(waitingReaders);
        waitingReaders.clear();
        readers.forEach(reader -> reader.wakeUp.run());
    }

    /** Makes readers report {@code count} as the number of responses for each partition. */
    public void setResponseCount(long count) {
        responseCount = count;
    }

    /** Makes readers end a poll when their output is full, which a custom source need not do. */
    public void setChecksFullOutput(boolean checks) {
        checksFullOutput = checks;
    }

    public void setEndOffsetsCurrent(boolean areCurrent) {
        areEndOffsetsCurrent = areCurrent;
    }

    /** Hides later records and partitions from readers, which get no further response. */
    public void freezeResponses() {
        frozenEndOffsets = IntStream.range(0, partitions.size())
                .mapToLong(this::getEndOffset)
                .toArray();
    }

    /** Makes the next poll hold its checkpoint until {@code isConfirmed} holds. */
    public void holdCheckpoint(BooleanSupplier isConfirmed) {
        nextHold = isConfirmed;
    }

    public void resumeResponses() {
        frozenEndOffsets = new long[0];
        wakeReaders();
    }

    private final class Reader implements SourceReader<T> {
        private final int[] partitionIndexes;
        private final long[] offsets;
        private final Runnable wakeUp;
        private final boolean isCounted;
        private int firstIndex;
        private int reportedCount;

        Reader(List<PartitionOffset> startOffsets, Runnable wakeUp, boolean isCounted) {
            this.isCounted = isCounted;
            this.partitionIndexes =
                    startOffsets.stream().mapToInt(PartitionOffset::partition).toArray();
            this.offsets =
                    startOffsets.stream().mapToLong(PartitionOffset::offset).toArray();
            this.wakeUp = wakeUp;
        }

        @Override
        public LongSupplier requestEndOffset(int partition) {
            return () -> areEndOffsetsCurrent && frozenEndOffsets.length == 0 && reportedCount == partitions.size()
                    ? getEndOffset(partition)
                    : Long.MAX_VALUE;
        }

        @Override
        public long getResponseCount(int partition) {
            return responseCount;
        }

        @Override
        public int pollRecords(SourceOutput<T> output, int maxRecordCount) {
            if (nextHold != null && output.holdCheckpoint(nextHold)) {
                nextHold = null;
            }
            int recordCount = 0;
            firstIndex++;
            reportedCount = frozenEndOffsets.length > 0 ? frozenEndOffsets.length : partitions.size();
            output.reportPartitionCount(reportedCount);
            for (int step = 0; step < offsets.length; step++) {
                int index = (firstIndex + step) % offsets.length;
                int partition = partitionIndexes[index];
                while (recordCount < maxRecordCount
                        && !(checksFullOutput && output.isFull())
                        && !withheldPartitions.get(partition)
                        && offsets[index] < getEndOffset(partition)) {
                    long offset = offsets[index]++;
                    Optional<T> record = findRecord(partition, offset);
                    if (record.isPresent()) {
                        output.emitRecord(partition, offset, record.get());
                        if (isCounted) {
                            replayCount += offset < readOffsets[partition] ? 1 : 0;
                            readOffsets[partition] = offset + 1;
                        }
                        recordCount++;
                    } else {
                        output.advanceOffset(partition, offset + 1);
                    }
                }
                if (hasEnded(partition) && offsets[index] == getEndOffset(partition)) {
                    output.endPartition(partition);
                }
            }
            if (recordCount == 0 && !waitingReaders.contains(this)) {
                waitingReaders.add(this);
            }
            return recordCount;
        }

        @Override
        public long getEndOffset(int partition) {
            return frozenEndOffsets.length > 0 ? frozenEndOffsets[partition] : InputLog.this.getEndOffset(partition);
        }

        @Override
        public void close() {
            waitingReaders.remove(this);
        }
    }
}
