package io.keylane.storage.log;

import io.keylane.storage.runtime.Disk;
import io.keylane.storage.runtime.StorageContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the logs when a node opens its disk.
 *
 * <p>Damaged bytes at the end of a log's last file are a torn write, which was never acknowledged; they are truncated.
 * Damage anywhere else is corruption, as is what cannot be read. It is skipped and left on disk: the shards of the lost records get a gap, and all
 * other shards keep their later segments.
 */
public final class LogRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);
    private static final int READ_BYTES = 1 << 20;
    private static final int MAX_READ_ATTEMPT_COUNT = 3;

    private final StorageContext context;
    private final SortedMap<Integer, List<LogFile>> filesByJob = new TreeMap<>();

    public LogRecovery(StorageContext context) throws IOException {
        this.context = context;
        for (String name : context.getDisk().listFiles()) {
            LogFile file = LogFile.parseName(name);
            if (file != null) {
                filesByJob
                        .computeIfAbsent(file.getJobId(), jobId -> new ArrayList<>())
                        .add(file);
            }
        }
        filesByJob.values().forEach(files -> files.sort(Comparator.comparingLong(LogFile::getNumber)));
    }

    public List<Integer> getJobIds() {
        return List.copyOf(filesByJob.keySet());
    }

    /** Indexes the job's intact records in {@code log}, makes them durable and passes them on in order. */
    public void replayLog(int jobId, SegmentLog log, BiConsumer<LogEntry, LogRecord> recordHandler) throws IOException {
        Disk disk = context.getDisk();
        List<LogFile> files = filesByJob.getOrDefault(jobId, List.of());
        for (int index = 0; index < files.size(); index++) {
            LogFile file = files.get(index);
            String name = file.getName();
            boolean isLast = index == files.size() - 1;
            log.addRecoveredFile(file);
            byte[] bytes = readFile(file, isLast);
            int intactEnd = replayFile(name, bytes, log, recordHandler);
            boolean hasTornEnd = isLast && !file.hasUnreadableBytes();
            if (!hasTornEnd && intactEnd < bytes.length) {
                reportCorruption(name, intactEnd, bytes.length);
            }
            if (isLast) {
                // A killed process leaves bytes in the page cache that it had not synced.
                disk.truncateFile(name, hasTornEnd ? intactEnd : bytes.length);
                disk.syncFile(name);
                disk.syncDirectory();
            }
        }
    }

    /** Returns zeros for what cannot be read. Only the last file can have had an fsync that failed. */
    private byte[] readFile(LogFile file, boolean isLast) throws IOException {
        byte[] bytes = new byte[Math.toIntExact(context.getDisk().getFileSize(file.getName()))];
        for (int offset = 0; offset < bytes.length; offset += READ_BYTES) {
            int length = Math.min(READ_BYTES, bytes.length - offset);
            try {
                System.arraycopy(readWithRetries(file.getName(), offset, length, isLast), 0, bytes, offset, length);
            } catch (IOException exception) {
                LOGGER.warn(
                        "Cannot read log file {} at offset={}, length={}: {}",
                        file.getName(),
                        offset,
                        length,
                        exception.toString());
                file.markUnreadable();
            }
        }
        return bytes;
    }

    private byte[] readWithRetries(String name, int offset, int length, boolean bypassesCache) throws IOException {
        Disk disk = context.getDisk();
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return bypassesCache ? disk.readFromDevice(name, offset, length) : disk.readBytes(name, offset, length);
            } catch (IOException exception) {
                if (attemptCount == MAX_READ_ATTEMPT_COUNT) {
                    throw exception;
                }
            }
        }
    }

    /** Returns the offset after the last intact record. */
    private int replayFile(String name, byte[] bytes, SegmentLog log, BiConsumer<LogEntry, LogRecord> recordHandler) {
        int intactEnd = 0;
        int offset = 0;
        while (offset < bytes.length) {
            int length = LogCodec.findRecordLength(bytes, offset, name, offset);
            if (length < 0) {
                offset++;
                continue;
            }
            if (offset > intactEnd) {
                reportCorruption(name, intactEnd, offset);
            }
            LogRecord record = LogCodec.readRecord(bytes, offset, length);
            if (record.isIntact()) {
                recordHandler.accept(log.addRecoveredRecord(record, offset, length), record);
            } else {
                reportCorruption(name, offset, offset + length);
            }
            offset += length;
            intactEnd = offset;
        }
        return intactEnd;
    }

    private void reportCorruption(String name, int fromOffset, int toOffset) {
        context.getMetrics().corruptions.increment();
        LOGGER.warn("Log file {} is corrupt from offset {} to {}; skipping these bytes", name, fromOffset, toOffset);
    }
}
