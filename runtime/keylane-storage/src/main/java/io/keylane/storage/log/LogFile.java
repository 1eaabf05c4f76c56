package io.keylane.storage.log;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RepairMessage.OutboxRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The in-memory index of one file of a job's log. */
public final class LogFile {
    private static final Pattern NAME_PATTERN = Pattern.compile("job-(\\d{1,10})-(\\d{12})\\.log");

    private final int jobId;
    private final long number;
    private final String name;
    private final List<LogEntry> entries = new ArrayList<>();
    private final Map<Integer, int[]> shardsByFirstShard = new HashMap<>();
    private CheckpointId maxCheckpoint = CheckpointId.INITIAL;
    private @Nullable CheckpointId minCheckpoint;
    private boolean hasCopiedOutboxes;
    private long maxEpoch;
    private long maxCopiedOutboxEpoch;
    private long weightBytes;
    private boolean hasUnreadableBytes;

    LogFile(int jobId, long number) {
        this.jobId = jobId;
        this.number = number;
        this.name = String.format(Locale.ROOT, "job-%d-%012d.log", jobId, number);
    }

    /** Returns null if {@code name} is not the name of a log file. */
    static @Nullable LogFile parseName(String name) {
        Matcher matcher = NAME_PATTERN.matcher(name);
        return matcher.matches()
                ? new LogFile(Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2)))
                : null;
    }

    LogEntry addEntry(long sequenceNumber, LogRecord record) {
        LogEntry entry = new LogEntry(sequenceNumber, name, record, this::shareShards);
        entries.add(entry);
        weightBytes += record.getWeightBytes();
        if (entry.getCheckpoint().isAfter(maxCheckpoint)) {
            maxCheckpoint = entry.getCheckpoint();
        }
        if (record instanceof LogRecord.Segments
                && (minCheckpoint == null || minCheckpoint.isAfter(entry.getCheckpoint()))) {
            minCheckpoint = entry.getCheckpoint();
        }
        maxEpoch = Math.max(maxEpoch, entry.getCheckpoint().epoch());
        if (record instanceof LogRecord.Outboxes outboxes) {
            hasCopiedOutboxes = true;
            for (OutboxRange range : outboxes.ranges()) {
                maxCopiedOutboxEpoch = Math.max(maxCopiedOutboxEpoch, range.throughEpoch());
            }
        }
        return entry;
    }

    /** A worker sends the same shards in each epoch, and a file with unpublished output may stay for thousands of them. */
    private int[] shareShards(int[] shards) {
        return shards.length == 0
                ? shards
                : shardsByFirstShard.merge(shards[0], shards, (last, next) -> Arrays.equals(last, next) ? last : next);
    }

    int getJobId() {
        return jobId;
    }

    public long getNumber() {
        return number;
    }

    public String getName() {
        return name;
    }

    public List<LogEntry> getEntries() {
        return entries;
    }

    /** Returns whether all records precede {@code sequenceNumber}. */
    public boolean endsBefore(long sequenceNumber) {
        return entries.isEmpty() || entries.get(entries.size() - 1).getSequenceNumber() < sequenceNumber;
    }

    /** Returns null if the file has no segment. */
    public @Nullable CheckpointId getMinCheckpoint() {
        return minCheckpoint;
    }

    /** Returns whether the file has outboxes without their segments. */
    public boolean hasCopiedOutboxes() {
        return hasCopiedOutboxes;
    }

    public CheckpointId getMaxCheckpoint() {
        return maxCheckpoint;
    }

    /** Returns the highest epoch of any segment or outbox. An aborted attempt can put it above the checkpoint's. */
    public long getMaxEpoch() {
        return Math.max(maxEpoch, maxCopiedOutboxEpoch);
    }

    public long getMaxCopiedOutboxEpoch() {
        return maxCopiedOutboxEpoch;
    }

    public long getWeightBytes() {
        return weightBytes;
    }

    /** Returns whether the recovery could not read all of the file, so that it may have unknown records. */
    public boolean hasUnreadableBytes() {
        return hasUnreadableBytes;
    }

    void markUnreadable() {
        hasUnreadableBytes = true;
    }
}
