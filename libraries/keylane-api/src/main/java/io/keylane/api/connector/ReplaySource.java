package io.keylane.api.connector;

import io.keylane.api.rolling.RollingState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of a live source again, from stated offsets up to those at which a rolling state was added. Jobs use {@code
 * Backfill}. It shares the live source's instance, whose readers the engine opens first.
 */
public final class ReplaySource<T> implements Source<T> {
    /** The position of one partition of the live source when the state was added. */
    public record EndOffset(String identity, long offset, boolean hasEnded) {}

    /**
     * @param sourceNames this source and the history, if there is one
     * @param maxRate the records per second that each task reads from each of them
     */
    public record Options(
            RollingState<?> state,
            String liveSourceName,
            List<String> sourceNames,
            List<Long> startOffsets,
            int maxRate) {}

    /** Like {@link ReaderAlignment#UNORDERED}. A replay has no boundaries, so its reader passes the history of a nested source. */
    private record ReplayAlignment() implements ReaderAlignment {
        @Override
        public List<Integer> getPartitionCounts() {
            return UNORDERED.getPartitionCounts();
        }

        @Override
        public boolean readsPastHistory() {
            return true;
        }

        @Override
        public void reportAddedPartitions() {}

        @Override
        public void finishAlignment() {}
    }

    private final Source<T> live;
    private final @Nullable HybridSource<T> hybrid;
    private final Options options;
    private List<EndOffset> endOffsets = List.of();

    public ReplaySource(Source<T> liveSource, Options options) {
        hybrid = liveSource instanceof HybridSource<T> source ? source : null;
        live = hybrid == null ? liveSource : hybrid.getLastTier();
        this.options = options;
    }

    public Options getOptions() {
        return options;
    }

    /** Precedes {@link #openReader}. The list is indexed by partition. */
    public void setEndOffsets(List<EndOffset> newEndOffsets) {
        endOffsets = newEndOffsets;
    }

    @Override
    public List<PartitionOffset> discoverPartitions() {
        List<PartitionOffset> partitions = live.listPartitions();
        List<Long> offsets = options.startOffsets();
        if (partitions.size() < offsets.size()) {
            throw createError("has %d startOffsets, but the source has %d partitions"
                    .formatted(offsets.size(), partitions.size()));
        }
        return partitions.stream()
                .filter(found -> found.partition() < offsets.size())
                .map(found -> new PartitionOffset(found.partition(), found.identity(), offsets.get(found.partition())))
                .toList();
    }

    @Override
    public boolean isSequential() {
        return live.isSequential();
    }

    @Override
    public SourceReader<T> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
        Map<Integer, Long> offsetsByPartition = new HashMap<>();
        for (PartitionOffset end : listLiveEnds()) {
            offsetsByPartition.put(end.partition(), end.offset());
            if (end.partition() >= options.startOffsets().size() && end.offset() > 0) {
                throw createError("has no start offset for partition=%d".formatted(end.partition()));
            }
            partitions.stream()
                    .filter(start -> start.partition() == end.partition())
                    .forEach(start -> checkRange(start, end));
        }
        live.setAlignment(new ReplayAlignment());
        List<PartitionOffset> starts = partitions.stream()
                .map(start -> start.limitEndOffset(offsetsByPartition.getOrDefault(start.partition(), 0L)))
                .toList();
        return new BoundedReader<>(live.openReader(starts, wakeUp), starts, wakeUp);
    }

    @Override
    public Optional<String> computeFingerprint(PartitionOffset offset) {
        return live.computeFingerprint(offset);
    }

    @Override
    public long findOffset(int partition, String fingerprint) {
        return live.findOffset(partition, fingerprint);
    }

    @Override
    public long findRecord(int partition, String fingerprint) {
        return live.findRecord(partition, fingerprint);
    }

    /** Returns how many of the live source's partitions precede those that are replayed. It follows {@link #setEndOffsets}. */
    public int countHistoryPartitions() {
        return hybrid == null
                ? 0
                : endOffsets.size() - hybrid.selectLastTierOffsets(listEnds()).size();
    }

    private void checkRange(PartitionOffset start, PartitionOffset end) {
        if (!start.identity().equals(end.identity())) {
            throw createError("began on identity='%s', but partition=%d now has identity='%s'"
                    .formatted(end.identity(), end.partition(), start.identity()));
        } else if (start.offset() > end.offset()) {
            throw createError(
                    "starts partition=%d at offset=%d, but the job is only at offset=%d and would count the records in between twice"
                            .formatted(end.partition(), start.offset(), end.offset()));
        }
    }

    private List<PartitionOffset> listEnds() {
        List<PartitionOffset> ends = new ArrayList<>();
        endOffsets.forEach(end -> ends.add(new PartitionOffset(ends.size(), end.identity(), end.offset())));
        return ends;
    }

    private List<PartitionOffset> listLiveEnds() {
        List<PartitionOffset> ends = listEnds();
        if (hybrid == null) {
            return ends;
        }
        List<PartitionOffset> liveEnds = hybrid.selectLastTierOffsets(ends);
        if (!endOffsets.subList(0, ends.size() - liveEnds.size()).stream().allMatch(EndOffset::hasEnded)) {
            throw createError("cannot start before that HybridSource has finished its own history");
        }
        return liveEnds;
    }

    private ConnectorException createError(String cause) {
        return new ConnectorException("The backfill of state='%s' from source='%s' %s"
                .formatted(options.state().getName(), options.liveSourceName(), cause));
    }
}
