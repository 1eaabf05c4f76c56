package io.keylane.kafka;

import io.keylane.api.connector.MergeProgress;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.EndOffsetSampler;
import io.keylane.kafka.client.FetchedRecords;
import io.keylane.kafka.client.RecordCursor;
import io.keylane.kafka.client.RecordSpool;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads all partitions of a topic through a {@link RecordMerger}, after an addition. The alignment ends at the end offsets that the topic
 * has once all producers have had time to learn the partition count. Later attempts keep that time and those offsets.
 *
 * <p>The partitions that lag share {@code bufferBytes} for their responses. Beyond that size, the least recently used ones are evicted,
 * and the same size again holds the first records of those. Twice that size holds records that exceed their window.
 * The open readers of a process divide its budgets.
 *
 * <p>Thread ownership: the task's thread, except for the methods of the listener.
 */
final class MergingReader implements SourceReader<ConsumerRecord<byte[], byte[]>>, EndOffsetSampler.Listener {
    static final long DEFAULT_BUFFER_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

    private static final long WINDOW_BYTES = 16 << 20;
    private static final long PROCESS_BUFFER_BYTES = Runtime.getRuntime().maxMemory() / 16;
    private static final long PROCESS_WINDOW_BYTES =
            Math.max(WINDOW_BYTES, Runtime.getRuntime().maxMemory() / 32);
    private static final AtomicInteger OPEN_COUNT = new AtomicInteger();
    private static final int MIN_FETCH_BYTES = 16 << 10;
    private static final long MIN_SAMPLE_INTERVAL_MILLIS = 10;

    /** The interval grows by 1 ms for this many samples that the reader lags, so that an hour needs about 5,000. */
    private static final int SAMPLES_PER_INTERVAL_MILLI = 4;

    /** Samples after the final one and its two successors order no moved key, so a lagging reader keeps only this many. */
    private static final int MAX_LATE_SAMPLE_COUNT = 64;

    /** About two seconds of a merge. A new attempt would first scan a larger backlog again. */
    private static final long MIN_BACKLOG_RECORD_COUNT = 50_000;

    private record Sample(long startMillis, long endEpochMillis, long[] endOffsets) {}

    private final Fetcher.Topic topic;
    private final FetchQueue queue;
    private final Fetcher fetcher;
    private final ReaderAlignment alignment;
    private final Runnable wakeUp;
    private final RecordMerger merger;
    private final RetainedSpools.Key spoolKey;
    private final RecordSpool spool;
    private final BacklogSpooler spooler;
    private final List<PartitionInput> inputs;

    /** The monotonic time before which the partitions were added. */
    private final long additionMillis;

    private final long switchEndMillis;
    private final Queue<Sample> newSamples = new ConcurrentLinkedQueue<>();
    private final AtomicInteger sampleCount = new AtomicInteger();
    private final long maxBufferBytes;
    private long bufferBytes;
    private int dividedReaderCount = 1;
    private boolean isClosed;
    private long finalSampleIndex = Long.MAX_VALUE;
    private List<Long> finalOffsets = List.of();
    private long lastSampleIndex;
    private long useCount;

    /** The next record of the merge, while it is fetched again. */
    private @Nullable RecordStub pendingStub;

    /** Open while the merge waits for a scan. */
    private @Nullable BacklogScanner scanner;

    /** Each producer uses the present partition count within {@code switchTimeoutMillis}. */
    MergingReader(
            Fetcher.Topic topic,
            List<PartitionOffset> partitions,
            ReaderAlignment alignment,
            long switchTimeoutMillis,
            long bufferBytes,
            Runnable wakeUp) {
        this(
                topic,
                partitions,
                alignment,
                switchTimeoutMillis,
                bufferBytes,
                Path.of(System.getProperty("java.io.tmpdir")),
                wakeUp);
    }

