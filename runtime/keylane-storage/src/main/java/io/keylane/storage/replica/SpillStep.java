package io.keylane.storage.replica;

import io.keylane.protocol.message.RepairMessage.SegmentBatch;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.storage.log.LogEntry;
import io.keylane.storage.log.LogReader;
import io.keylane.storage.log.SpillFile;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.ShardPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies some deferred segments from the log to one new {@link SpillFile} per shard.
 *
 * <p>Thread ownership: the main loop, except the methods that say otherwise.
 */
final class SpillStep {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpillStep.class);

    record Output(ShardReplica shard, long generation, List<StagedSegment> segments, SpillFile file) {
        /** Returns whether {@code segments} are still the first deferred ones. */
        boolean isCurrent() {
            return shard.generation == generation && segments.get(0).equals(shard.deferred.peekFirst());
        }
    }

    private record Transfer(LogEntry entry, SpillFile file) {}

    private final StorageContext context;
    private final int jobId;
    private final long fileNumber;
    private final Map<ShardReplica, Output> outputs = new LinkedHashMap<>();
    private final List<Transfer> transfers = new ArrayList<>();
    private @Nullable LogEntry lastEntry;
    private long readBytes;

    SpillStep(StorageContext context, int jobId, long fileNumber) {
        this.context = context;
        this.jobId = jobId;
        this.fileNumber = fileNumber;
    }

    /** Segments are added in log order. */
    void addSegment(StagedSegment segment) {
        List<LogEntry> entries = new ArrayList<>(segment.earlierParts());
        entries.add(segment.logEntry());
        Output output = outputs.computeIfAbsent(
                segment.shard(),
                shard -> new Output(
                        shard,
                        shard.generation,
                        new ArrayList<>(),
                        new SpillFile(
                                jobId,
                                shard.getIndex(),
                                fileNumber,
                                entries.get(0).getSequenceNumber())));
        output.segments.add(segment);
        for (LogEntry entry : entries) {
            transfers.add(new Transfer(entry, output.file));
            readBytes += entry.equals(lastEntry) ? 0 : entry.getLength();
            lastEntry = entry;
        }
    }

    long getReadBytes() {
        return readBytes;
    }

    Collection<Output> getOutputs() {
        return outputs.values();
    }

    /** Runs on the spill loop. */
    boolean tryWriteFiles() {
        LogReader reader = new LogReader(context);
        try {
            for (Transfer transfer : transfers) {
                SegmentBatch batch = reader.readBatch(transfer.entry);
                Segment segment = reader.readSegment(transfer.entry, transfer.file.getShard());
                if (batch == null || segment == null) {
                    return false;
                }
                transfer.file.appendBatch(context.getDisk(), batch.withSegments(List.of(segment)));
            }
            for (Output output : outputs.values()) {
                output.file.flushBuffer(context.getDisk());
            }
            return true;
        } catch (IOException exception) {
            LOGGER.warn("Cannot write the spill files of job {}: {}", jobId, exception.toString());
            return false;
        }
    }

    /** Runs on the spill loop. Returns the segments that a step has written to {@code file}, or none if it is unreadable. */
    static List<StagedSegment> readSegments(StorageContext context, ShardReplica shard, SpillFile file) {
        List<StagedSegment> segments = new ArrayList<>();
        List<LogEntry> earlierParts = new ArrayList<>();
        try {
            file.readBatches(context.getDisk(), (entry, batch) -> {
                if (entry.hasMoreParts()) {
                    earlierParts.add(entry);
                    return;
                }
                ShardPosition position = new ShardPosition(batch.checkpoint(), batch.watermark());
                int entryBytes = batch.segments().get(0).entries().length;
                segments.add(new StagedSegment(
                        shard, batch.parent(), position, List.copyOf(earlierParts), entry, entryBytes, null));
                earlierParts.clear();
            });
            return segments;
        } catch (IOException exception) {
            context.getMetrics().corruptions.increment();
            LOGGER.warn("Cannot read file={}: {}", file.getName(), exception.toString());
            return List.of();
        }
    }
}
