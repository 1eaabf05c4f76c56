package io.keylane.api.connector;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a bounded history, and then a live source from stated offsets. The partitions of the history come first, and the live ones
 * follow a {@link PartitionBoundary}. So a completed checkpoint covers all history before any live record is read.
 */
public final class HybridSource<T> implements Source<T> {
    /** Tells a reader, which must not block to discover the history, where the live partitions start. */
    private static final Pattern LIVE_IDENTITY = Pattern.compile("(?s)(.*) after (\\d+) partitions of history");

    private final Source<T> history;
    private final Source<T> live;
    private final List<Long> liveStartOffsets;

    /** Equals {@code live} if {@link #create} has nested the later tiers in it. {@code liveStartOffsets} then covers only its history. */
    private final @Nullable HybridSource<T> laterTiers;

    private ReaderAlignment alignment = ReaderAlignment.UNORDERED;
    private volatile @Nullable List<PartitionOffset> historyPartitions;
    private volatile @Nullable KeyMovement liveMovement;

    private HybridSource(
            Source<T> history, Source<T> live, List<Long> liveStartOffsets, @Nullable HybridSource<T> laterTiers) {
        if (liveStartOffsets.isEmpty() || liveStartOffsets.stream().anyMatch(offset -> offset < 0)) {
            throw new IllegalArgumentException(
                    "liveStartOffsets=%s must have one offset of at least 0 per partition".formatted(liveStartOffsets));
        }
        this.history = history;
        this.live = live;
        this.liveStartOffsets = List.copyOf(liveStartOffsets);
        this.laterTiers = laterTiers;
    }

    /** {@code liveStartOffsets} has, for each partition of {@code live}, the offset of its first record that {@code history} lacks. */
    public static <T> HybridSource<T> create(Source<T> history, Source<T> live, List<Long> liveStartOffsets) {
        if (history instanceof HybridSource<T> earlier) {
            // A history must have no live identities, by which a reader selects the live partitions.
            HybridSource<T> laterTiers = create(earlier.live, live, liveStartOffsets);
            return new HybridSource<>(earlier.history, laterTiers, earlier.liveStartOffsets, laterTiers);
        }
        return new HybridSource<>(history, live, liveStartOffsets, null);
    }

    /** Returns a history for a job that has read its {@code partitionCount} files, so that workers no longer need them. */
    public static <T> Source<T> createFinishedHistory(int partitionCount) {
        return new FinishedHistory<>(partitionCount);
    }

    /** Its empty identities match those of any ended partitions. */
    private record FinishedHistory<T>(int partitionCount) implements Source<T> {
        @Override
        public List<PartitionOffset> discoverPartitions() {
            return IntStream.range(0, partitionCount)
                    .mapToObj(partition -> new PartitionOffset(partition, "", PartitionOffset.UNKNOWN_OFFSET))
                    .toList();
        }