    MergingReader(
            Fetcher.Topic topic,
            List<PartitionOffset> partitions,
            ReaderAlignment alignment,
            long switchTimeoutMillis,
            long bufferBytes,
            Path temporaryDirectory,
            Runnable wakeUp) {
        this.topic = topic;
        this.bufferBytes = bufferBytes;
        maxBufferBytes = bufferBytes;
        this.alignment = alignment;
        this.wakeUp = wakeUp;
        spoolKey = new RetainedSpools.Key(temporaryDirectory, topic.id());
        spool = RetainedSpools.takeSpool(spoolKey, partitions);
        List<Integer> counts = alignment.getPartitionCounts();
        // A partition that has ended takes part without input.
        PartitionOffset[] starts = new PartitionOffset[counts.get(counts.size() - 1)];
        Arrays.setAll(starts, partition -> new PartitionOffset(partition, topic.id(), 0).limitEndOffset(0));
        partitions.forEach(start -> starts[start.partition()] = start);
        queue = new FetchQueue(List.of(starts), alignment, spool, wakeUp);
        inputs = Arrays.stream(starts)
                .map(start -> new PartitionInput(start, bufferBytes / starts.length))
                .toList();
        merger = new RecordMerger(
                inputs.stream().mapToLong(input -> input.closedOffset).toArray(),
                counts.subList(0, counts.size() - 1),
                WINDOW_BYTES,
                2 * bufferBytes,
                temporaryDirectory);
        spooler = new BacklogSpooler(
                topic,
                inputs.size(),
                spool,
                partition -> inputs.get(partition).outputOffset,
                queue::getRequiredEndOffset,
                alignment,
                wakeUp);
        MergeProgress progress = alignment.getMergeProgress();
        additionMillis = BrokerClient.getMonotonicMillis() - progress.elapsedMillis();
        switchEndMillis = additionMillis + switchTimeoutMillis;
        if (!progress.endOffsets().isEmpty()) {
            // No later record precedes one of the final sample in another partition, so that sample is also its own
            // successor.
            long[] endOffsets =
                    progress.endOffsets().stream().mapToLong(Long::longValue).toArray();
            queueSample(switchEndMillis, endOffsets);
            queueSample(switchEndMillis, endOffsets);
        }
        updateFetchLimits();
        fetcher = Fetcher.addReader(topic, partitions, queue);
        fetcher.startSampling(queue, inputs.size(), this);
        OPEN_COUNT.incrementAndGet();
    }

    @Override
    public long getSampleIntervalMillis() {
        return MIN_SAMPLE_INTERVAL_MILLIS + sampleCount.get() / SAMPLES_PER_INTERVAL_MILLI;
    }

    @Override
    public void addSample(long startMillis, long[] endOffsets) {
        queueSample(startMillis, endOffsets);
        wakeUp.run();
    }

    @Override
    public int pollRecords(SourceOutput<ConsumerRecord<byte[], byte[]>> output, int maxRecordCount) {
        RuntimeException failure = queue.findFailure();
        divideBudgets();
        takeSamples();
        for (PartitionInput input : inputs) {
            input.takeResponses();
            input.fillWindow(output);
        }
        int recordCount = 0;
        for (long byteCount = 0;
                recordCount < maxRecordCount && byteCount < KafkaReader.MAX_POLL_BYTES && !output.isFull();
                recordCount++) {
            ConsumerRecord<byte[], byte[]> record = pollNextRecord(output);
            if (record == null) {
                break;
            }
            byteCount += RecordCursor.estimateBytes(record);
            inputs.get(record.partition()).emitRecord(record, output);
        }
        evictResponses();
        if (updateFetchLimits()) {
            fetcher.wakeUp();
        }
        if (recordCount == 0 && failure != null) {
            throw failure;
        }
        scanBacklog(recordCount > 0);
        if (finalSampleIndex < Long.MAX_VALUE && pendingStub == null && merger.hasPassedSample(finalSampleIndex)) {
            alignment.finishAlignment();
        }
        return recordCount;
    }

    @Override
    public long getEndOffset(int partition) {
        return queue.getQueue(partition).getEndOffset();
    }

    @Override
    public long getResponseCount(int partition) {
        return queue.getQueue(partition).responseCount.get();
    }

    @Override
    public boolean hasUnreadInput(int partition) {
        return queue.hasUnreadPartitions() || queue.getQueue(partition).mayHaveHiddenInput();
    }

    @Override
    public LongSupplier requestEndOffset(int partition) {
        return queue.requestEndOffset(fetcher, partition);
    }

