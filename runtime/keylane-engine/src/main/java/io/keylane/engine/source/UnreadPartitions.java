package io.keylane.engine.source;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.graph.Operation;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One task's partitions of one source that begin beyond its next boundary. Only a later attempt reads them, so a separate reader
 * previews each up to its first event time.
 *
 * <p>Invariant: each record that will be on time in its partition is later than {@link #advanceLimit}. The stored positions do not change.
 *
 * <p>Thread ownership: the task's loop.
 */
final class UnreadPartitions implements SourceOutput<Object> {
    private static final Logger LOG = LoggerFactory.getLogger(UnreadPartitions.class);
    private static final int MAX_RECORDS_PER_POLL = 128;
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Operation.Read<Object> operation;
    private final EventTimePreview preview;
    private final List<SkippedRecord> skippedRecords;

    /** The partitions whose preview has found neither an event time nor their end. */
    private final Map<Integer, SourcePartition> pendingPartitions = new TreeMap<>();

    private final Map<Integer, IdlePartitions.Activity> activitiesByPartition = new HashMap<>();

    /** The lowest watermark that a finished preview permits. */
    private long previewLimit = WatermarkEncoding.NO_IDLE_LIMIT;

    /** The highest that a checkpointed record of the source has caused. It bounds a preview, whose record a command may yet skip. */
    private long sourceWatermark = Long.MIN_VALUE;

    private @Nullable SourceReader<Object> reader;
    private boolean isClosed;

    UnreadPartitions(Operation.Read<Object> operation, EventTimePreview preview, List<SkippedRecord> skippedRecords) {
        this.operation = operation;
        this.preview = preview;
        this.skippedRecords = skippedRecords;
    }

    void addPartition(SourcePosition start, IdlePartitions idlePartitions, @Nullable Duration idleTimeout) {
        int partition = start.partition();
        if (idleTimeout != null) {
            activitiesByPartition.put(
                    partition,
                    idlePartitions.addPartition(
                            () -> 0,
                            () -> reader == null ? -1 : reader.getResponseCount(partition),
                            () -> reader == null || isPaused(partition) || reader.hasUnreadInput(partition),
                            idleTimeout));
        }
        pendingPartitions.put(partition, createPartition(start));
    }

    /** Must follow the task's other readers, because it replaces the source's alignment. {@code onProgress} runs after each poll. */
    void startPreview(EventLoop loop, Runnable onProgress) {
        if (isClosed || pendingPartitions.isEmpty() || !preview.hasEventTime()) {
            return;
        }
        List<PartitionOffset> offsets = pendingPartitions.values().stream()
                .map(SourcePartition::getNextOffset)
                .toList();
        Source<Object> source = operation.source();
        Runnable wakeUp = () -> loop.execute(() -> pollReader(loop, onProgress));
        try {
            source.setAlignment(ReaderAlignment.UNORDERED);
            reader = source.openReader(offsets, wakeUp);
            wakeUp.run();
        } catch (Throwable failure) {
            scheduleRetry(loop, onProgress, failure);
        }
    }

    /** Returns the highest watermark of the job that these partitions permit. See {@link IdleLimit}. */
    long advanceLimit(long proposedWatermark) {
        long limit = previewLimit == WatermarkEncoding.NO_IDLE_LIMIT
                ? previewLimit
                : Math.min(previewLimit, sourceWatermark);
        for (SourcePartition state : pendingPartitions.values()) {
            limit = Math.min(
                    limit,
                    reader == null || state.activity == null
                            ? state.watermark
                            : state.advanceIdleLimit(reader, proposedWatermark));
        }
        return limit;
    }

    void raiseSourceWatermark(Map<String, Long> watermarksBySource) {
        sourceWatermark = Math.max(sourceWatermark, watermarksBySource.getOrDefault(operation.name(), Long.MIN_VALUE));
    }

    void close() {
        isClosed = true;
        closeReader();
    }

    @Override
    public void emitRecord(int partition, long offset, Object record) {
        if (previewRecord(partition, offset, record)) {
            advanceOffset(partition, offset + 1);
        }
    }

    @Override
    public boolean previewRecord(int partition, long offset, Object record) {
        SourcePartition state = pendingPartitions.get(partition);
        if (state == null) {
            return false;
        }
        long watermark = state.isSkipped(offset) ? Long.MIN_VALUE : preview.computeWatermark(record);
        if (watermark != Long.MIN_VALUE) {
            finishPreview(partition, Math.max(state.watermark, watermark));
        }
        return watermark == Long.MIN_VALUE;
    }

    /** A record that is declared invalid has no event time. After any other failure, it may yet be read with an early one. */
    @Override
    public void rejectRecord(int partition, long offset, Object input, RuntimeException failure) {
        if (!isSkipped(partition, offset)
                && !InvalidRecordException.isDeclaredBy(
                        Objects.requireNonNullElse(failure.getCause(), failure), () -> input)) {
            throw failure;
        }
        advanceOffset(partition, offset + 1);
    }

    @Override
    public void advanceOffset(int partition, long nextOffset) {
        SourcePartition state = pendingPartitions.get(partition);
        if (state != null) {
            state.offset = Math.max(state.offset, nextOffset);
        }
    }

    @Override
    public void advanceWatermark(int partition, long watermarkMillis) {
        SourcePartition state = pendingPartitions.get(partition);
        if (state != null) {
            state.raiseWatermark(watermarkMillis);
        }
    }

    @Override
    public boolean isPaused(int partition) {
        return !pendingPartitions.containsKey(partition);
    }

    @Override
    public boolean isSkipped(int partition, long offset) {
        SourcePartition state = pendingPartitions.get(partition);
        return state == null || state.isSkipped(offset);
    }

    @Override
    public boolean isFull() {
        return pendingPartitions.isEmpty();
    }

    @Override
    public void endPreview(int partition) {
        endPartition(partition);
    }

    @Override
    public void endPartition(int partition) {
        finishPreview(partition, WatermarkEncoding.NO_IDLE_LIMIT);
    }

    private SourcePartition createPartition(SourcePosition start) {
        var state = new SourcePartition(start, -1, skippedRecords, () -> Long.MIN_VALUE);
        state.activity = activitiesByPartition.get(start.partition());
        return state;
    }

    private void finishPreview(int partition, long limit) {
        pendingPartitions.remove(partition);
        previewLimit = Math.min(previewLimit, limit);
    }

    private void pollReader(EventLoop loop, Runnable onProgress) {
        if (reader == null) {
            return;
        }
        try {
            if (reader.pollRecords(this, MAX_RECORDS_PER_POLL) > 0) {
                loop.execute(() -> pollReader(loop, onProgress));
            }
            if (pendingPartitions.isEmpty()) {
                closeReader();
            }
        } catch (Throwable failure) {
            scheduleRetry(loop, onProgress, failure);
        }
        onProgress.run();
    }

    /** The attempt that reads the partitions reports a failure that persists. The message omits the record, which may be personal data. */
    private void scheduleRetry(EventLoop loop, Runnable onProgress, Throwable failure) {
        LOG.warn(
                "The unread partitions={} of source='{}' hold back the watermark, because their preview failed with {}",
                pendingPartitions.keySet(),
                operation.name(),
                failure.getClass().getName());
        closeReader();
        pendingPartitions.replaceAll((partition, state) -> createPartition(state.start));
        loop.schedule(RETRY_DELAY_NANOS, () -> startPreview(loop, onProgress));
    }

    private void closeReader() {
        SourceReader<Object> openReader = reader;
        reader = null;
        if (openReader != null) {
            openReader.close();
        }
    }
}
