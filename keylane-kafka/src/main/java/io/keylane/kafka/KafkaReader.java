package io.keylane.kafka;

import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** The task thread's side of a source. It never calls the Kafka client, so it never blocks. */
final class KafkaReader implements SourceReader<ConsumerRecord<byte[], byte[]>> {
    private final FetchQueue queue;
    private final Thread fetcherThread;
    private FetchQueue.@Nullable Batch currentBatch;
    private int nextIndex;

    KafkaReader(FetchQueue queue, Thread fetcherThread) {
        this.queue = queue;
        this.fetcherThread = fetcherThread;
    }

    @Override
    public int pollRecords(SourceOutput<ConsumerRecord<byte[], byte[]>> output, int maxRecordCount) {
        int recordCount = 0;
        while (recordCount < maxRecordCount) {
            FetchQueue.Batch batch = currentBatch == null ? queue.pollBatch() : currentBatch;
            if (batch == null) {
                break;
            }
            currentBatch = batch;
            List<ConsumerRecord<byte[], byte[]>> records = batch.records();
            for (; nextIndex < records.size() && recordCount < maxRecordCount; recordCount++) {
                ConsumerRecord<byte[], byte[]> record = records.get(nextIndex++);
                output.emitRecord(batch.partition(), record.offset(), record);
            }
            if (nextIndex == records.size()) {
                if (records.isEmpty() || records.get(nextIndex - 1).offset() + 1 < batch.nextOffset()) {
                    output.advanceOffset(batch.partition(), batch.nextOffset());
                }
                currentBatch = null;
                nextIndex = 0;
            }
        }
        return recordCount;
    }

    @Override
    public void close() {
        fetcherThread.interrupt();
    }
}