    @Override
    public int getGeneration(int partition) {
        return inputs.get(partition).generation;
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            OPEN_COUNT.decrementAndGet();
            RetainedSpools.retainSpool(spoolKey, spool);
        }
        queue.close();
        fetcher.removeReader(queue);
        inputs.forEach(input -> input.buffer.close());
        closeScanner();
        spooler.close();
        merger.close();
    }

    /** Returns the memory of the responses that the reader has taken from its queue. */
    long getRetainedBytes() {
        long byteCount = 0;
        for (PartitionInput input : inputs) {
            byteCount += input.buffer.getRetainedBytes();
        }
        return byteCount;
    }

    long getSpooledOffset(int partition) {
        return spool.getEndOffset(partition);
    }

    boolean isSpoolFull() {
        return spooler.isFull();
    }

    long getBufferBytes() {
        return bufferBytes;
    }

    private void divideBudgets() {
        int readerCount = Math.max(1, OPEN_COUNT.get());
        if (readerCount != dividedReaderCount) {
            dividedReaderCount = readerCount;
            bufferBytes = Math.min(maxBufferBytes, PROCESS_BUFFER_BYTES / readerCount);
            merger.setCapacity(Math.min(WINDOW_BYTES, PROCESS_WINDOW_BYTES / readerCount), 2 * bufferBytes);
            inputs.forEach(input -> input.buffer.setDecodedCapacityBytes(bufferBytes / inputs.size()));
        }
    }

    /** Returns the next whole record, or null if that needs a response or a sample. */
    private @Nullable ConsumerRecord<byte[], byte[]> pollNextRecord(SourceOutput<?> output) {
        while (true) {
            if (pendingStub == null) {
                ConsumerRecord<byte[], byte[]> next = merger.pollRecord();
                if (!(next instanceof RecordStub stub)) {
                    return next;
                }
                pendingStub = stub;
                inputs.get(stub.partition()).rewindToRecord(stub);
            }
            RecordStub stub = pendingStub;
            MergeBuffer buffer = inputs.get(stub.partition()).buffer;
            ConsumerRecord<byte[], byte[]> record = buffer.peekRecord(Long.MAX_VALUE);
            if (record == null && buffer.getDecodedOffset() <= stub.offset()) {
                return null;
            }
            pendingStub = null;
            if (record != null && record.offset() == stub.offset()) {
                buffer.removeRecord();
                return record;
            }
            // Compaction has removed the record meanwhile.
            inputs.get(stub.partition()).fillWindow(output);
        }
    }

    /** A scanner does not outlast its record: the windows would pass its offsets, and retention could remove those. */
    private void scanBacklog(boolean hasEmittedRecord) {
        BacklogIndex.ScanRequest request = merger.getScanRequest();
        if (request == null || hasEmittedRecord || (scanner != null && !scanner.canServeRequest(request))) {
            closeScanner();
        }
        if (request != null) {
            if (scanner == null) {
                scanner = new BacklogScanner(topic, request, merger.getBacklogIndex(), alignment, spool, wakeUp);
            }
            if (scanner.pollRecords(request)) {
                wakeUp.run();
            }
        }
        inputs.forEach(input -> spooler.observeTimestamp(input.partition, merger.getHeadTimestamp(input.partition)));
        spooler.pollRecords(request);
    }

    private void closeScanner() {
        if (scanner != null) {
            scanner.close();
            scanner = null;
        }
    }

    private void evictResponses() {
        while (getRetainedBytes() > bufferBytes) {
            PartitionInput evicted = inputs.stream()
                    .filter(input -> input.buffer.getRetainedBytes() > 0)
                    .min(Comparator.comparingLong(input -> input.lastUseIndex))
                    .orElseThrow();
            MergeBuffer buffer = evicted.buffer;
            if (buffer.evictResponses()) {
                evicted.partitionQueue.setFetchLimitBytes(0);
                fetcher.rewindPartition(
                        queue, evicted.partition, buffer.getDecodedOffset(), buffer.getDecodedLeaderEpoch());
            }
        }
    }

    /** Returns whether the limit of a partition was 0 and no longer is. */
    private boolean updateFetchLimits() {
        int laggingCount = 0;
        for (PartitionInput input : inputs) {
            long endOffset = input.partitionQueue.getEndOffset();
            laggingCount += endOffset < 0 || endOffset > input.buffer.getDecodedOffset() ? 1 : 0;
        }
        // A partition just below its share fetches another one.
        int shareBytes = (int) Math.max(MIN_FETCH_BYTES, bufferBytes / 2 / Math.max(1, laggingCount));
        boolean hasResumedFetch = false;
        for (PartitionInput input : inputs) {
            int limitBytes = input.buffer.needsFetch(shareBytes) ? shareBytes : 0;
            hasResumedFetch |= limitBytes > 0 && input.partitionQueue.getFetchLimitBytes() == 0;
            input.partitionQueue.setFetchLimitBytes(limitBytes);
        }
        return hasResumedFetch;
    }

    /** The merger takes only records that a sample covers, so it stops at the next boundary or the end. */
    private void queueSample(long startMillis, long[] endOffsets) {
        long[] limitedOffsets = new long[endOffsets.length];
        Arrays.setAll(limitedOffsets, partition -> Math.min(endOffsets[partition], queue.getOffsetLimit(partition)));
        sampleCount.incrementAndGet();
        newSamples.add(new Sample(startMillis, System.currentTimeMillis(), limitedOffsets));
    }

    private void reportProgress(Sample sample) {
        if (finalOffsets.isEmpty() && sample.startMillis >= switchEndMillis) {
            finalOffsets = Arrays.stream(sample.endOffsets).boxed().toList();
        }
        long backlogRecordCount = inputs.stream()
                .mapToLong(input -> Math.max(0, sample.endOffsets[input.partition] - input.outputOffset))
                .sum();
        alignment.reportMergeProgress(
                new MergeProgress(Math.min(sample.startMillis, switchEndMillis) - additionMillis, finalOffsets),
                backlogRecordCount >= MIN_BACKLOG_RECORD_COUNT);
    }

    private void takeSamples() {
        for (Sample sample = newSamples.poll(); sample != null; sample = newSamples.poll()) {
            reportProgress(sample);
            if (lastSampleIndex - 2 >= finalSampleIndex && merger.countPendingSamples() >= MAX_LATE_SAMPLE_COUNT) {
                sampleCount.decrementAndGet();
                continue;
            }
            int formerCount = merger.getRetainedSampleCount() + 1;
            lastSampleIndex = merger.addSample(sample.endOffsets, sample.endEpochMillis);
            sampleCount.addAndGet(merger.getRetainedSampleCount() - formerCount);
            if (sample.startMillis >= switchEndMillis) {
                finalSampleIndex = Math.min(finalSampleIndex, lastSampleIndex);
                merger.setFinalSample(finalSampleIndex);
            }
        }
    }

    /** Decodes the responses of one partition into its window. */
    private final class PartitionInput {
        final int partition;
        final PartitionQueue partitionQueue;
        final MergeBuffer buffer;

        /** One more than the leader epoch of the batch before the next offset of the output, or 0. */
        int generation;

        /** The position at which {@code buffer} was last found empty. */
        long closedOffset;

        int closedGeneration;

        /** The next offset of the output. */
        long outputOffset;

        long lastUseIndex;

        PartitionInput(PartitionOffset start, long decodedCapacityBytes) {
            partition = start.partition();
            partitionQueue = queue.getQueue(partition);
            buffer = new MergeBuffer(start, decodedCapacityBytes);
            generation = start.generation();
            closedOffset = start.offset();
            outputOffset = start.offset();
        }

        void emitRecord(ConsumerRecord<byte[], byte[]> record, SourceOutput<ConsumerRecord<byte[], byte[]>> output) {
            generation = record.leaderEpoch().orElse(-1) + 1;
            outputOffset = record.offset() + 1;
            lastUseIndex = ++useCount;
            output.emitRecord(partition, record.offset(), record);
            fillWindow(output);
        }

        /** Retention may have removed the offsets without a record that lie between the output and {@code stub}. */
        void rewindToRecord(RecordStub stub) {
            int leaderEpoch = stub.offset() == outputOffset
                    ? generation - 1
                    : stub.leaderEpoch().orElse(-1);
            buffer.rewindOffset(stub.offset(), leaderEpoch);
            partitionQueue.setFetchLimitBytes(0);
            fetcher.rewindPartition(queue, partition, stub.offset(), leaderEpoch);
        }

        /** Empties the queue, whose capacity another partition may need. */
        void takeResponses() {
            while (!partitionQueue.entries.isEmpty()) {
                FetchedRecords response = queue.pollRecords(partitionQueue, fetcher::wakeUp);
                if (response == null) {
                    break;
                }
                buffer.addResponse(response);
                lastUseIndex = ++useCount;
            }
        }

        void fillWindow(SourceOutput<?> output) {
            if (pendingStub != null && pendingStub.partition() == partition) {
                return;
            }
            while (!merger.isFull(partition)) {
                long maxOffset =
                        merger.isNextOffsetSampled(partition) ? Long.MAX_VALUE : merger.getNextOffset(partition);
                ConsumerRecord<byte[], byte[]> record = buffer.peekRecord(maxOffset);
                if (record == null) {
                    closedOffset = buffer.getDecodedOffset();
                    closedGeneration = buffer.getDecodedLeaderEpoch() + 1;
                    merger.advanceOffset(partition, closedOffset);
                } else if (record.offset() >= queue.getOffsetLimit(partition)) {
                    // The offsets just before a boundary may have only markers and aborted records.
                    closedOffset = record.offset();
                    closedGeneration = record.leaderEpoch().orElse(-1) + 1;
                }
                // After a rewind, the buffer repeats the records of the window.
                if (record == null
                        || (record.offset() >= merger.getNextOffset(partition) && !merger.tryAddRecord(record))) {
                    break;
                }
                buffer.removeRecord();
            }
            if (merger.isEmpty(partition) && closedOffset > outputOffset) {
                generation = closedGeneration;
                outputOffset = closedOffset;
                output.advanceOffset(partition, closedOffset);
            }
        }
    }
}
