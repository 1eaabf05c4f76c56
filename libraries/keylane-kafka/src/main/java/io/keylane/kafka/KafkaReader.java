package io.keylane.kafka;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.kafka.client.EndOffsetRequest;
import io.keylane.kafka.client.FetchedRecords;
import io.keylane.kafka.client.RecordCursor;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** The task thread's side of a source. It decodes records but does no I/O, so it never blocks. */
final class KafkaReader implements SourceReader<ConsumerRecord<byte[], byte[]>> {
    /** The reader of no partition. */
    static final class Empty implements SourceReader<ConsumerRecord<byte[], byte[]>> {
        @Override
        public int pollRecords(SourceOutput<ConsumerRecord<byte[], byte[]>> output, int maxRecordCount) {
            return 0;
        }

        @Override
        public void close() {}
    }

    /** A poll ends after this size of decoded records. The task checks its budgets only between polls. */
    static final long MAX_POLL_BYTES = 1 << 20;

    private final String topicName;
    private final FetchQueue queue;
    private final Fetcher fetcher;
    private final Map<Integer, PartitionReader> readersByPartition = new LinkedHashMap<>();

    private final ReadOrder<PartitionReader> readOrder;
    private final ArrayDeque<RecordCursor> idleCursors = new ArrayDeque<>();
    private long polledBytes;

    /** A paused partition keeps its response while others are read. */
    private int openResponseCount;

    KafkaReader(Fetcher.Topic topic, List<PartitionOffset> partitions, ReaderAlignment alignment, Runnable wakeUp) {
        queue = new FetchQueue(partitions, alignment, wakeUp);
        queue.permitEarlyReads();
        topicName = topic.name();
        for (PartitionOffset start : partitions) {
            var reader = new PartitionReader(
                    queue.getQueue(start.partition()), start, queue.getOffsetLimit(start.partition()));
            readersByPartition.put(start.partition(), reader);
        }
        readOrder = new ReadOrder<>(List.copyOf(readersByPartition.values()));
        fetcher = Fetcher.addReader(topic, partitions, queue);
    }

    @Override
    public int pollRecords(SourceOutput<ConsumerRecord<byte[], byte[]>> output, int maxRecordCount) {
        RuntimeException failure = queue.findFailure();
        int recordCount = 0;
        polledBytes = 0;
        while (recordCount < maxRecordCount
                && polledBytes < MAX_POLL_BYTES
                && (openResponseCount > 0 || !queue.isEmpty())) {
            PartitionReader reader = readOrder.selectPartition(next -> output.isPaused(next.partitionQueue.partition));
            if (reader == null) {
                break;
            }
            Response response = reader.openResponse(output);
            int emittedCount =
                    response == null ? 0 : reader.emitRecords(response, output, maxRecordCount - recordCount);
            readOrder.recordRead(emittedCount);
            recordCount += emittedCount;
        }
        if (recordCount == 0 && failure != null) {
            throw failure;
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
    public LongSupplier requestEndOffsetAfterAppends(int partition) {
        return queue.submitRequest(fetcher, new EndOffsetRequest(queue, partition, true));
    }

    @Override
    public int getGeneration(int partition) {
        return Objects.requireNonNull(readersByPartition.get(partition)).generation;
    }

    @Override
    public void close() {
        queue.close();
        fetcher.removeReader(queue);
        for (PartitionReader reader : readersByPartition.values()) {
            if (reader.response != null) {
                reader.response.cursor.close();
            }
        }
    }

    private record Response(FetchedRecords records, RecordCursor cursor) {}

    private final class PartitionReader implements ReadOrder.Partition {
        final PartitionQueue partitionQueue;
        final long offsetLimit;

        /** One more than the leader epoch of the batch before the next offset, or 0. */
        int generation;

        @Nullable
        Response response;

        PartitionReader(PartitionQueue partitionQueue, PartitionOffset start, long offsetLimit) {
            this.partitionQueue = partitionQueue;
            this.offsetLimit = offsetLimit;
            generation = start.generation();
            partitionQueue.isAtOffsetLimit = start.offset() >= offsetLimit;
        }

        @Override
        public boolean hasResponse() {
            return response != null || queue.canPollRecords(partitionQueue);
        }

        @Override
        public boolean hasOpenResponse() {
            return response != null;
        }

        @Override
        public long getLag() {
            return partitionQueue.getEndOffset() - getNextRecords().getStartOffset();
        }

        @Override
        public long getTimestamp() {
            return getNextRecords().getFirstTimestamp();
        }

        private FetchedRecords getNextRecords() {
            return response == null ? partitionQueue.entries.element() : response.records;
        }

        @Nullable
        Response openResponse(SourceOutput<?> output) {
            FetchedRecords records = response == null ? pollResponse(output) : null;
            // Responses beyond the limit must not occupy the capacity of the other partitions.
            while (records != null && partitionQueue.isAtOffsetLimit) {
                records = pollResponse(output);
            }
            if (records != null) {
                response = new Response(records, idleCursors.isEmpty() ? new RecordCursor() : idleCursors.pop());
                openResponseCount++;
                response.cursor.openRecords(records);
                output.reportReplica(partitionQueue.partition, records.getReplicaId());
                if (records.getMaxRemovalMillis() != Long.MIN_VALUE) {
                    output.reportRemovedRecords(partitionQueue.partition, records.getMaxRemovalMillis());
                }
            }
            return response;
        }

        private @Nullable FetchedRecords pollResponse(SourceOutput<?> output) {
            return queue.pollRecords(
                    partitionQueue,
                    fetcher::wakeUp,
                    state -> output.holdCheckpoint(new EarlyRead(topicName, state, queue, fetcher::wakeUp)));
        }

        /** Returns the number of emitted records. */
        int emitRecords(Response open, SourceOutput<ConsumerRecord<byte[], byte[]>> output, int maxRecordCount) {
            int recordCount = 0;
            for (; recordCount < maxRecordCount && polledBytes < MAX_POLL_BYTES; recordCount++) {
                ConsumerRecord<byte[], byte[]> record = open.cursor.readRecord();
                if (record == null) {
                    closeResponse(output, open.records.getNextOffset(), open.records.getLastLeaderEpoch());
                    idleCursors.push(open.cursor);
                    break;
                } else if (record.offset() >= offsetLimit) {
                    closeResponse(output, record.offset(), record.leaderEpoch().orElse(-1));
                    open.cursor.close();
                    partitionQueue.isAtOffsetLimit = true;
                    break;
                }
                polledBytes += RecordCursor.estimateBytes(record);
                generation = record.leaderEpoch().orElse(-1) + 1;
                output.emitRecord(record.partition(), record.offset(), record);
                if (output.isFull()) {
                    polledBytes = MAX_POLL_BYTES;
                }
            }
            return recordCount;
        }

        private void closeResponse(SourceOutput<?> output, long nextOffset, int leaderEpoch) {
            generation = leaderEpoch + 1;
            output.advanceOffset(partitionQueue.partition, nextOffset);
            response = null;
            openResponseCount--;
        }
    }
}
