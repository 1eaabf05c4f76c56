package io.keylane.store.lsm.compaction;

import io.keylane.store.lsm.core.Committer;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.run.RunStatistics;
import java.time.Duration;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the disk space of merges against flushes, other merges and the node's log. A merge needs space before it frees
 * any, so overwritten entries must be merged while that still fits. Callers hold the {@code StoreLock}.
 *
 * <p>Each delay of a flush ends by itself: a reservation belongs to a merge that runs or can begin, and only flushes add
 * overwritten entries.
 */
final class SpaceReservations {
    /** A shard is not merged for less than this fraction of its bytes, which bounds the write amplification. */
    private static final double MIN_OVERWRITTEN_FRACTION = 1.0 / 16;

    /** A merge becomes due while this many flushes still fit beside it, because they can end together. */
    private static final int MARGIN_FLUSH_COUNT = 2;

    private static final Duration RECENT_MERGE_DURATION = Duration.ofSeconds(5);

    /** A merge of all runs of {@code shard}. */
    private record FullMerge(Shard shard, long inputBytes, long outputBytes, double overwrittenFraction) {
        static FullMerge estimateMerge(Shard shard) {
            List<RunStatistics> runs = CompactionPolicy.getStatistics(shard.view.runs());
            return new FullMerge(
                    shard,
                    CompactionPolicy.sumDataBytes(runs),
                    Math.max(0, CompactionPolicy.estimateOutputBytes(runs, shard.flushedPosition.watermark())),
                    CompactionPolicy.getOverwrittenFraction(runs));
        }
    }

    private final StoreContext context;
    private final Committer committer;
    private final MergeSpace space;

    /** The output that each running merge has yet to write. */
    private final IdentityHashMap<Compactor.Merge, Long> remainingBytesByMerge = new IdentityHashMap<>();

    /** The merge that must begin next. */
    private @Nullable FullMerge dueMerge;

    /** Until this time, the last due merge counts as recent. */
    private long recentMergeEndNanos = Long.MIN_VALUE;

    private long liveBytes;
    private boolean isSpaceLow;
    private long maxFlushBytes;
    private long largestShardBytes;

    /** Becomes true when a commit has freed the runs that merges have replaced. */
    private @Nullable BooleanSupplier releaseCondition;

    private volatile long fileGrowthBytes;
    private volatile boolean needsSnapshotSpace;

    SpaceReservations(StoreContext context, Committer committer, MergeSpace space) {
        this.committer = committer;
        this.context = context;
        this.space = space;
    }

    /** Chooses the most overwritten of the mergeable shards whose merge fits now, and soon would not. Follows a measurement. */
    void chooseDueShard(Predicate<Shard> isMergeable) {
        if (isReleaseComplete()) {
            releaseCondition = null;
        }
        long marginBytes = Math.max(context.runs().getOverwrittenBytes(), MARGIN_FLUSH_COUNT * maxFlushBytes);
        // No output exceeds the store's size, so a disk with ample space needs no visit of the shards.
        boolean isSpaceAmple =
                space.getAvailableBytes() / 2 - marginBytes >= context.runs().getDataBytes();
        List<FullMerge> merges = isSpaceAmple
                ? List.of()
                : context.shards().listShards().stream()
                        .map(FullMerge::estimateMerge)
                        .toList();
        liveBytes = isSpaceAmple
                ? context.runs().getDataBytes()
                : merges.stream().mapToLong(FullMerge::outputBytes).sum();
        largestShardBytes = findLargestOutputBytes(merges);
        List<FullMerge> usefulMerges = merges.stream()
                .filter(merge -> merge.overwrittenFraction >= MIN_OVERWRITTEN_FRACTION && isMergeable.test(merge.shard))
                .toList();
        long minDueBytes = space.getPreferredBytes(liveBytes) - marginBytes;
        isSpaceLow = usefulMerges.stream().anyMatch(merge -> merge.outputBytes > minDueBytes);
        if (isSpaceLow
                && releaseCondition == null
                && committer.hasObsoleteRuns()
                && !hasPreferredSpace(findLargestOutputBytes(usefulMerges))) {
            releaseCondition = committer.startCommit();
        }
        // One merge at a time frees space for the next.
        dueMerge = releaseCondition != null || isReclaiming()
                ? null
                : usefulMerges.stream()
                        .filter(merge -> merge.outputBytes > minDueBytes && hasSpaceBesideMerges(merge.outputBytes))
                        .max(Comparator.comparingDouble(FullMerge::overwrittenFraction))
                        .orElse(null);
        needsSnapshotSpace = lacksSpaceForSnapshots(merges);
        context.file().setGrowthAvoided(isSpaceLow || space.hasExcessFreeExtents());
        fileGrowthBytes = space.estimateFileGrowth(Math.max(findLargestOutputBytes(usefulMerges), sumRemainingBytes()));
    }

