package io.keylane.testing;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.serialization.ObjectCopier;
import io.keylane.protocol.SourcePosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A source whose partitions are lists. Each record and each watermark takes one offset. */
final class MemorySource implements Source<Object> {
    private record Watermark(long timeMillis) {}

    private final String identity;
    private final List<List<Object>> partitions = new ArrayList<>();
    private final List<Runnable> wakeUps = new ArrayList<>();
    private final JobErrors errors;

    /** By partition, how far the test's clock has moved since the last record. */
    private final long[] silentMillis;

    private long idleTimeoutMillis;
    private boolean hasEnded;
    private boolean isBroadcast;

    MemorySource(String identity, int partitionCount, JobErrors errors) {
        this.identity = identity;
        silentMillis = new long[partitionCount];
        this.errors = errors;
        for (int partition = 0; partition < partitionCount; partition++) {
            partitions.add(new ArrayList<>());
        }
    }

    void appendRecords(int partition, List<?> records) {
        if (hasEnded) {
            throw new IllegalStateException("The input has ended");
        }
        if (partition < 0 || partition >= partitions.size()) {
            throw new IllegalArgumentException(
                    "partition=%d must be from 0 to partitionCount-1=%d".formatted(partition, partitions.size() - 1));
        }
        for (Object record : List.copyOf(records)) {
            partitions.get(partition).add(ObjectCopier.copyIfMutable(record));
            silentMillis[partition] = record instanceof Watermark ? silentMillis[partition] : 0;
        }
        wakeReaders();
    }

    void appendWatermark(long timeMillis) {
        for (int partition = 0; !hasEnded && partition < partitions.size(); partition++) {
            appendRecords(partition, List.of(new Watermark(timeMillis)));
        }
    }

    void setIdleTimeout(Duration idleTimeout) {
        idleTimeoutMillis = idleTimeout.toMillis();
    }

    /** Makes each reader declare, once it has no further record, that no record is missing at any time. */
    void markBroadcast() {
        isBroadcast = true;
    }

    void advanceClock(long durationMillis) {
        Arrays.setAll(silentMillis, partition -> silentMillis[partition] + durationMillis);
    }

    void endPartitions() {
        hasEnded = true;
        wakeReaders();
    }

    boolean hasIdentity(String otherIdentity) {
        return identity.equals(otherIdentity);
    }

    /** Returns whether each partition has reached its element of {@code offsets}, and each further partition is empty. */
    boolean hasOffsets(List<Long> offsets) {
        return offsets.size() <= partitions.size()
                && IntStream.range(0, partitions.size())
                        .allMatch(partition -> partition < offsets.size()
                                ? offsets.get(partition)
                                        <= partitions.get(partition).size()
                                : partitions.get(partition).isEmpty());
    }

    boolean isCovered(SourcePosition position) {
        return position.offset() == partitions.get(position.partition()).size();
    }

    @Override
    public List<PartitionOffset> discoverPartitions() {
        return IntStream.range(0, partitions.size())
                .mapToObj(partition -> new PartitionOffset(partition, identity, 0))
                .toList();
    }

    @Override
    public SourceReader<Object> openReader(List<PartitionOffset> startOffsets, Runnable wakeUp) {
        wakeUps.add(wakeUp);
        int[] offsets =
                startOffsets.stream().mapToInt(start -> (int) start.offset()).toArray();
        return new SourceReader<>() {
            @Override
            public int pollRecords(SourceOutput<Object> output, int maxRecordCount) {
                int recordCount = 0;
                for (int index = 0; index < offsets.length; index++) {
                    int partition = startOffsets.get(index).partition();
                    int endOffset = partitions.get(partition).size();
                    while (recordCount < maxRecordCount && offsets[index] < endOffset) {
                        recordCount += emitEntry(output, partition, offsets[index]++) ? 1 : 0;
                    }
                    if (hasEnded && offsets[index] == endOffset) {
                        output.endPartition(partition);
                    } else if (isBroadcast && offsets[index] == endOffset) {
                        output.advanceWatermark(partition, Long.MAX_VALUE);
                    }
                }
                return recordCount;
            }

            /** Also keeps the partition active until its idle timeout has passed on the test's clock. */
            @Override
            public boolean hasUnreadInput(int partition) {
                return silentMillis[partition] < idleTimeoutMillis
                        || IntStream.range(0, offsets.length)
                                .anyMatch(index -> startOffsets.get(index).partition() == partition
                                        && offsets[index]
                                                < partitions.get(partition).size());
            }

            @Override
            public void close() {
                wakeUps.remove(wakeUp);
            }
        };
    }

    /** Returns whether the entry is a record. */
    private boolean emitEntry(SourceOutput<Object> output, int partition, int offset) {
        Object entry = partitions.get(partition).get(offset);
        if (entry instanceof Watermark watermark) {
            output.advanceWatermark(partition, watermark.timeMillis());
            output.advanceOffset(partition, offset + 1L);
            return false;
        }
        errors.runRecorded(() -> output.emitRecord(partition, offset, ObjectCopier.copyIfMutable(entry)));
        return true;
    }

    private void wakeReaders() {
        wakeUps.forEach(Runnable::run);
    }
}
