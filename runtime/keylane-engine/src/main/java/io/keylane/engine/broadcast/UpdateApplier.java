package io.keylane.engine.broadcast;

import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.broadcast.BroadcastUpdate;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.engine.broadcast.KeyVersions.Marker;
import io.keylane.engine.keyed.RedactedException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the records of a broadcast source to its table, and tracks the partitions. Thread ownership: the follower's loop. */
final class UpdateApplier<T> implements SourceOutput<T> {
    private static final Logger LOG = LoggerFactory.getLogger(UpdateApplier.class);

    private static final class Partition {
        final String identity;
        long offset;
        int generation;
        long watermark = Long.MIN_VALUE;
        boolean hasGap;

        Partition(String identity) {
            this.identity = identity;
        }
    }

    private final BroadcastSource<T, ?, ?> source;
    private final BroadcastTable table;
    private final LongSupplier wallClockMillis;
    private final long delayMillis;
    private final Counter invalidUpdates;
    private final Counter lateUpdates;
    private final Map<Integer, Partition> partitions = new TreeMap<>();

    UpdateApplier(
            BroadcastSource<T, ?, ?> source,
            BroadcastTable table,
            LongSupplier wallClockMillis,
            MeterRegistry registry) {
        this.source = source;
        this.table = table;
        this.wallClockMillis = wallClockMillis;
        delayMillis = source.getActivationDelayMillis();
        invalidUpdates = registry.counter("keylane.broadcast.invalid.updates", "state", table.getName());
        lateUpdates = registry.counter("keylane.broadcast.late.updates", "state", table.getName());
    }

    /** Adds the partitions that are new, and returns the position of each. */
    List<PartitionOffset> addPartitions(List<PartitionOffset> discovered) {
        for (PartitionOffset start : discovered) {
            if (partitions.putIfAbsent(start.partition(), new Partition(start.identity())) == null) {
                advanceOffset(start.partition(), start.offset());
            }
        }
        return partitions.entrySet().stream()
                .map(entry -> new PartitionOffset(
                        entry.getKey(),
                        entry.getValue().identity,
                        entry.getValue().offset,
                        entry.getValue().generation))
                .toList();
    }

    /** Lets the next reader detect a truncation of the records that {@code reader} has emitted. */
    void storeGenerations(SourceReader<T> reader) {
        partitions.forEach((index, partition) -> partition.generation = reader.getGeneration(index));
    }

    Map<Integer, LongSupplier> requestEndOffsets(SourceReader<T> reader) {
        Map<Integer, LongSupplier> endOffsets = new TreeMap<>();
        partitions.keySet().forEach(index -> endOffsets.put(index, reader.requestEndOffset(index)));
        return endOffsets;
    }

    boolean hasReached(Map<Integer, LongSupplier> endOffsets) {
        return endOffsets.entrySet().stream()
                .allMatch(entry ->
                        getPartition(entry.getKey()).offset >= entry.getValue().getAsLong());
    }

    /** Returns the lowest watermark that the reader has declared. That of an ended partition is {@link Long#MAX_VALUE}. */
    long getWatermark() {
        return partitions.values().stream()
                .mapToLong(partition -> partition.watermark)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    @Override
    public void emitRecord(int partition, long offset, T record) {
        advanceOffset(partition, offset);
        BroadcastUpdate<?, ?> update = source.decodeUpdate(record);
        Object key = update.key();
        long activationMillis = update.timeMillis() + delayMillis;
        RuntimeException failure = update.failure();
        if (failure != null) {
            invalidUpdates.increment();
            LOG.error(
                    "Broadcast state '{}' ignores the invalid record at partition={}, offset={}: {}",
                    table.getName(),
                    partition,
                    offset,
                    RedactedException.describeException(failure));
            if (key != null && mayHaveLostValue(key, partition, update.timeMillis())) {
                table.addVersion(key, Marker.UNKNOWN, activationMillis, partition, true);
            }
        } else if (table.addVersion(
                Objects.requireNonNull(key),
                Objects.requireNonNullElse(update.value(), Marker.ABSENT),
                activationMillis,
                partition,
                delayMillis > 0)) {
            lateUpdates.increment();
            LOG.error(
                    "Broadcast state '{}' was already read at or after the activation time {} of partition={}, offset={}, so a replay may"
                            + " differ. The clocks of the source and of this worker may differ by at most {} ms",
                    table.getName(),
                    activationMillis,
                    partition,
                    offset,
                    BroadcastFollower.computeMaxSkewMillis(delayMillis));
        }
        getPartition(partition).offset = offset + 1;
    }

    /** Compaction keeps the last record of a key, also if that is invalid. */
    private boolean mayHaveLostValue(Object key, int partition, long timeMillis) {
        return getPartition(partition).hasGap
                && !table.containsKey(key)
                && timeMillis <= table.computeCompactionLimit(wallClockMillis.getAsLong()) + delayMillis;
    }

    @Override
    public void advanceOffset(int partition, long nextOffset) {
        Partition state = getPartition(partition);
        if (nextOffset > state.offset && table.isCompacted()) {
            // A removed record cannot be distinguished from a transaction marker. The second delay covers the skew of
            // the clocks.
            state.hasGap = true;
            table.raiseHistoryStart(table.computeCompactionLimit(wallClockMillis.getAsLong()) + 2 * delayMillis);
        }
        state.offset = Math.max(state.offset, nextOffset);
    }

    @Override
    public void advanceWatermark(int partition, long watermarkMillis) {
        Partition state = getPartition(partition);
        state.watermark = Math.max(state.watermark, watermarkMillis);
    }

    @Override
    public void endPartition(int partition) {
        advanceWatermark(partition, Long.MAX_VALUE);
    }

    private Partition getPartition(int partition) {
        return Objects.requireNonNull(partitions.get(partition), "The source emitted an unassigned partition");
    }
}