    private boolean lacksSpaceForSnapshots(List<FullMerge> merges) {
        if (context.runtime().getNanos() < recentMergeEndNanos) {
            // The next merges replace runs that a snapshot would keep, which takes the space of a second shard.
            return !hasPreferredSpace(2 * largestShardBytes + MARGIN_FLUSH_COUNT * maxFlushBytes);
        }
        long snapshotBytes = context.runs().getDataBytes()
                - merges.stream().mapToLong(FullMerge::inputBytes).sum();
        return !committer.hasObsoleteRuns() && snapshotBytes > largestShardBytes / 4 && isSpaceCritical();
    }

    private static long findLargestOutputBytes(List<FullMerge> merges) {
        return merges.stream().mapToLong(FullMerge::outputBytes).max().orElse(0);
    }

    private boolean isReclaiming() {
        return remainingBytesByMerge.keySet().stream()
                .anyMatch(merge -> merge.purpose() == CompactionPolicy.Purpose.LOW_SPACE);
    }

    boolean isDue(Shard shard) {
        return dueMerge != null && dueMerge.shard == shard;
    }

    private long getDueBytes() {
        return dueMerge == null ? 0 : dueMerge.outputBytes;
    }

    /** Returns whether the merge of some overwritten shard does not fit, or soon would not. */
    boolean isSpaceLow() {
        return isSpaceLow;
    }

    /** Returns the free space of the file system that the next merges need. Needs no lock. */
    long getFileGrowthBytes() {
        return fileGrowthBytes;
    }

    /** Returns whether snapshots hold space that a merge needs, or soon would. Needs no lock. */
    boolean needsSnapshotSpace() {
        return needsSnapshotSpace;
    }

    /** Returns the size of the largest shard's live entries, or 0 while space is ample. */
    long getLargestShardBytes() {
        return largestShardBytes;
    }

    /** Returns whether a merge of {@code shard} fits beside the reservations. */
    boolean hasSpaceFor(Shard shard, long outputBytes) {
        return hasSpaceBesideMerges(outputBytes + (isDue(shard) ? 0 : getDueBytes()));
    }

    /** Returns whether the next flushes could leave no space for the merge of the largest shard. */
    private boolean isSpaceCritical() {
        return largestShardBytes > 0 && !hasPreferredSpace(largestShardBytes + MARGIN_FLUSH_COUNT * maxFlushBytes);
    }

    private boolean hasPreferredSpace(long outputBytes) {
        return outputBytes + sumRemainingBytes() <= space.getPreferredBytes(liveBytes);
    }

    private boolean hasSpaceBesideMerges(long outputBytes) {
        return Math.max(0, outputBytes) + sumRemainingBytes() <= space.getAvailableBytes();
    }

    private long sumRemainingBytes() {
        long byteCount = 0;
        for (long remainingBytes : remainingBytesByMerge.values()) {
            byteCount += remainingBytes;
        }
        return byteCount;
    }

    /** Returns whether flushes of {@code byteCount} would take reserved space, or precede the choice of the next due shard. */
    boolean delaysFlush(long byteCount) {
        return releaseCondition != null
                || ((dueMerge != null || !remainingBytesByMerge.isEmpty())
                        && !hasPreferredSpace(byteCount + getDueBytes()));
    }

    boolean mayDelayFlushes() {
        return isSpaceLow || delaysFlush(maxFlushBytes);
    }

    void recordFlush(long byteCount) {
        maxFlushBytes = Math.max(maxFlushBytes, byteCount);
        space.recordWrite(byteCount);
    }

    void reserveSpace(Compactor.Merge merge, long outputBytes) {
        remainingBytesByMerge.put(merge, Math.max(0, outputBytes));
        if (merge.purpose() == CompactionPolicy.Purpose.LOW_SPACE) {
            dueMerge = null;
            recentMergeEndNanos = context.runtime().getNanos() + RECENT_MERGE_DURATION.toNanos();
        }
    }

    void recordStep(Compactor.Merge merge, long byteCount) {
        remainingBytesByMerge.computeIfPresent(
                merge, (unused, remainingBytes) -> Math.max(0, remainingBytes - byteCount));
        space.recordWrite(byteCount);
    }

    /** While space is critical, flushes wait until a commit has freed the inputs of this one. */
    void releaseSpace(Compactor.Merge merge) {
        remainingBytesByMerge.remove(merge);
        if (isSpaceCritical()) {
            releaseCondition = committer.startCommit();
        }
    }

    /** Returns whether the space must be measured again, because a commit has freed runs. */
    boolean isReleaseComplete() {
        return releaseCondition != null && releaseCondition.getAsBoolean();
    }
}
