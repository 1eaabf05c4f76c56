package io.keylane.storage.log;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RepairMessage.SegmentBatch;
import io.keylane.storage.runtime.Disk;
import java.io.IOException;
import java.util.Collection;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;

/**
 * A temporary file with consecutive segments of one shard, as log records. No recovery reads it.
 *
 * <p>Thread ownership: the spill loop, where the methods that take a {@link Disk} block. The getters of a written file suit any thread.
 */
public final class SpillFile {
    private static final Pattern NAME_PATTERN = Pattern.compile("job-\\d+-shard-\\d+-\\d+\\.spill");
    private static final int MAX_BUFFER_BYTES = 8 << 20;

    private final String name;
    private final int shard;
    private final long firstSequenceNumber;
    private ByteWriter buffer = new ByteWriter();
    private CheckpointId lastCheckpoint = CheckpointId.INITIAL;
    private long diskBytes;
    private long weightBytes;

    /** {@code firstSequenceNumber} is that of the first record in the job's log, and {@code number} is unique within the job. */
    public SpillFile(int jobId, int shard, long number, long firstSequenceNumber) {
        this.name = String.format(Locale.ROOT, "job-%d-shard-%d-%d.spill", jobId, shard, number);
        this.shard = shard;
        this.firstSequenceNumber = firstSequenceNumber;
    }

    /** Deletes the files that were written before the disk was opened. */
    public static void deleteStaleFiles(Disk disk) throws IOException {
        deleteFiles(
                disk,
                disk.listFiles().stream()
                        .filter(NAME_PATTERN.asMatchPredicate())
                        .toList());
    }

    public static void deleteFiles(Disk disk, Collection<String> names) throws IOException {
        for (String name : names) {
            disk.deleteFile(name);
        }
        if (!names.isEmpty()) {
            // The files may hold erased entries.
            disk.syncDirectory();
        }
    }

    /** {@code batch} has one segment, or one part. {@link #flushBuffer} must follow the last call. */
    public void appendBatch(Disk disk, SegmentBatch batch) throws IOException {
        LogRecord record = new LogRecord.Segments(batch);
        diskBytes += LogCodec.writeRecord(buffer, record, name, diskBytes, 1);
        weightBytes += record.getWeightBytes();
        lastCheckpoint = batch.checkpoint();
        if (buffer.getSize() >= MAX_BUFFER_BYTES) {
            flushBuffer(disk);
        }
    }

    public void flushBuffer(Disk disk) throws IOException {
        disk.appendAndSync(name, buffer.toByteArray());
        buffer = new ByteWriter();
    }

    /** Passes on each record in order. Its sequence number is at most the one that it had in the log. */
    public void readBatches(Disk disk, BiConsumer<LogEntry, SegmentBatch> visitor) throws IOException {
        long sequenceNumber = firstSequenceNumber;
        for (long offset = 0; offset < diskBytes; ) {
            int length = LogCodec.readRecordLength(
                    disk.readBytes(name, offset, LogCodec.HEADER_BYTES), 0, diskBytes - offset, name, offset);
            if (length < 0) {
                throw new IOException("Checksum mismatch in the header at offset=" + offset);
            }
            var record = (LogRecord.Segments) LogReader.readIntactRecord(disk, name, offset, length);
            LogEntry entry = new LogEntry(sequenceNumber++, name, record);
            entry.setLocation(offset, length);
            visitor.accept(entry, record.batch());
            offset += length;
        }
    }

    public String getName() {
        return name;
    }

    public int getShard() {
        return shard;
    }

    public CheckpointId getLastCheckpoint() {
        return lastCheckpoint;
    }

    public long getDiskBytes() {
        return diskBytes;
    }

    /** See {@link LogRecord#getWeightBytes}. */
    public long getWeightBytes() {
        return weightBytes;
    }
}
