package io.keylane.kafka;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.EndOffsetSampler;
import io.keylane.kafka.client.FetchedRecords;
import io.keylane.kafka.client.RecordCursor;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads all partitions of a topic through a {@link RecordMerger}, after an addition. The alignment ends at the end offsets that the topic
 * has once all producers have had time to learn the partition count.
 *
 * <p>Thread ownership: the task's thread, except for the methods of the listener.
 */
final class MergingReader implements SourceReader<ConsumerRecord<byte[], byte[]>>, EndOffsetSampler.Listener {
    private static final long WINDOW_BYTES = 16 << 20;
    private static final long MIN_SAMPLE_INTERVAL_MILLIS = 10;

    /** The interval grows by 1 ms for this many samples that the reader lags, so that an hour needs about 5,000. */
    private static final int SAMPLES_PER_INTERVAL_MILLI = 4;

    private record Sample(long startMillis, long[] endOffsets) {}

    private final FetchQueue queue;
    private final Fetcher fetcher;
    private final ReaderAlignment alignment;
    private final Runnable wakeUp;
    private final RecordMerger merger;
    private final List<PartitionInput> inputs;
    private final long switchEndMillis;
    private final Queue<Sample> newSamples = new ConcurrentLinkedQueue<>();
    private final AtomicInteger sampleCount = new AtomicInteger();
    private long finalSampleIndex = Long.MAX_VALUE;

    /** Each producer uses the present partition count within {@code switchTimeoutMillis}. */
    MergingReader(
            Fetcher.Topic topic,
            List<PartitionOffset> partitions,
            ReaderAlignment alignment,
            long switchTimeoutMillis,
            Runnable wakeUp) {
        this.alignment = alignment;
        this.wakeUp = wakeUp;
        queue = new FetchQueue(partitions, alignment, wakeUp);
        if (partitions.size() != queue.getReadPartitionCount()) {
            throw new IllegalStateException("The merging reader of topic '%s' has %d partitions, expected %d"
                    .formatted(topic.name(), partitions.size(), queue.getReadPartitionCount()));
        }
        inputs = partitions.stream()
                .sorted(Comparator.comparingInt(PartitionOffset::partition))
                .map(PartitionInput::new)
                .toList();
        merger = new RecordMerger(
                inputs.stream().mapToLong(input -> input.closedOffset).toArray(), WINDOW_BYTES);
        switchEndMillis = BrokerClient.getMonotonicMillis() + switchTimeoutMillis;
        fetcher = Fetcher.addReader(topic, partitions, queue);
        fetcher.startSampling(queue, partitions.size(), this);
    }

    @Override
    public long getSampleIntervalMillis() {
        return MIN_SAMPLE_INTERVAL_MILLIS + sampleCount.get() / SAMPLES_PER_INTERVAL_MILLI;
    }

    @Override
    public void addSample(long startMillis, long[] endOffsets) {
        sampleCount.incrementAndGet();
        newSamples.add(new Sample(startMillis, endOffsets));
        wakeUp.run();
    }

    @Override
    public int pollRecords(SourceOutput<ConsumerRecord<byte[], byte[]>> output, int maxRecordCount) {
        RuntimeException failure = queue.findFailure();
        takeSamples();
        inputs.forEach(input -> input.fillWindow(output));
        int recordCount = 0;
        for (long byteCount = 0;
                recordCount < maxRecordCount && byteCount < KafkaReader.MAX_POLL_BYTES;
                recordCount++) {
            ConsumerRecord<byte[], byte[]> record = merger.pollRecord();
            if (record == null) {
                break;
            }
            byteCount += RecordCursor.estimateBytes(record);
            inputs.get(record.partition()).emitRecord(record, output);
        }
        if (recordCount == 0 && failure != null) {
            throw failure;
        }
        if (finalSampleIndex < Long.MAX_VALUE && merger.hasPassedSample(finalSampleIndex)) {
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
    public boolean isEndOffsetCurrent(int partition) {
        return queue.getQueue(partition).isEndOffsetCurrent();
    }

    @Override
    public int getGeneration(int partition) {
        return inputs.get(partition).generation;
    }

    @Override
    public void close() {
        queue.close();
        fetcher.removeReader(queue);
        inputs.forEach(input -> input.cursor.close());
    }

    private void takeSamples() {
        for (Sample sample = newSamples.poll(); sample != null; sample = newSamples.poll()) {
            int formerCount = merger.getRetainedSampleCount() + 1;
            long sampleIndex = merger.addSample(sample.endOffsets);
            sampleCount.addAndGet(merger.getRetainedSampleCount() - formerCount);
            if (sample.startMillis >= switchEndMillis) {
                finalSampleIndex = Math.min(finalSampleIndex, sampleIndex);
            }
        }
    }

    /** Decodes the responses of one partition into its window. */
    private final class PartitionInput {
        final int partition;
        final RecordCursor cursor = new RecordCursor();

        /** One more than the leader epoch of the batch before the next offset of the output, or 0. */
        int generation;

        /** The position after the last response that was decoded to its end. */
        long closedOffset;

        int closedGeneration;

        /** The next offset of the output. */
        long outputOffset;

        @Nullable
        FetchedRecords response;

        /** The record of {@code response} that waits for a sample. */
        @Nullable
        ConsumerRecord<byte[], byte[]> heldRecord;

        PartitionInput(PartitionOffset start) {
            partition = start.partition();
            generation = start.generation();
            closedOffset = start.offset();
            outputOffset = start.offset();
        }

        void emitRecord(ConsumerRecord<byte[], byte[]> record, SourceOutput<ConsumerRecord<byte[], byte[]>> output) {
            generation = record.leaderEpoch().orElse(-1) + 1;
            outputOffset = record.offset() + 1;
            output.emitRecord(partition, record.offset(), record);
            fillWindow(output);
        }

        void fillWindow(SourceOutput<?> output) {
            while (!merger.isFull(partition)) {
                ConsumerRecord<byte[], byte[]> record = heldRecord != null ? heldRecord : readRecord();
                heldRecord = record == null || merger.tryAddRecord(record) ? null : record;
                if (record == null || heldRecord != null) {
                    break;
                }
            }
            if (merger.isEmpty(partition) && closedOffset > outputOffset) {
                generation = closedGeneration;
                outputOffset = closedOffset;
                output.advanceOffset(partition, closedOffset);
            }
        }

        private @Nullable ConsumerRecord<byte[], byte[]> readRecord() {
            while (true) {
                FetchedRecords open = response;
                if (open != null) {
                    ConsumerRecord<byte[], byte[]> record = cursor.readRecord();
                    if (record != null) {
                        return record;
                    }
                    closedOffset = open.getNextOffset();
                    closedGeneration = open.getLastLeaderEpoch() + 1;
                    merger.advanceOffset(partition, closedOffset);
                }
                response = queue.pollRecords(queue.getQueue(partition), fetcher::wakeUp);
                if (response == null) {
                    return null;
                }
                cursor.openRecords(response);
            }
        }
    }
}
