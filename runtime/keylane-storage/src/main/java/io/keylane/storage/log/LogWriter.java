package io.keylane.storage.log;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.storage.runtime.Disk;
import io.keylane.storage.runtime.StorageContext;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Writes groups of records to the files of one log.
 *
 * <p>After a failed fsync, the kernel may have dropped the dirty pages and still serve them from its cache. So the
 * file is truncated to its last durable size, and a retry writes all bytes again.
 *
 * <p>Thread ownership: the log loop.
 */
final class LogWriter {
    private static final int MAX_RETAINED_BUFFER_BYTES = 16 << 20;

    record PendingRecord(LogEntry entry, LogRecord record, long weightBytes) {}

    private final StorageContext context;
    private ByteWriter buffer = new ByteWriter();
    private String fileName = "";
    private long durableBytes;
    private boolean needsTruncation;

    LogWriter(StorageContext context) {
        this.context = context;
    }

    /** Makes {@code records}, which belong to one file, durable. After a failure, the caller passes them again. */
    void writeRecords(List<PendingRecord> records) throws IOException {
        String groupFileName = records.get(0).entry.getFileName();
        if (!groupFileName.equals(fileName)) {
            fileName = groupFileName;
            durableBytes = 0;
        }
        buffer.truncate(0);
        for (int index = 0; index < records.size(); index++) {
            PendingRecord pending = records.get(index);
            long offset = durableBytes + buffer.getSize();
            // A group of whole blocks takes one write, and never rewrites a block with acknowledged records.
            int alignment = index == records.size() - 1 ? context.getDisk().getBlockBytes() : 1;
            pending.entry.setLocation(
                    offset, LogCodec.writeRecord(buffer, pending.record, fileName, offset, alignment));
        }
        try {
            writeBuffer();
        } catch (IOException exception) {
            needsTruncation = true;
            try {
                // Now, because a restart before the retry would take the cached bytes for durable ones.
                context.getDisk().truncateFile(fileName, durableBytes);
            } catch (IOException truncationException) {
                exception.addSuppressed(truncationException);
            }
            throw exception;
        }
        durableBytes += buffer.getSize();
        if (buffer.getArray().length > MAX_RETAINED_BUFFER_BYTES) {
            buffer = new ByteWriter();
        }
    }

    private void writeBuffer() throws IOException {
        Disk disk = context.getDisk();
        if (needsTruncation) {
            disk.truncateFile(fileName, durableBytes);
            needsTruncation = false;
        }
        disk.appendBytes(fileName, buffer.getArray(), buffer.getSize());
        long startNanos = context.getNanos();
        disk.syncFile(fileName);
        if (durableBytes == 0) {
            disk.syncDirectory();
        }
        context.getMetrics().logSyncs.record(context.getNanos() - startNanos, TimeUnit.NANOSECONDS);
    }
}