        @Override
        public SourceReader<T> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            throw new ConnectorException("The job has not finished a history with partitionCount=" + partitionCount);
        }
    }

    @Override
    public List<PartitionOffset> discoverPartitions() {
        List<PartitionOffset> partitions = new ArrayList<>(getHistoryPartitions());
        int historyCount = partitions.size();
        List<PartitionOffset> livePartitions = live.listPartitions();
        int coveredCount = laterTiers == null
                ? livePartitions.size()
                : laterTiers.getHistoryPartitions().size();
        if (coveredCount < liveStartOffsets.size()) {
            throw new ConnectorException("liveStartOffsets has %d offsets, but the live source has %d partitions"
                    .formatted(liveStartOffsets.size(), coveredCount));
        }
        boolean omitsHistory = historyCount < discoverHistory().size();
        for (PartitionOffset found : livePartitions) {
            // A new job must not guess where its history ends in a partition.
            long offset = found.partition() < liveStartOffsets.size()
                    ? liveStartOffsets.get(found.partition())
                    : found.partition() < coveredCount ? PartitionOffset.UNKNOWN_OFFSET : found.offset();
            partitions.add(renumberPartition(
                    found,
                    historyCount,
                    offset,
                    omitsHistory
                            || (found.offset() == PartitionOffset.UNDECLARED_END_OFFSET
                                    && found.getEndOffset() != OffsetRange.UNDECLARED_END)));
        }
        return partitions;
    }

    /** If {@code followsOmission}, an earlier tier has a partition without an end offset. Only a job that has this one's position continues. */
    private PartitionOffset renumberPartition(
            PartitionOffset found, int historyCount, long offset, boolean followsOmission) {
        return new PartitionOffset(
                historyCount + found.partition(),
                isFinishedHistory(historyCount + found.partition())
                        ? ""
                        : String.format(
                                Locale.ROOT, "%s after %d partitions of history", found.identity(), historyCount),
                followsOmission || found.getEndOffset() == OffsetRange.UNDECLARED_END
                        ? PartitionOffset.UNDECLARED_END_OFFSET
                        : offset,
                0,
                new OffsetRange(
                        followsOmission ? PartitionOffset.UNKNOWN_OFFSET : offset,
                        found.range() == null ? 0 : found.range().endOffset()));
    }

    private boolean isFinishedHistory(int partition) {
        int historyCount = getHistoryPartitions().size();
        return partition < historyCount
                ? history instanceof FinishedHistory
                : laterTiers != null && laterTiers.isFinishedHistory(partition - historyCount);
    }

    @Override
    public boolean isSequential() {
        return live.isSequential();
    }

    @Override
    public List<PartitionBoundary> discoverBoundaries(String identity, int partitionCount) {
        int historyCount = getHistoryPartitions().size();
        List<PartitionBoundary> boundaries = new ArrayList<>();
        if (historyCount > 0) {
            boundaries.addAll(
                    history.discoverBoundaries(getHistoryPartitions().get(0).identity(), historyCount));
        }
        List<Long> historyEnds = Collections.nCopies(historyCount, PartitionBoundary.END_OF_PARTITION);
        List<PartitionBoundary> liveBoundaries =
                live.discoverBoundaries(live.listPartitions().get(0).identity(), partitionCount - historyCount).stream()
                        .filter(this::followsHistory)
                        .toList();
        // A count of 1 stands for unknown former counts, and makes one task merge the live partitions.
        int firstLiveCount = getLiveMovement() == KeyMovement.POSSIBLY_MOVED
                ? 1
                : liveBoundaries.stream()
                        .mapToInt(PartitionBoundary::getFormerPartitionCount)
                        .reduce(liveStartOffsets.size(), Math::min);
        boundaries.add(new PartitionBoundary(historyEnds, historyCount + firstLiveCount));
        for (PartitionBoundary boundary : liveBoundaries) {
            boundaries.add(new PartitionBoundary(
                    concatOffsets(historyEnds, boundary.offsets()),
                    historyCount + boundary.newPartitionCount(),
                    boundary.staleOffsets().isEmpty()
                            ? List.of()
                            : concatOffsets(historyEnds, boundary.staleOffsets())));
        }
        return boundaries;
    }

    private static List<Long> concatOffsets(List<Long> first, List<Long> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    /** Must follow a lookup of the live source's boundaries. It describes the input at the worker's start. */
    private KeyMovement getLiveMovement() {
        KeyMovement movement = liveMovement;
        if (movement == null) {
            movement = live.discoverKeyMovement();
            liveMovement = movement;
        }
        return movement;
    }

    private boolean followsHistory(PartitionBoundary boundary) {
        return boundary.newPartitionCount() > liveStartOffsets.size()
                || IntStream.range(0, boundary.getFormerPartitionCount())
                        .anyMatch(partition -> boundary.offsets().get(partition) > liveStartOffsets.get(partition)
                                || (!boundary.staleOffsets().isEmpty()
                                        && boundary.staleOffsets().get(partition) > liveStartOffsets.get(partition)));
    }

    /** One task reads the partitions before the first boundary if keys may have moved between them. That boundary describes the live ones. */
    @Override
    public KeyMovement discoverKeyMovement() {
        return history.isSequential() || history.discoverKeyMovement() == KeyMovement.POSSIBLY_MOVED
                ? KeyMovement.POSSIBLY_MOVED
                : KeyMovement.ON_ADDITION;
    }

    @Override
    public void setAlignment(ReaderAlignment newAlignment) {
        alignment = newAlignment;
    }

    @Override
    public SourceReader<T> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
        List<PartitionOffset> liveOffsets = selectLiveOffsets(partitions);
        if (liveOffsets.size() < partitions.size()) {
            history.setAlignment(alignment);
            int count = partitions.size() - liveOffsets.size();
            SourceReader<T> reader = history.openReader(partitions.subList(0, count), wakeUp);
            // Only a preview has both kinds.
            return liveOffsets.isEmpty()
                    ? reader
                    : new HistoryReader<>(reader, partitions.get(count).partition());
        }
        int historyCount = partitions.isEmpty()
                ? 0
                : partitions.get(0).partition() - liveOffsets.get(0).partition();
        live.setAlignment(new RenumberedAlignment(alignment, historyCount));
        return new RenumberedReader<>(live.openReader(liveOffsets, wakeUp), historyCount);
    }

    @Override
    public String describeOutage() {
        String outage = live.describeOutage();
        return outage.isEmpty() ? history.describeOutage() : outage;
    }

    @Override
    public void commitOffsets(String jobName, List<PartitionOffset> offsets) {
        List<PartitionOffset> liveOffsets = selectLiveOffsets(offsets);
        if (!liveOffsets.isEmpty()) {
            live.commitOffsets(jobName, liveOffsets);
        }
    }

    @Override
    public Optional<String> computeFingerprint(PartitionOffset offset) {
        List<PartitionOffset> liveOffsets = selectLiveOffsets(List.of(offset));
        return liveOffsets.isEmpty() ? history.computeFingerprint(offset) : live.computeFingerprint(liveOffsets.get(0));
    }

    @Override
    public long findOffset(int partition, String fingerprint) {
        int historyCount = getHistoryPartitions().size();
        return partition < historyCount
                ? history.findOffset(partition, fingerprint)
                : live.findOffset(partition - historyCount, fingerprint);
    }

    @Override
    public long findRecord(int partition, String fingerprint) {
        int historyCount = getHistoryPartitions().size();
        return partition < historyCount
                ? history.findRecord(partition, fingerprint)
                : live.findRecord(partition - historyCount, fingerprint);
    }

    /** Omits the partitions that were added to a bounded topic, which would renumber the live ones. */
    private List<PartitionOffset> getHistoryPartitions() {
        List<PartitionOffset> partitions = discoverHistory();
        int count = partitions.size();
        while (count > 0 && partitions.get(count - 1).getEndOffset() == OffsetRange.UNDECLARED_END) {
            count--;
        }
        return partitions.subList(0, count);
    }

    private List<PartitionOffset> discoverHistory() {
        List<PartitionOffset> partitions = historyPartitions;
        if (partitions == null) {
            partitions = history.discoverPartitions();
            historyPartitions = partitions;
        }
        return partitions;
    }

    Source<T> getLastTier() {
        return laterTiers == null ? live : laterTiers.getLastTier();
    }

    List<PartitionOffset> selectLastTierOffsets(List<PartitionOffset> offsets) {
        List<PartitionOffset> liveOffsets = selectLiveOffsets(offsets);
        return laterTiers == null ? liveOffsets : laterTiers.selectLastTierOffsets(liveOffsets);
    }

    private static List<PartitionOffset> selectLiveOffsets(List<PartitionOffset> offsets) {
        List<PartitionOffset> liveOffsets = new ArrayList<>();
        for (PartitionOffset start : offsets) {
            Matcher identity = LIVE_IDENTITY.matcher(start.identity());
            if (identity.matches()) {
                liveOffsets.add(new PartitionOffset(
                        start.partition() - Integer.parseInt(identity.group(2)),
                        identity.group(1),
                        start.offset(),
                        start.generation()));
            }
        }
        return liveOffsets;
    }
}
