package io.keylane.storage.log;

import io.keylane.storage.log.LogWriter.PendingRecord;
import io.keylane.storage.runtime.StorageContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log of one job, with group commit: the records that arrive during one fsync share the next.
 *
 * <p>Records become durable in order. A group that fails is retried until it succeeds. Recovered files are never
 * appended to. Each attempt starts a file, so that the files of an aborted one can be deleted.
 *
 * <p>Thread ownership: the main loop. Only {@link #addRecoveredFile} runs earlier, during recovery.
 */
public final class SegmentLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentLog.class);
    private static final long MAX_GROUP_BYTES = 8 << 20;

    /** A write counts as stalled after this many times {@code lagNanos}. */
    private static final int STALL_LAG_FACTOR = 4;

    /** The limit keeps a condition that only the write itself can make true from blocking it for good. */
    private static final int MAX_SKIPPED_RETRY_COUNT = 15;

    private record Waiter(long sequenceNumber, Runnable action) {}

    private final StorageContext context;
    private final int jobId;
    private final Supplier<LogRecord.JobState> stateSupplier;
    private final LogWriter writer;
    private final List<LogFile> files = new ArrayList<>();
    private final ArrayDeque<PendingRecord> pendingRecords = new ArrayDeque<>();
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private long lastSequenceNumber;
    private long durableSequenceNumber;
    private long pendingBytes;
    private long diskBytes;
    private boolean isLastFileWritable;
    private boolean isWriting;
    private long groupStartNanos;
    private String failure = "";
    private BooleanSupplier retryCondition = () -> true;
    private int skippedRetryCount;

    /** {@code stateSupplier} provides the first record of each file. */
    public SegmentLog(StorageContext context, int jobId, Supplier<LogRecord.JobState> stateSupplier) {
        this.context = context;
        this.jobId = jobId;
        this.stateSupplier = stateSupplier;
        this.writer = new LogWriter(context);
    }

    /** While {@code condition} is false, most retries of a failed write are skipped, unless it starts a file. */
    public void setRetryCondition(BooleanSupplier condition) {
        retryCondition = condition;
    }

    void addRecoveredFile(LogFile file) {
        files.add(file);
    }

    /** Indexes a record of the last recovered file. */
    LogEntry addRecoveredRecord(LogRecord record, long offset, int length) {
        durableSequenceNumber = ++lastSequenceNumber;
        LogEntry entry = getLastFile().addEntry(lastSequenceNumber, record);
        entry.setLocation(offset, length);
        diskBytes += length;
        return entry;
    }

    public LogEntry appendRecord(LogRecord record) {
        if (!isLastFileWritable || isLastFileFull() || startsAttempt(record)) {
            files.add(new LogFile(jobId, files.isEmpty() ? 1 : getLastFile().getNumber() + 1));
            isLastFileWritable = true;
            enqueueRecord(stateSupplier.get());
        }
        LogEntry entry = enqueueRecord(record);
        if (!isWriting) {
            isWriting = true;
            groupStartNanos = context.getNanos();
            // The rest of the current action, and the messages that are already queued, can join the group.
            context.runOnMainLoop(this::writeNextGroup);
        }
        return entry;
    }

    /** Runs {@code action} when all records so far are durable, which may be at once. */
    public void runWhenDurable(Runnable action) {
        if (durableSequenceNumber == lastSequenceNumber) {
            action.run();
        } else {
            waiters.add(new Waiter(lastSequenceNumber, action));
        }
    }

    public boolean isDurable(LogEntry entry) {
        return entry.getSequenceNumber() <= durableSequenceNumber;
    }

    public long getLastSequenceNumber() {
        return lastSequenceNumber;
    }

    public long getDurableSequenceNumber() {
        return durableSequenceNumber;
    }

    /** Returns the files from oldest to newest. */
    public List<LogFile> getFiles() {
        return files;
    }

    /** Returns the weight of the records that are not durable. */
    public long getPendingBytes() {
        return pendingBytes;
    }

    public long getDiskBytes() {
        return diskBytes;
    }

    /** Returns why the last write failed, or an empty string. */
    public String getFailure() {
        return failure;
    }

    /** Returns whether a write or fsync takes so long that the job's segments are not becoming durable here. */
    public boolean isStalled() {
        return isWriting
                && context.getNanos() - groupStartNanos
                        >= STALL_LAG_FACTOR * context.getSettings().repair().lagNanos();
    }

    /** Returns the files that are followed by a durable record, and so by a later copy of the job's state. */
    public List<LogFile> listDeletableFiles() {
        int count = files.size() - 1;
        while (count > 0 && !hasDurableRecord(files.get(count))) {
            count--;
        }
        return List.copyOf(files.subList(0, Math.max(0, count)));
    }

    public boolean hasDurableRecord(LogFile file) {
        return !file.getEntries().isEmpty() && isDurable(file.getEntries().get(0));
    }

    /** Makes the next record start a file, and returns the number of the last one before it. */
    public long closeLastFile() {
        isLastFileWritable = false;
        return files.isEmpty() ? 0 : getLastFile().getNumber();
    }

    /** Requires a log that is durable and gets no further record. */
    public void deleteOldestFile() {
        deleteFile(files.get(0));
    }

    /** Requires that a later file has a durable record. Deletions become durable in the order of the calls. */
    public void deleteFile(LogFile file) {
        files.remove(file);
        diskBytes -= file.getEntries().stream().mapToLong(LogEntry::getLength).sum();
        // This loop first finishes the reads that it was given. On the log loop, deletions would delay group commits.
        context.runTask(context.getLogReadLoop(), () -> {
            try {
                context.getDisk().deleteFile(file.getName());
                context.getDisk().syncDirectory();
            } catch (IOException exception) {
                throw new UncheckedIOException("Cannot delete log file " + file.getName(), exception);
            }
        });
    }

    /** A group commit ends with its file, so a file takes records at least until its first fsync. */
    private boolean isLastFileFull() {
        LogFile file = getLastFile();
        return file.getWeightBytes() >= context.getSettings().log().fileBytes()
                && isDurable(file.getEntries().get(0));
    }

    private boolean startsAttempt(LogRecord record) {
        return record instanceof LogRecord.Segments segments
                && getLastFile().getMinCheckpoint() != null
                && segments.batch().checkpoint().attempt()
                        > getLastFile().getMaxCheckpoint().attempt();
    }

    /** Returns whether the next record to write is the job's state at the start of a file. */
    private boolean isAtFileStart() {
        LogEntry next = pendingRecords.element().entry();
        return files.stream()
                .anyMatch(file ->
                        !file.getEntries().isEmpty() && file.getEntries().get(0).equals(next));
    }

    private LogFile getLastFile() {
        return files.get(files.size() - 1);
    }

    private LogEntry enqueueRecord(LogRecord record) {
        LogEntry entry = getLastFile().addEntry(++lastSequenceNumber, record);
        PendingRecord pending = new PendingRecord(entry, record, record.getWeightBytes());
        pendingRecords.add(pending);
        pendingBytes += pending.weightBytes();
        return entry;
    }

    private void writeNextGroup() {
        if (!failure.isEmpty()
                && skippedRetryCount < MAX_SKIPPED_RETRY_COUNT
                && !isAtFileStart()
                && !retryCondition.getAsBoolean()) {
            skippedRetryCount++;
            context.schedule(context.getSettings().diskRetryNanos(), this::writeNextGroup);
            return;
        }
        skippedRetryCount = 0;
        String fileName = pendingRecords.element().entry().getFileName();
        List<PendingRecord> group = new ArrayList<>();
        long groupBytes = 0;
        // The first record alone may fit on a full disk, and makes the earlier files deletable.
        boolean isStateOnly = !failure.isEmpty() && pendingRecords.size() > 1 && isAtFileStart();
        for (PendingRecord pending : pendingRecords) {
            if (groupBytes >= MAX_GROUP_BYTES || !pending.entry().getFileName().equals(fileName)) {
                break;
            }
            group.add(pending);
            groupBytes += pending.weightBytes();
            if (isStateOnly) {
                break;
            }
        }
        context.runTask(context.getLogLoop(), () -> {
            try {
                writer.writeRecords(group);
                context.runOnMainLoop(() -> completeGroup(group.size(), isStateOnly));
            } catch (IOException exception) {
                context.runOnMainLoop(() -> handleWriteFailure(fileName, exception));
            }
        });
    }

    private void handleWriteFailure(String fileName, IOException exception) {
        if (failure.isEmpty()) {
            LOGGER.error("Cannot write log file {}; job {} gets no acknowledgments", fileName, jobId, exception);
        }
        failure = "Cannot write log file %s: %s".formatted(fileName, exception.getMessage());
        context.schedule(context.getSettings().diskRetryNanos(), this::writeNextGroup);
    }

    private void completeGroup(int recordCount, boolean isStateOnly) {
        if (!failure.isEmpty() && !isStateOnly) {
            LOGGER.info("The log of job {} is writable again", jobId);
            failure = "";
        }
        for (int index = 0; index < recordCount; index++) {
            PendingRecord pending = pendingRecords.remove();
            pendingBytes -= pending.weightBytes();
            diskBytes += pending.entry().getLength();
            durableSequenceNumber = pending.entry().getSequenceNumber();
        }
        isWriting = !pendingRecords.isEmpty();
        if (isWriting) {
            groupStartNanos = context.getNanos();
            writeNextGroup();
        }
        while (!waiters.isEmpty() && waiters.element().sequenceNumber <= durableSequenceNumber) {
            waiters.remove().action.run();
        }
    }
}
