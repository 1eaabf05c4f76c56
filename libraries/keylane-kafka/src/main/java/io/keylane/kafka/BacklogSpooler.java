package io.keylane.kafka;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.kafka.BacklogIndex.ScanRequest;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.FetchedRecords;
import io.keylane.kafka.client.RecordSpool;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the expiring records of a merged topic into a {@link RecordSpool}, from the start of a scan until the merge has passed the
 * scanned records and all copies. So the merge can wait for each scan, although it stays at the oldest offsets meanwhile.
 *
 * <p>Its failures are not those of the job: a reader fails only at an offset that both Kafka and the spool lack.
 *
 * <p>Thread ownership: the task's thread.
 */
final class BacklogSpooler implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BacklogSpooler.class);
    private static final int FETCH_BYTES = 1 << 20;
    private static final long WRITE_RETRY_INTERVAL_MILLIS = 2000;

    private record Reader(FetchQueue queue, Fetcher fetcher) {}

    private final Fetcher.Topic topic;
    private final RecordSpool spool;
    private final RetentionMonitor retention;
    private final IntToLongFunction getOutputOffset;
    private final IntToLongFunction getRequiredEndOffset;
    private final ReaderAlignment alignment;
    private final Runnable wakeUp;

    /** By partition, the offset after the copies, and the latest timestamp before it. Retention keeps all that follows a recent one. */
    private final long[] nextOffsets;

    private final long[] maxTimestamps;
    private final long[] scanEndOffsets;
    private @Nullable Reader reader;
    private boolean isActive;
    private boolean isFull;
    private long retryMillis;

    /** {@code getOutputOffset} returns the first offset of a partition that the merge has not emitted. */
    BacklogSpooler(
            Fetcher.Topic topic,
            int partitionCount,
            RecordSpool spool,
            IntToLongFunction getOutputOffset,
            IntToLongFunction getRequiredEndOffset,
            ReaderAlignment alignment,
            Runnable wakeUp) {
        this.topic = topic;
        this.spool = spool;
        this.getOutputOffset = getOutputOffset;
        this.getRequiredEndOffset = getRequiredEndOffset;
        this.alignment = alignment;
        this.wakeUp = wakeUp;
        isActive = !spool.isEmpty();
        retention = new RetentionMonitor(topic, partitionCount, wakeUp);
        nextOffsets = new long[partitionCount];
        scanEndOffsets = new long[partitionCount];
        maxTimestamps = new long[partitionCount];
        Arrays.fill(maxTimestamps, Long.MIN_VALUE);
    }

    /** Declares that the first record of {@code partition} that the merge has not emitted, or a copied one, has {@code timestamp}. */
    void observeTimestamp(int partition, long timestamp) {
        maxTimestamps[partition] = Math.max(maxTimestamps[partition], timestamp);
    }

    /** Writes a bounded part of the fetched records. {@code scan} is the running one. */
    void pollRecords(@Nullable ScanRequest scan) {
        if (scan != null) {
            Arrays.setAll(
                    scanEndOffsets, partition -> Math.max(scanEndOffsets[partition], scan.endOffsets()[partition]));
        }
        boolean hasBacklog = scan != null || !hasPassedOffsets(partition -> scanEndOffsets[partition]);
        if (isActive && !hasBacklog && hasPassedOffsets(spool::getEndOffset)) {
            closeReader();
            spool.clearRecords();
            isActive = false;
            isFull = false;
        }
        if (!isActive && !hasBacklog) {
            return;
        }
        retention.requestLookup();
        if (reader == null && (!isFull || BrokerClient.getMonotonicMillis() >= retryMillis)) {
            openReaderIfExpiring();
        }
        if (reader != null) {
            copyRecords(reader);
        }
    }

    /** Returns whether the last write to the spool has failed. */
    boolean isFull() {
        return isFull;
    }

    /** The spool keeps its records. */
    @Override
    public void close() {
        closeReader();
    }

    private boolean hasPassedOffsets(IntToLongFunction getEndOffset) {
        return IntStream.range(0, nextOffsets.length)
                .allMatch(partition -> getOutputOffset.applyAsLong(partition) >= getEndOffset.applyAsLong(partition));
    }

    private boolean isExpiring(int partition) {
        long offset = Math.max(nextOffsets[partition], getOutputOffset.applyAsLong(partition));
        return offset < getRequiredEndOffset.applyAsLong(partition)
                && retention.isExpiring(partition, offset, maxTimestamps[partition]);
    }

    private void openReaderIfExpiring() {
        Arrays.setAll(
                nextOffsets,
                partition -> Math.max(
                        Math.max(getOutputOffset.applyAsLong(partition), spool.getEndOffset(partition)),
                        retention.getStartOffset(partition)));
        if (IntStream.range(0, nextOffsets.length).anyMatch(this::isExpiring)) {
            List<PartitionOffset> starts = IntStream.range(0, nextOffsets.length)
                    .mapToObj(partition -> new PartitionOffset(partition, topic.id(), nextOffsets[partition]))
                    .toList();
            var queue = new FetchQueue(starts, alignment, wakeUp);
            reader = new Reader(queue, Fetcher.addReader(topic, starts, queue));
            isActive = true;
        }
    }

    private void copyRecords(Reader open) {
        RuntimeException failure = open.queue.findFailure();
        boolean hasResumedFetch = false;
        try {
            for (int partition = 0; partition < nextOffsets.length; partition++) {
                PartitionQueue partitionQueue = open.queue.getQueue(partition);
                for (int count = partitionQueue.entries.size(); count > 0; count--) {
                    FetchedRecords records = open.queue.pollRecords(partitionQueue, open.fetcher::wakeUp);
                    if (records != null) {
                        spool.addRecords(records);
                        isFull = false;
                        nextOffsets[partition] = records.getNextOffset();
                        observeTimestamp(partition, records.getMaxTimestamp());
                    }
                }
                boolean needsFetch = isExpiring(partition);
                hasResumedFetch |= needsFetch && partitionQueue.getFetchLimitBytes() == 0;
                partitionQueue.setFetchLimitBytes(needsFetch ? FETCH_BYTES : 0);
            }
        } catch (IOException exception) {
            if (!isFull) {
                LOGGER.warn(
                        "Cannot copy further expiring records of topic '{}' to java.io.tmpdir. The job stops if retention removes one before"
                                + " the merge reads it: {}",
                        topic.name(),
                        exception.toString());
            }
            isFull = true;
            retryMillis = BrokerClient.getMonotonicMillis() + WRITE_RETRY_INTERVAL_MILLIS;
            closeReader();
            return;
        }
        if (failure != null) {
            LOGGER.debug("The spool of topic '{}' continues at the log start offsets", topic.name(), failure);
            closeReader();
        } else if (hasResumedFetch) {
            open.fetcher.wakeUp();
        }
    }

    private void closeReader() {
        if (reader != null) {
            reader.queue.close();
            reader.fetcher.removeReader(reader.queue);
            reader = null;
        }
    }
}
