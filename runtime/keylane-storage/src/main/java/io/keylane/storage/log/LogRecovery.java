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
 * Damage anywhere else is corruption. It is skipped and left on disk: the shards of the lost records get a gap, and all
 * other shards keep their later segments.
 */
public final class LogRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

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
            String name = files.get(index).getName();
            log.addRecoveredFile(files.get(index));
            byte[] bytes = disk.readBytes(name, 0, Math.toIntExact(disk.getFileSize(name)));
            int intactEnd = replayFile(name, bytes, log, recordHandler);
            if (index == files.size() - 1) {
                // A killed process leaves bytes in the page cache that it had not synced.
                disk.truncateFile(name, intactEnd);
                disk.syncFile(name);
                disk.syncDirectory();
            } else if (intactEnd < bytes.length) {
                reportCorruption(name, intactEnd, bytes.length);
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
            recordHandler.accept(log.addRecoveredRecord(record, offset, length), record);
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
