package io.keylane.api.connector;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Ends each partition before its {@link PartitionOffset#getEndOffset}, and discards the later records. */
public final class BoundedReader<T> extends ForwardingReader<T> {
    private final SourceReader<T> reader;

    private final Runnable wakeUp;

    /** Not modified after the constructor, because any thread may read it. */
    private final Map<Integer, Long> endOffsets = new HashMap<>();

    /** The end offsets of the partitions that have not reached them. */
    private final Map<Integer, Long> remainingEnds = new HashMap<>();

    private final List<Integer> unreportedPartitions = new ArrayList<>();
    private int emittedCount;

    public BoundedReader(SourceReader<T> reader, List<PartitionOffset> starts, Runnable wakeUp) {
        super(reader);
        this.reader = reader;

        this.wakeUp = wakeUp;
        for (PartitionOffset start : starts) {
            endOffsets.put(start.partition(), start.getEndOffset());
            remainingEnds.put(start.partition(), start.getEndOffset());
            checkEnd(start.partition(), start.offset());
        }
    }

    @Override
    public int pollRecords(SourceOutput<T> output, int maxRecordCount) {

        emittedCount = 0;
        if (!remainingEnds.isEmpty()
                && reader.pollRecords(new BoundedOutput(output), maxRecordCount) > 0
                && emittedCount == 0) {
            // All records were discarded, and the reader sends no wake-up for those that follow them.
            wakeUp.run();
        }
        unreportedPartitions.forEach(output::endPartition);
        unreportedPartitions.clear();
        return emittedCount;
    }

    @Override
    public long getEndOffset(int partition) {
        return Math.min(super.getEndOffset(partition), endOffsets.getOrDefault(partition, Long.MAX_VALUE));
    }

    private void checkEnd(int partition, long nextOffset) {
        if (nextOffset >= remainingEnds.getOrDefault(partition, Long.MAX_VALUE)) {
            remainingEnds.remove(partition);
            unreportedPartitions.add(partition);
        }
    }

    private final class BoundedOutput implements SourceOutput<T> {
        private final SourceOutput<T> output;

        BoundedOutput(SourceOutput<T> output) {
            this.output = output;
        }

        @Override
        public void emitRecord(int partition, long offset, T record) {
            if (isInRange(partition, offset)) {
                output.emitRecord(partition, offset, record);
                emittedCount++;
                checkEnd(partition, offset + 1);
            } else {
                advanceOffset(partition, offset);
            }
        }

        @Override
        public void advanceOffset(int partition, long nextOffset) {
            Long endOffset = remainingEnds.get(partition);
            if (endOffset != null) {
                output.advanceOffset(partition, Math.min(nextOffset, endOffset));
                checkEnd(partition, nextOffset);
            }
        }

        @Override
        public void reportRemovedRecords(int partition, long maxTimeMillis) {
            output.reportRemovedRecords(partition, maxTimeMillis);
        }

        @Override
        public void skipRecord(int partition, long offset) {
            if (isInRange(partition, offset)) {
                output.skipRecord(partition, offset);
            }
            advanceOffset(partition, offset + 1);
        }

        @Override
        public void rejectRecord(int partition, long offset, Object input, RuntimeException failure) {
            if (isInRange(partition, offset)) {
                output.rejectRecord(partition, offset, input, failure);
            }
            advanceOffset(partition, offset + 1);
        }

        @Override
        public boolean isSkipped(int partition, long offset) {
            return output.isSkipped(partition, offset);
        }

        @Override
        public boolean isPaused(int partition) {
            return !remainingEnds.containsKey(partition) || output.isPaused(partition);
        }

        private boolean isInRange(int partition, long offset) {
            return offset < remainingEnds.getOrDefault(partition, 0L);
        }

        @Override
        public boolean isFull() {
            return output.isFull();
        }

        @Override
        public void advanceWatermark(int partition, long watermarkMillis) {
            output.advanceWatermark(partition, watermarkMillis);
        }

        @Override
        public void reportPartitionCount(int count) {
            output.reportPartitionCount(count);
        }

        @Override
        public void endPartition(int partition) {
            output.endPartition(partition);
        }
    }
}
