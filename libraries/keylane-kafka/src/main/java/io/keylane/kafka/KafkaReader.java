package io.keylane.kafka;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.kafka.client.FetchedRecords;
import io.keylane.kafka.client.RecordCursor;
import java.util.List;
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

    private final FetchQueue queue;
    private final Fetcher fetcher;
    private final RecordCursor cursor = new RecordCursor();
    private @Nullable FetchedRecords currentRecords;

    /** By partition: one more than the leader epoch of the batch before the next offset, or 0. */
    private final int[] generations;

    KafkaReader(FetchQueue queue, Fetcher fetcher, List<PartitionOffset> partitions) {
        generations = new int
                [partitions.stream().mapToInt(PartitionOffset::partition).max().orElse(0) + 1];
        partitions.forEach(start -> generations[start.partition()] = start.generation());
        this.queue = queue;
        this.fetcher = fetcher;
    }

    @Override
    public int pollRecords(SourceOutput<ConsumerRecord<byte[], byte[]>> output, int maxRecordCount) {
        int recordCount = 0;
        while (recordCount < maxRecordCount) {
            FetchedRecords records = currentRecords == null ? openNextRecords(output) : currentRecords;
            if (records == null) {
                break;
            }
            ConsumerRecord<byte[], byte[]> record = cursor.readRecord();
            if (record == null) {
                setLeaderEpoch(records.getPartition().partition(), records.getLastLeaderEpoch());
                output.advanceOffset(records.getPartition().partition(), records.getNextOffset());
                currentRecords = null;
            } else {
                setLeaderEpoch(record.partition(), record.leaderEpoch().orElse(-1));
                output.emitRecord(record.partition(), record.offset(), record);
                recordCount++;
            }
        }
        return recordCount;
    }

    @Override
    public long getEndOffset(int partition) {
        return queue.getEndOffset(partition);
    }

    @Override
    public long getResponseCount(int partition) {
        return queue.getResponseCount(partition);
    }

    @Override
    public int getGeneration(int partition) {
        return generations[partition];
    }

    @Override
    public void close() {
        fetcher.removeReader(queue);
        cursor.close();
    }

    private @Nullable FetchedRecords openNextRecords(SourceOutput<?> output) {
        currentRecords = queue.pollRecords(fetcher::wakeUp);
        if (currentRecords != null) {
            output.reportPartitionCount(queue.getPartitionCount());
            cursor.openRecords(currentRecords);
        }
        return currentRecords;
    }

    private void setLeaderEpoch(int partition, int leaderEpoch) {
        generations[partition] = leaderEpoch + 1;
    }
}
