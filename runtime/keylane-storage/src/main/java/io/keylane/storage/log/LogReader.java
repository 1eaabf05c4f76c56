package io.keylane.storage.log;

import io.keylane.protocol.message.RepairMessage.OutboxRange;
import io.keylane.protocol.message.RepairMessage.SegmentBatch;
import io.keylane.protocol.message.StorageMessage.Outbox;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.storage.runtime.Disk;
import io.keylane.storage.runtime.StorageContext;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads durable records, and caches the last one. Each public method returns null if the record is corrupt or unreadable.
 * Methods block. Not thread-safe.
 */
public final class LogReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogReader.class);

    private final StorageContext context;
    private @Nullable LogEntry cachedEntry;
    private @Nullable LogRecord cachedRecord;

    public LogReader(StorageContext context) {
        this.context = context;
    }

    public @Nullable SegmentBatch readBatch(LogEntry entry) {
        return readRecord(entry) instanceof LogRecord.Segments segments ? segments.batch() : null;
    }

    public @Nullable Segment readSegment(LogEntry entry, int shard) {
        SegmentBatch batch = readBatch(entry);
        if (batch != null) {
            for (Segment segment : batch.segments()) {
                if (segment.shard() == shard) {
                    return segment;
                }
            }
        }
        return null;
    }

    public @Nullable Outbox readOutbox(LogEntry entry, int shard, long epoch, int partIndex) {
        if (readRecord(entry) instanceof LogRecord.Outboxes outboxes) {
            return outboxes.ranges().stream()
                    .filter(range -> range.shard() == shard)
                    .map(OutboxRange::outboxes)
                    .flatMap(List::stream)
                    .filter(outbox -> outbox.epoch() == epoch && outbox.partIndex() == partIndex)
                    .findFirst()
                    .orElse(null);
        }
        Segment segment = readSegment(entry, shard);
        if (segment == null) {
            return null;
        }
        // The outbox gets its checksum first, so that no byte is ever without one.
        Outbox outbox = new Outbox(epoch, segment.outbox(), segment.partIndex(), segment.hasMoreParts());
        return segment.isIntact() ? outbox : null;
    }

    private @Nullable LogRecord readRecord(LogEntry entry) {
        if (!entry.equals(cachedEntry)) {
            cachedEntry = entry;
            cachedRecord = null;
            try {
                cachedRecord =
                        readIntactRecord(context.getDisk(), entry.getFileName(), entry.getOffset(), entry.getLength());
            } catch (IOException exception) {
                context.getMetrics().corruptions.increment();
                LOGGER.warn(
                        "Cannot read {} at offset {}: {}",
                        entry.getFileName(),
                        entry.getOffset(),
                        exception.toString());
            }
        }
        return cachedRecord;
    }

    static LogRecord readIntactRecord(Disk disk, String fileName, long offset, int length) throws IOException {
        byte[] bytes = disk.readBytes(fileName, offset, length);
        if (LogCodec.findRecordLength(bytes, 0, fileName, offset) != length) {
            throw new IOException("Checksum mismatch");
        }
        LogRecord record = LogCodec.readRecord(bytes, 0, length);
        if (!record.isIntact()) {
            throw new IOException("The content had changed before it was logged");
        }
        return record;
    }
}
