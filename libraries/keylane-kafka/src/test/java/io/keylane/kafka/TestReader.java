package io.keylane.kafka;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Polls a source as a task does: after an empty poll, only a wake-up makes it poll again. */
final class TestReader implements SourceOutput<ConsumerRecord<byte[], byte[]>>, AutoCloseable {
    private static final int MAX_POLL_RECORD_COUNT = 2;

    private final Semaphore wakeUps = new Semaphore(0);
    private final SourceReader<ConsumerRecord<byte[], byte[]>> reader;
    final List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    final Map<Integer, Long> nextOffsets = new TreeMap<>();
    private final String identity;
    long nextOffset;
    long maxRemovalMillis = Long.MIN_VALUE;
    final Set<Long> replicaIds = new HashSet<>();
    boolean isBounded;
    final List<Integer> endedPartitions = new ArrayList<>();

    final List<Integer> pausedPartitions = new ArrayList<>();

    boolean acceptsHolds;
    final List<BooleanSupplier> holds = new ArrayList<>();

    /** The output is full once {@code records} has this size. */
    int fullRecordCount = Integer.MAX_VALUE;

    TestReader(Source<ConsumerRecord<byte[], byte[]>> source, List<PartitionOffset> partitions) {
        this(source, partitions, ReaderAlignment.UNORDERED);
    }

    TestReader(
            Source<ConsumerRecord<byte[], byte[]>> source,
            List<PartitionOffset> partitions,
            ReaderAlignment alignment) {
        this(partitions, wakeUp -> {
            source.setAlignment(alignment);
            return source.openReader(partitions, wakeUp);
        });
    }

    TestReader(
            List<PartitionOffset> partitions,
            Function<Runnable, SourceReader<ConsumerRecord<byte[], byte[]>>> openReader) {
        identity = partitions.get(0).identity();
        reader = openReader.apply(wakeUps::release);
    }

    void pollUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            if (reader.pollRecords(this, MAX_POLL_RECORD_COUNT) == 0 && !condition.getAsBoolean()) {
                wakeUps.acquire();
            }
        }
    }

    /** Returns the new records, without waiting for any. */
    List<ConsumerRecord<byte[], byte[]>> readAvailableRecords() {
        int formerCount = records.size();
        reader.pollRecords(this, Integer.MAX_VALUE);
        return records.subList(formerCount, records.size());
    }

    /** Returns what a checkpoint would store for partition 0. */
    List<PartitionOffset> getCheckpoint() {
        return List.of(new PartitionOffset(0, identity, nextOffset, reader.getGeneration(0)));
    }

    long getResponseCount(int partition) {
        return reader.getResponseCount(partition);
    }

    /** Returns whether the partition, which must be the only one, could not be idle. */
    boolean hasUnreadInput(int partition) {
        return reader.hasUnreadInput(partition) || reader.getEndOffset(partition) > nextOffset;
    }

    LongSupplier requestEndOffset(int partition) {
        return reader.requestEndOffset(partition);
    }

    LongSupplier requestEndOffsetAfterAppends(int partition) {
        return reader.requestEndOffsetAfterAppends(partition);
    }

    static long awaitAnswer(LongSupplier request) throws InterruptedException {
        while (request.getAsLong() == Long.MAX_VALUE) {
            Thread.sleep(10);
        }
        return request.getAsLong();
    }

    /** Waits without reading a record. */
    void awaitEndOffset(long endOffset) throws InterruptedException {
        while (reader.getEndOffset(0) != endOffset) {
            Thread.sleep(10);
        }
    }

    /** Returns all values so far, once the last one equals {@code lastValue}. */
    List<String> readThrough(String lastValue) throws InterruptedException {
        pollUntil(() -> !records.isEmpty() && lastValue.equals(decodeValue(records.get(records.size() - 1))));
        return records.stream().map(TestReader::decodeValue).toList();
    }

    private static String decodeValue(ConsumerRecord<byte[], byte[]> record) {
        return record.value() == null ? null : new String(record.value(), StandardCharsets.UTF_8);
    }

    @Override
    public boolean isPaused(int partition) {
        return pausedPartitions.contains(partition);
    }

    @Override
    public boolean holdCheckpoint(BooleanSupplier isConfirmed) {
        return acceptsHolds && holds.add(isConfirmed);
    }

    /** Acts as a task at the end of its epoch. */
    void awaitHolds() throws InterruptedException {
        for (holds.removeIf(BooleanSupplier::getAsBoolean);
                !holds.isEmpty();
                holds.removeIf(BooleanSupplier::getAsBoolean)) {
            wakeUps.tryAcquire(100, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public boolean isFull() {
        return records.size() >= fullRecordCount;
    }

    /** Reads up to {@code recordCount} records, with an output that each of them fills, and returns the most of one poll. */
    int findLargestPollOfFullOutput(int recordCount) throws InterruptedException {
        int largestCount = 0;
        while (records.size() < recordCount) {
            fullRecordCount = records.size() + 1;
            largestCount = Math.max(largestCount, readAvailableRecords().size());
            Thread.sleep(10);
        }
        return largestCount;
    }

    @Override
    public void emitRecord(int partition, long offset, ConsumerRecord<byte[], byte[]> record) {
        records.add(record);
        advanceOffset(partition, offset + 1);
    }

    @Override
    public void advanceOffset(int partition, long offset) {
        nextOffset = offset;
        nextOffsets.put(partition, offset);
    }

    @Override
    public void reportReplica(int partition, long replicaId) {
        replicaIds.add(replicaId);
    }

    @Override
    public void reportRemovedRecords(int partition, long maxTimeMillis) {
        maxRemovalMillis = Math.max(maxRemovalMillis, maxTimeMillis);
    }

    @Override
    public void advanceWatermark(int partition, long watermarkMillis) {
        throw new AssertionError("A Kafka source has no watermark of its own");
    }

    @Override
    public void endPartition(int partition) {
        if (!isBounded) {
            throw new AssertionError("A Kafka partition without an end offset never ends");
        }
        endedPartitions.add(partition);
    }

    @Override
    public void close() {
        reader.close();
    }
}
