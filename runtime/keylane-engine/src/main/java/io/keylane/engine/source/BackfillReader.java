package io.keylane.engine.source;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.ForwardingReader;
import io.keylane.api.connector.ReplaySource;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Limits the rate of one source of a backfill, so that live records keep their latency, and suspends it at invalid input. Thread ownership: the task's loop. */
final class BackfillReader extends ForwardingReader<Object> {
    /** Unused time accumulates up to this limit. */
    private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final SourceReader<Object> reader;
    private final SourceInput input;
    private final BackfillSuspension suspension;
    private final EventLoop loop;
    private final Runnable wakeUp;
    private final long nanosPerRecord;

    /** The time up to which the records so far have used the rate. */
    private long usedNanos;

    private boolean isWakeUpScheduled;
    private boolean isSuspended;

    /** {@code readingTaskCount} is the number of merged tasks that have a partition, each of which may read at the rate. */
    BackfillReader(
            SourceReader<Object> reader,
            SourceInput input,
            double readingTaskCount,
            BackfillSuspension suspension,
            EventLoop loop,
            Runnable wakeUp) {
        super(reader);
        this.reader = reader;
        this.input = input;
        this.suspension = suspension;
        this.loop = loop;
        this.wakeUp = wakeUp;
        nanosPerRecord = Math.max(1, (long) (TimeUnit.SECONDS.toNanos(1) / (input.backfillRate * readingTaskCount)));
        usedNanos = loop.getNanos();
    }

    /** Passes its end offsets to a replay. Returns the records per second of {@code read}, or 0 if it belongs to no backfill. */
    static int prepareSource(JobGraph graph, Operation.Read<?> read, StateCatalog catalog) {
        if (read.source() instanceof ReplaySource<?> replay) {
            catalog.listBackfills().stream()
                    .filter(backfill -> backfill.sources().contains(read.name()))
                    .forEach(backfill -> replay.setEndOffsets(backfill.endOffsets()));
        }
        for (GraphNode node : graph.getNodes()) {
            for (ReplaySource.Options options : graph.listBackfills(node)) {
                if (options.sourceNames().contains(read.name())) {
                    return options.maxRate();
                }
            }
        }
        return 0;
    }

    /** Returns {@code skippedRecords}; for a replay, those of its live source get its name and partitions. It follows {@link #prepareSource}. */
    static List<SkippedRecord> listSkippedRecords(Operation.Read<?> read, List<SkippedRecord> skippedRecords) {
        if (!(read.source() instanceof ReplaySource<?> replay)) {
            return skippedRecords;
        }
        int historyCount = replay.countHistoryPartitions();
        return skippedRecords.stream()
                .map(skipped -> skipped.source().equals(replay.getOptions().liveSourceName())
                        ? new SkippedRecord(
                                read.name(),
                                skipped.partition() - historyCount,
                                skipped.offset(),
                                skipped.epochMillis(),
                                skipped.endOffset())
                        : skipped)
                .toList();
    }

    @Override
    public int pollRecords(SourceOutput<Object> output, int maxRecordCount) {
        if (isSuspended) {
            return 0;
        }
        long nowNanos = loop.getNanos();
        usedNanos = nowNanos - Math.min(nowNanos - usedNanos, Math.max(MAX_BURST_NANOS, nanosPerRecord));
        long permitCount = (nowNanos - usedNanos) / nanosPerRecord;
        if (permitCount > 0) {
            int recordCount = pollOrSuspend(output, (int) Math.min(maxRecordCount, permitCount));
            usedNanos += recordCount * nanosPerRecord;
            return recordCount;
        } else if (!isWakeUpScheduled) {
            isWakeUpScheduled = true;
            loop.schedule(Math.max(MAX_BURST_NANOS / 4, nanosPerRecord), () -> {
                isWakeUpScheduled = false;
                wakeUp.run();
            });
        }
        return 0;
    }

    private int pollOrSuspend(SourceOutput<Object> output, int maxRecordCount) {
        try {
            return reader.pollRecords(output, maxRecordCount);
        } catch (RuntimeException exception) {
            isSuspended =
                    suspension.suspendAfterFailure(input.operation.name(), exception, input.hasUnhandledRejection);
            if (!isSuspended) {
                throw exception;
            }
            // The poll may have emitted records before it failed.
            return 1;
        }
    }

    /** Its backlog is no lag of the job. */
    @Override
    public long getEndOffset(int partition) {
        return -1;
    }
}
