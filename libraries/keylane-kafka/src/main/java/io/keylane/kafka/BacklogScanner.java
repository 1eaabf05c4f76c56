package io.keylane.kafka;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.kafka.BacklogIndex.Pass;
import io.keylane.kafka.BacklogIndex.ScanRequest;
import io.keylane.kafka.client.FetchedRecords;
import io.keylane.kafka.client.RecordCursor;
import io.keylane.kafka.client.RecordSpool;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Fetches the ranges of one {@link ScanRequest} into a {@link BacklogIndex}. Thread ownership: the task's thread. */
final class BacklogScanner implements AutoCloseable {
    private static final int TOTAL_FETCH_BYTES = 4 << 20;
    private static final int MIN_FETCH_BYTES = 64 << 10;

    private final Pass pass;
    private final BacklogIndex index;
    private final List<PartitionOffset> starts;
    private final boolean[] isScanned;
    private final int fetchBytes;
    private final FetchQueue queue;
    private final Fetcher fetcher;
    private final RecordCursor cursor = new RecordCursor();
    private @Nullable FetchedRecords response;
    private int nextStartIndex;

    BacklogScanner(
            Fetcher.Topic topic,
            ScanRequest request,
            BacklogIndex index,
            ReaderAlignment alignment,
            RecordSpool spool,
            Runnable wakeUp) {
        this.index = index;
        pass = request.pass();
        isScanned = new boolean[request.startOffsets().length];
        starts = IntStream.range(0, isScanned.length)
                .filter(request::includesPartition)
                .mapToObj(partition -> new PartitionOffset(partition, topic.id(), request.startOffsets()[partition]))
                .toList();
        starts.forEach(start -> isScanned[start.partition()] = true);
        // The index keeps all keys of a response, also those beyond the request.
        fetchBytes =
                Math.max(MIN_FETCH_BYTES, TOTAL_FETCH_BYTES / (pass == Pass.KEYS ? isScanned.length : starts.size()));
        queue = new FetchQueue(starts, alignment, spool, wakeUp);
        updateFetchLimits(request);
        fetcher = Fetcher.addReader(topic, starts, queue);
    }

    boolean canServeRequest(ScanRequest request) {
        return request.pass() == pass
                && IntStream.range(0, isScanned.length)
                        .allMatch(partition -> isScanned[partition] || !request.includesPartition(partition));
    }

    /** Decodes a bounded part of the fetched records. Returns whether there was any progress. */
    boolean pollRecords(ScanRequest request) {
        RuntimeException failure = queue.findFailure();
        if (failure != null) {
            throw failure;
        }
        long byteCount = 0;
        for (FetchedRecords open = openResponse();
                open != null && byteCount < KafkaReader.MAX_POLL_BYTES;
                open = openResponse()) {
            ConsumerRecord<byte[], byte[]> record = cursor.readRecord();
            if (record == null) {
                index.advanceOffset(pass, open.getPartition().partition(), open.getNextOffset());
                response = null;
                byteCount++;
            } else {
                index.addRecord(pass, record);
                byteCount += RecordCursor.estimateBytes(record);
            }
        }
        if (updateFetchLimits(request)) {
            fetcher.wakeUp();
        }
        return byteCount > 0;
    }

    @Override
    public void close() {
        queue.close();
        fetcher.removeReader(queue);
        cursor.close();
    }

    private @Nullable FetchedRecords openResponse() {
        for (int count = 0; response == null && count < starts.size(); count++) {
            nextStartIndex = (nextStartIndex + 1) % starts.size();
            response =
                    queue.pollRecords(queue.getQueue(starts.get(nextStartIndex).partition()), fetcher::wakeUp);
            if (response != null) {
                cursor.openRecords(response);
            }
        }
        return response;
    }

    /** Returns whether the limit of a partition was 0 and no longer is. */
    private boolean updateFetchLimits(ScanRequest request) {
        boolean hasResumedFetch = false;
        for (PartitionOffset start : starts) {
            int partition = start.partition();
            boolean needsFetch = index.getScannedOffset(pass, partition) < request.endOffsets()[partition];
            hasResumedFetch |= needsFetch && queue.getQueue(partition).getFetchLimitBytes() == 0;
            queue.getQueue(partition).setFetchLimitBytes(needsFetch ? fetchBytes : 0);
        }
        return hasResumedFetch;
    }
}
