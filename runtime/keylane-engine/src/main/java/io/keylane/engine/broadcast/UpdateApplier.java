package io.keylane.engine.broadcast;

import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.broadcast.BroadcastUpdate;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.engine.broadcast.KeyVersions.Marker;
import io.keylane.engine.broadcast.KeyVersions.Position;
import io.keylane.engine.keyed.RedactedException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the records of a broadcast source to a new table, from the start of the log, and tracks the partitions. Thread ownership: the follower's loop. */
final class UpdateApplier<T> implements SourceOutput<T> {
    private static final Logger LOG = LoggerFactory.getLogger(UpdateApplier.class);

    private static final class Partition {
        final String identity;
        long offset;
        int generation;
        long watermark = Long.MIN_VALUE;

        /** The replica of the last records, or null before the first. */
        @Nullable
        Long replicaId;

        boolean hasChangedReplica;

        Partition(String identity) {
            this.identity = identity;
        }
    }

    private final BroadcastSource<T, ?, ?> source;
    private final BroadcastTable table;
    private final LongSupplier wallClockMillis;
    private final long delayMillis;
    private final long tombstoneMillis;
    private final long startMillis;
    private final Counter updates;
    private final Counter invalidUpdates;
    private final Counter lateUpdates;
    private final Map<Integer, Partition> partitions = new TreeMap<>();

    /** Null once the table is loaded. */
    private @Nullable HistoryAudit<T> audit;

    private @Nullable String reloadCause;

    /** The records of the partitions below it arrive in their order, so their partitions break no ties. */
    private int orderedPartitionCount;

    /** It blocks. */
    UpdateApplier(
            BroadcastSource<T, ?, ?> source,
            BroadcastTable table,
            int partitionCount,
            LongSupplier wallClockMillis,
            MeterRegistry registry) {
        this.source = source;
        this.table = table;
        this.wallClockMillis = wallClockMillis;
        delayMillis = source.getActivationDelayMillis();
        orderedPartitionCount = source.getRecords().isSequential() ? Integer.MAX_VALUE : 0;
        tombstoneMillis = source.discoverTombstoneMillis();
        startMillis = wallClockMillis.getAsLong();
        audit = new HistoryAudit<>(table, source.createPlacementCheck(partitionCount), delayMillis);
        updates = registry.counter("keylane.broadcast.updates", "state", table.getName());
        invalidUpdates = registry.counter("keylane.broadcast.invalid.updates", "state", table.getName());
        lateUpdates = registry.counter("keylane.broadcast.late.updates", "state", table.getName());
    }

    BroadcastTable getTable() {
        return table;
    }

    /** Returns why the table must not become complete at any later time, or null. */
    @Nullable
    String findReloadCause() {
        return reloadCause;
    }

    void addOrderedPartitions(int partitionCount) {
        orderedPartitionCount = Math.max(orderedPartitionCount, partitionCount);
    }

    int getPartitionCount() {
        return partitions.size();
    }

    boolean isLoaded() {
        return audit == null;
    }

    /** Follows the last record that existed when the load began. */
    void finishLoad() {
        Objects.requireNonNull(audit).restrictTable(wallClockMillis.getAsLong());
        audit = null;
    }

    /** Adds the partitions that are new, and returns the position of each. */
    List<PartitionOffset> addPartitions(List<PartitionOffset> discovered) {
        for (PartitionOffset start : discovered) {
            if (partitions.putIfAbsent(start.partition(), new Partition(start.identity())) == null) {
                if (delayMillis > 0 && start.offset() > 0) {
                    throw new ConnectorException("partition=%d has deleted its records before offset=%d"
                            .formatted(start.partition(), start.offset()));
                }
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
        partitions.keySet().forEach(index -> endOffsets.put(index, reader.requestEndOffsetAfterAppends(index)));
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
        if (audit == null && update.isUntimed()) {
            reloadCause = "the record at partition=%d, offset=%d has no append time".formatted(partition, offset);
        }
        if (reloadCause == null) {
            applyUpdate(partition, offset, record, update);
        }
        getPartition(partition).offset = offset + 1;
    }

    private void applyUpdate(int partition, long offset, T record, BroadcastUpdate<?, ?> update) {
        int variant = update.keyVariant();
        long activationMillis =
                (audit == null ? update.timeMillis() : audit.addRecord(partition, record, update)) + delayMillis;
        RuntimeException failure = update.failure();
        if (failure != null) {
            reportInvalidRecord(partition, offset, RedactedException.describeException(failure));
            return;
        }
        Object key = Objects.requireNonNull(update.key());
        if (update.value() == null && table.hasOtherValue(key, variant)) {
            reportInvalidRecord(
                    partition, offset, "a value has other bytes for this key, and needs a tombstone with those bytes");
        }
        updates.increment();
        var position = new Position(activationMillis, partition < orderedPartitionCount ? 0 : partition);
        Object value = Objects.requireNonNullElse(update.value(), Marker.ABSENT);
        if (table.addVersion(key, variant, value, position, delayMillis > 0)) {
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
    }

    private void reportInvalidRecord(int partition, long offset, String reason) {
        invalidUpdates.increment();
        LOG.error(
                "Broadcast state '{}' ignores the invalid record at partition={}, offset={}: {}",
                table.getName(),
                partition,
                offset,
                reason);
    }

    @Override
    public void reportReplica(int partition, long replicaId) {
        Partition state = getPartition(partition);
        state.hasChangedReplica |= state.replicaId != null && state.replicaId != replicaId;
        state.replicaId = replicaId;
    }

    @Override
    public void reportRemovedRecords(int partition, long maxTimeMillis) {
        if (delayMillis == 0) {
            // Compaction also removes a record for a successor beyond the end, so two loads may differ.
            throw new ConnectorException(
                    "partition=%d of its bounded source has removed records. Read a compacted topic with KafkaBroadcastSource"
                            .formatted(partition));
        }
        long nowMillis = wallClockMillis.getAsLong();
        if (audit == null) {
            reloadCause = "partition=%d has removed unread records, which may include tombstones".formatted(partition);
        } else if (nowMillis - startMillis > tombstoneMillis) {
            reloadCause = "the load has outlasted the log's retention of tombstones, %d ms".formatted(tombstoneMillis);
        } else if (getPartition(partition).hasChangedReplica) {
            reloadCause =
                    "partition=%d has continued on a replica that may have removed the tombstones of loaded values"
                            .formatted(partition);
        } else {
            audit.addRemoval(partition, Math.min(maxTimeMillis, nowMillis + delayMillis));
        }
    }

    @Override
    public void advanceOffset(int partition, long nextOffset) {
        Partition state = getPartition(partition);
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
