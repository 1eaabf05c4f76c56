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

    /** Distinguishes the live partitions of a wrapped {@code HybridSource} in the history from this one's. Each level appends it once. */
    private static final String NESTED_SUFFIX = " within a history";

    private static final Pattern NESTED_IDENTITY =
            Pattern.compile(LIVE_IDENTITY.pattern() + "(" + NESTED_SUFFIX + ")*");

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
        List<PartitionOffset> partitions = new ArrayList<>();
        getHistoryPartitions().forEach(start -> partitions.add(replaceIdentity(start, nestIdentity(start.identity()))));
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

    /** Returns the identity that a partition with {@code identity} has as part of a history. */
    public static String nestIdentity(String identity) {
        return NESTED_IDENTITY.matcher(identity).matches() ? identity + NESTED_SUFFIX : identity;
    }

    private static PartitionOffset unnestPartition(PartitionOffset start) {
        String identity = start.identity();
        return identity.endsWith(NESTED_SUFFIX)
                        && NESTED_IDENTITY.matcher(identity).matches()
                ? replaceIdentity(start, identity.substring(0, identity.length() - NESTED_SUFFIX.length()))
                : start;
    }

    private static PartitionOffset replaceIdentity(PartitionOffset start, String identity) {
        return new PartitionOffset(start.partition(), identity, start.offset(), start.generation(), start.range());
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
        if (!boundaries.isEmpty() && history.isSequential()) {
            // The last tier of a wrapped HybridSource needs one task, which only its own isSequential declares.
            List<Long> offsets = boundaries.remove(boundaries.size() - 1).offsets();
            boundaries.add(new PartitionBoundary(offsets, offsets.size() + 1));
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
        return openReader(partitions, alignment, wakeUp);
    }

    private SourceReader<T> openReader(
            List<PartitionOffset> partitions, ReaderAlignment readerAlignment, Runnable wakeUp) {
        List<PartitionOffset> liveOffsets = selectLiveOffsets(partitions);
        int count = partitions.size() - liveOffsets.size();
        if (count > 0 && !liveOffsets.isEmpty() && readerAlignment.readsPastHistory()) {
            return openSequence(
                    partitions.subList(0, count),
                    partitions.subList(count, partitions.size()),
                    readerAlignment,
                    wakeUp);
        } else if (count > 0) {
            history.setAlignment(readerAlignment);
            SourceReader<T> reader = history.openReader(
                    partitions.subList(0, count).stream()
                            .map(HybridSource::unnestPartition)
                            .toList(),
                    wakeUp);
            // A preview has both kinds.
            return liveOffsets.isEmpty()
                    ? reader
                    : new HistoryReader<>(reader, partitions.get(count).partition());
        }
        int historyCount = partitions.isEmpty()
                ? 0
                : partitions.get(0).partition() - liveOffsets.get(0).partition();
        live.setAlignment(new RenumberedAlignment(readerAlignment, historyCount));
        return new RenumberedReader<>(live.openReader(liveOffsets, wakeUp), historyCount);
    }

    /** The order of the history must not depend on timing, so partitions that are no sequence are read one at a time. */
    private SourceReader<T> openSequence(
            List<PartitionOffset> historyStarts,
            List<PartitionOffset> liveStarts,
            ReaderAlignment readerAlignment,
            Runnable wakeUp) {
        List<List<PartitionOffset>> groups = new ArrayList<>();
        if (history.isSequential()) {
            groups.add(historyStarts);
        } else {
            historyStarts.forEach(start -> groups.add(List.of(start)));
        }
        groups.add(liveStarts);
        readerAlignment.reportOrderedHistory(liveStarts.get(0).partition());
        return new SequenceReader<>(
                groups,
                group -> new BoundedReader<>(openReader(group, readerAlignment, wakeUp), group, wakeUp),
                wakeUp);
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
        return liveOffsets.isEmpty()
                ? history.computeFingerprint(unnestPartition(offset))
                : live.computeFingerprint(liveOffsets.get(0));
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
