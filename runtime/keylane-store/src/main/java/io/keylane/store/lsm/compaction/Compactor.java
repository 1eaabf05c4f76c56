package io.keylane.store.lsm.compaction;

import io.keylane.store.BackgroundTask;
import io.keylane.store.RunExchange.Role;
import io.keylane.store.lsm.compaction.CompactionPolicy.Choice;
import io.keylane.store.lsm.compaction.CompactionPolicy.Purpose;
import io.keylane.store.lsm.core.Committer;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.lsm.core.StoreLock;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunBoundary;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the adjacent runs that each {@link MergeTask} merges next. One thread is kept free of large merges, so that the
 * run counts stay low while a merge of gigabytes proceeds. The {@link StoreLock} guards all fields.
 *
 * <p>Shards grow at the same rate, so many merges become due together. Small merges therefore run one at a time, which
 * leaves the other cores to reads, unless a shard has {@code URGENT_RUN_COUNT} runs. Below that count, a consumer first
 * waits for the producer's merged run.
 *
 * <p>A merge that does not fit on the disk is postponed, because a store that has stopped cannot trim the node's log.
 * While {@link SpaceReservations space is low}, merges are local and not paced, because flushes may wait for them.
 */
public final class Compactor {

    private static final int URGENT_RUN_COUNT = CompactionPolicy.MAX_RUN_COUNT / 2;

    private static final Duration MAX_STEP_LAG = Duration.ofMillis(10);

    private static final Duration FULL_DISK_RETRY_DELAY = Duration.ofSeconds(10);
    private static final long MIN_PURGE_BYTES_PER_SECOND = 128 << 20;

    /**
     * @param hidingRuns the newer runs that a purge has yet to rewrite. The output omits their keys, so those runs then
     *     need no tombstones.
     */
    record Merge(
            Shard shard,
            List<Run> inputs,
            List<Run> hidingRuns,
            Run[] olderRuns,
            boolean isLarge,
            boolean isPurge,
            Purpose purpose) {}

    private final StoreContext context;
    private final StoreLock lock;
    private final Committer committer;
    private final MergeSpace space;
    private final SpaceReservations reservations;
    private final int threadCount;

    /** A deleted shard keeps its state while a merge still refers to it. */
    private final Map<Shard, MergeState> states = new WeakHashMap<>();

    private final Set<Shard> candidates = new LinkedHashSet<>();
    private final Set<Shard> urgentCandidates = new LinkedHashSet<>();
    private final Set<Shard> waitingShards = new LinkedHashSet<>();
    private final Pacer smallMergePacer = new Pacer(MAX_STEP_LAG);
    private final Pacer largeMergePacer = new Pacer(MAX_STEP_LAG);

    /** The {@code RunConsumer} is asked for queries about every 50 ms. */
    private final Pacer copyPacer = new Pacer(Duration.ofMillis(60));

    private final Pacer purgePacer = new Pacer(MAX_STEP_LAG, MIN_PURGE_BYTES_PER_SECOND);
    private int smallMergeCount;
    private int largeMergeCount;
    private boolean hasPostponedMerge;

    public Compactor(StoreContext context, Committer committer) {
        this.context = context;
        this.committer = committer;
        space = new MergeSpace(context, committer);
        reservations = new SpaceReservations(context, committer, space);
        threadCount = context.getSizes().mergeThreadCount();
        lock = context.lock();
    }

    private MergeState getState(Shard shard) {
        return states.computeIfAbsent(shard, unused -> new MergeState());
    }

    /** Returns how many merges for {@link #requestFullMerge} have finished. */
    public long getPurgeCount(Shard shard) {
        try (var unused = lock.acquireWithoutSignal()) {
            return getState(shard).purgeCount;
        }
    }

    /** The caller holds the lock, as for the next three methods. */
    public boolean isMerging(Shard shard, Run run) {
        return getState(shard).compactingRuns.contains(run);
    }

    /** Returns how many of the newest runs are not inputs of a merge. */
    public int countIdleRuns(Shard shard) {
        return (int) Arrays.stream(shard.view.runs())
                .takeWhile(run -> !isMerging(shard, run))
                .count();
    }

    /** See {@link MergeBarrier}. */
    public void setMergeBarrier(Shard shard, long epoch) {
        if (epoch != getState(shard).mergeBarrierEpoch) {
            getState(shard).mergeBarrierEpoch = epoch;
            addCandidate(shard);
        }
    }

    /** After a flush, a consumer waits for the producer's merges again. */
    public void handleFlush(Shard shard) {
        getState(shard).isMergeLocal = false;
        addCandidate(shard);
    }

    /** Queues the shard if the policy would merge some of its runs. The caller holds the lock. */
    public void addCandidate(Shard shard) {
        if (getState(shard).isFullMergeRequested && shard.view.runs().length == 0) {
            getState(shard).isFullMergeRequested = false;
            getState(shard).purgeCount++;
        }
        if (waitsForCopy(shard) && listChoices(shard).anyMatch(choice -> !isAlwaysLocal(choice))) {
            waitingShards.add(shard);
        } else {
            waitingShards.remove(shard);
        }
        if (chooseLocalMerge(shard).isPresent()) {
            candidates.add(shard);
            if (shard.view.runs().length >= URGENT_RUN_COUNT || exceedsMemoryShare(shard)) {
                urgentCandidates.add(shard);
            }
        }
    }

    /** Measures the disk space, and queues the merges that depend on it. Called periodically, without the lock. */
    public void updateSpace() {
        space.measureSpace();
        try (var unused = lock.acquire()) {
            reservations.chooseDueShard(this::canMergeForSpace);
            if (hasPostponedMerge || reservations.isSpaceLow() || space.isScarce() || space.hasExcessFreeExtents()) {
                hasPostponedMerge = false;
                context.shards().listShards().forEach(this::addCandidate);
            }
        }
    }

    /** Follows a flush, without the lock. */
    public void updateSpaceIfOutdated() {
        if (space.isMeasurementOutdated()) {
            updateSpace();
        }
    }

    /** The caller must not hold the lock. */
    void updateSpaceAfterRelease() {
        try (var unused = lock.acquireWithoutSignal()) {
            if (!needsSpaceUpdate()) {
                return;
            }
        }
        updateSpace();
    }

    private boolean canMergeForSpace(Shard shard) {
        return shard.corruption == null
                && !shard.isRestore
                && !getState(shard).isFullMergeRequested
                && getState(shard).mergeRetryNanos <= context.runtime().getNanos();
    }

    /** Returns whether flushes of {@code byteCount} must leave the space to a merge. The caller holds the lock. */
    public boolean delaysFlush(long byteCount) {
        return reservations.delaysFlush(byteCount);
    }

    /** Needs no lock, nor do the next three methods. */
    public long getReservedDiskBytes() {
        return reservations.getFileGrowthBytes();
    }

    public long getReusableDiskBytes() {
        return space.getUsableBytes();
    }

    public boolean needsSnapshotSpace() {
        return reservations.needsSnapshotSpace();
    }

    public long getAvailableDiskBytes() {
        return space.getAvailableCopyBytes();
    }

    /** Follows a merge of the shard that has filled the disk. Returns false if the store cannot continue without it. */
    boolean tryPostponeMerge(Merge merge) {
        try (var unused = lock.acquire()) {
            getState(merge.shard()).mergeRetryNanos = context.runtime().getNanos() + FULL_DISK_RETRY_DELAY.toNanos();
            return !merge.isPurge() && !isMergeAwaited(merge.shard());
        }
    }

    /** A purge, restore or flush that waits for a merge must report a full disk instead of waiting silently. */
    private boolean isMergeAwaited(Shard shard) {
        return getState(shard).isFullMergeRequested
                || shard.isRestore
                || shard.view.runs().length >= CompactionPolicy.MAX_RUN_COUNT;
    }

    private boolean admitMerge(Shard shard, Choice choice) {
        boolean isAdmitted = isMergeAwaited(shard)
                || (getState(shard).mergeRetryNanos <= context.runtime().getNanos()
                        && reservations.hasSpaceFor(shard, estimateOutputBytes(shard, selectInputs(shard, choice))));
        hasPostponedMerge |= !isAdmitted;
        return isAdmitted;
    }

    private static long estimateOutputBytes(Shard shard, List<Run> inputs) {
        return CompactionPolicy.estimateOutputBytes(
                inputs.stream().map(Run::getStatistics).toList(), shard.flushedPosition.watermark());
    }

    /** The caller holds the lock, as for the next two methods. */
    public void recordFlush(long byteCount) {
        reservations.recordFlush(byteCount);
        smallMergePacer.recordFlush(byteCount, context.runtime().getNanos());
        largeMergePacer.recordFlush(byteCount, context.runtime().getNanos());
        copyPacer.recordFlush(byteCount, context.runtime().getNanos());
        purgePacer.recordFlush(byteCount, context.runtime().getNanos());
    }

    void recordStep(Merge merge, long byteCount) {
        reservations.recordStep(merge, byteCount);
        if (isPaced(merge)) {
            getPacer(merge).recordWork(byteCount, context.runtime().getNanos());
        }
    }

    long getNextStepNanos(Merge merge) {
        return isPaced(merge) ? getPacer(merge).getDueNanos() : BackgroundTask.NOW;
    }

    /** Pacing must not lead to a write stall. A restore has no flushes, and its copies are paced instead. */
    private boolean isPaced(Merge merge) {
        return urgentCandidates.isEmpty()
                && (merge.isPurge() || !reservations.mayDelayFlushes())
                && !merge.shard().isRestore
                && merge.shard().view.runs().length < URGENT_RUN_COUNT;
    }

    private Pacer getPacer(Merge merge) {
        if (merge.isPurge()) {
            return purgePacer;
        }
        return merge.isLarge() ? largeMergePacer : smallMergePacer;
    }

    public Pacer getCopyPacer() {
        return copyPacer;
    }

    private boolean waitsForCopy(Shard shard) {
        return context.getRole(shard) == Role.CONSUMER
                && !reservations.isSpaceLow()
                && !getState(shard).isMergeLocal
                && !getState(shard).isFullMergeRequested
                && shard.view.runs().length < URGENT_RUN_COUNT
                && !exceedsMemoryShare(shard);
    }

    /** True only for many shards in little memory. */
    private boolean exceedsMemoryShare(Shard shard) {
        long maxRunCount = context.budget().getMaxRunCount(context.shards().getShardCount());
        return maxRunCount < URGENT_RUN_COUNT && shard.view.runs().length >= maxRunCount;
    }

    /** Returns the consumers that need a merge. The caller holds the lock, as for the next four methods. */
    public List<Shard> listWaitingShards() {
        waitingShards.removeIf(shard -> shard.isDeleted);
        return List.copyOf(waitingShards);
    }

    /** Returns whether the shard waits for a merged run, and if so lets the others ask before it does again. */
    public boolean postponeWaitingShard(Shard shard) {
        return waitingShards.remove(shard) && waitingShards.add(shard);
    }

    public void stopWaiting(Shard shard) {
        getState(shard).isMergeLocal = true;
        addCandidate(shard);
    }

    public boolean hasPendingMerge(Shard shard) {
        return candidates.contains(shard)
                || !getState(shard).compactingRuns.isEmpty()
                || (largeMergeCount > 0 && listChoices(shard).findAny().isPresent());
    }

    public boolean isRemovingExpiredRuns(Shard shard, List<Run> runs) {
        return runs.stream()
                .anyMatch(
                        run -> TimePartitions.isMostlyExpired(run.getStatistics(), shard.flushedPosition.watermark()));
    }

    /** The caller holds the lock. */
    boolean canBeginMerge() {
        return !urgentCandidates.isEmpty() || (smallMergeCount == 0 && !candidates.isEmpty());
    }

    /** The caller holds the lock. */
    boolean needsSpaceUpdate() {
        return reservations.isReleaseComplete();
    }

    /** Returns null if the next candidate no longer needs a merge. {@link #endMerge} must follow any other result. */
    @Nullable
    Merge beginNextMerge() {
        space.measureSpace();
        try (var unused = lock.acquire()) {
            if (!canBeginMerge()) {
                return null;
            }
            Shard shard = (urgentCandidates.isEmpty() ? candidates : urgentCandidates)
                    .iterator()
                    .next();
            urgentCandidates.remove(shard);
            candidates.remove(shard);
            return chooseLocalMerge(shard)
                    .map(choice -> beginMerge(shard, choice))
                    .orElse(null);
        }
    }

    /** Queues a rewrite of all runs, which drops each deleted and overwritten entry. The caller holds the lock. */
    public void requestFullMerge(Shard shard) {
        getState(shard).isFullMergeRequested = true;
        addCandidate(shard);
    }

    /** A consumer removes expired runs itself, because there is nearly nothing to copy, and only it knows its addresses. */
    private static boolean isAlwaysLocal(Choice choice) {
        return choice.purpose() == Purpose.EXPIRY || choice.purpose() == Purpose.RELOCATION;
    }

    private Optional<Choice> chooseLocalMerge(Shard shard) {
        int runCount = shard.view.runs().length;
        return listChoices(shard)
                .filter(choice -> isAlwaysLocal(choice) || !waitsForCopy(shard))
                .filter(choice -> !(shard.isRarelyRead && CompactionPolicy.canDeferMerge(choice, runCount)))
                .filter(choice -> largeMergeCount < threadCount - 1 || !isLarge(selectInputs(shard, choice)))
                .findFirst();
    }

    /** Returns the due merges whose inputs are idle and whose output fits. */
    private Stream<Choice> listChoices(Shard shard) {
        if (shard.isDeleted || shard.corruption != null) {
            return Stream.empty();
        }
        Run[] runs = shard.view.runs();
        int barrierIndex = MergeBarrier.countMergeableRuns(runs, getState(shard).mergeBarrierEpoch);
        Stream<Choice> choices =
                createPolicy(shard)
                        .listChoices(CompactionPolicy.getStatistics(runs), shard.flushedPosition.watermark())
                        .stream()
                        .filter(choice -> choice.end() <= barrierIndex
                                || (choice.start() >= barrierIndex && choice.purpose() == Purpose.EXPIRY));
        if (!shard.isRestore && (space.isScarce() || space.hasExcessFreeExtents())) {
            choices = Stream.concat(choices, listSpaceSavingChoices(runs));
        }
        if (!shard.isRestore && exceedsMemoryShare(shard)) {
            choices = Stream.concat(
                    choices, Stream.of(CompactionPolicy.chooseNewestRuns(CompactionPolicy.getStatistics(runs))));
        }
        if (reservations.isDue(shard) && runs.length > 1) {
            choices = Stream.of(new Choice(0, runs.length, Purpose.LOW_SPACE));
        }
        if (getState(shard).isFullMergeRequested) {
            choices = Stream.concat(
                    Stream.of(new Choice(0, runs.length, Purpose.SPACE)),
                    choices.filter(choice -> runs.length >= URGENT_RUN_COUNT && !shard.isRestore));
        }
        return choices.filter(
                        choice -> Collections.disjoint(getState(shard).compactingRuns, selectInputs(shard, choice)))
                .filter(choice -> admitMerge(shard, choice));
    }

    /** These ignore the {@link MergeBarrier}: a longer repair of the absent replica is better than a full disk here. */
    private Stream<Choice> listSpaceSavingChoices(Run[] runs) {
        if (space.isScarce() && CompactionPolicy.hasReclaimableOverwrites(CompactionPolicy.getStatistics(runs))) {
            return Stream.of(new Choice(0, runs.length, Purpose.SPACE));
        }
        return IntStream.range(0, runs.length)
                .filter(index -> space.needsRelocation(runs[index], reservations.getLargestShardBytes()))
                .mapToObj(index -> new Choice(index, index + 1, Purpose.RELOCATION));
    }

    private static List<Run> selectInputs(Shard shard, Choice choice) {
        return Arrays.asList(shard.view.runs()).subList(choice.start(), choice.end());
    }

    private boolean isLarge(List<Run> inputs) {
        return inputs.stream().mapToLong(run -> run.getStatistics().dataBytes()).sum()
                >= context.getSizes().largeMergeBytes();
    }

    private Merge beginMerge(Shard shard, Choice choice) {
        Run[] runs = shard.view.runs();
        List<Run> inputs = selectInputs(shard, choice);
        inputs.forEach(Run::addReference);
        boolean isPurge = getState(shard).isFullMergeRequested && inputs.size() == runs.length;
        getState(shard).isFullMergeRequested &= !isPurge;
        getState(shard).compactingRuns.addAll(inputs);
        boolean isLarge = isLarge(inputs);
        largeMergeCount += isLarge ? 1 : 0;
        smallMergeCount += isLarge ? 0 : 1;
        if (isPurge) {
            return createPurgeStep(shard, inputs, isLarge);
        }
        Merge merge = new Merge(
                shard,
                inputs,
                List.of(),
                Arrays.copyOfRange(runs, choice.end(), runs.length),
                isLarge,
                false,
                choice.purpose());
        reservations.reserveSpace(merge, estimateOutputBytes(shard, inputs));
        return merge;
    }

    /** A purge rewrites one time partition after the other, oldest first, so it keeps them and needs space for only one. */
    private Merge createPurgeStep(Shard shard, List<Run> remainingRuns, boolean isLarge) {
        int start = shard.isRestore
                ? 0
                : createPolicy(shard)
                        .findOldestPartitionStart(
                                remainingRuns.stream().map(Run::getStatistics).toList());
        return new Merge(
                shard,
                remainingRuns.subList(start, remainingRuns.size()),
                remainingRuns.subList(0, start),
                new Run[0],
                isLarge,
                true,
                Purpose.SPACE);
    }

    private CompactionPolicy createPolicy(Shard shard) {
        return new CompactionPolicy(shard.id, context.getSizes().minRunBytes());
    }

    /** Ends an installed step of a purge that has {@code hidingRuns}, in place of {@link #endMerge}, and returns the next. */
    Merge continuePurge(Merge step) {
        try (var unused = lock.acquire()) {
            step.inputs().forEach(getState(step.shard()).compactingRuns::remove);
            committer.requestCommit();
        }
        context.runs().releaseRuns(step.inputs());
        return createPurgeStep(step.shard(), step.hidingRuns(), step.isLarge());
    }

    void installOutput(Merge merge, @Nullable Run output) {
        try (var unused = lock.acquire()) {
            if (!merge.shard().isDeleted) {
                List<Run> inputs = merge.inputs();
                removePurgedBoundaries(merge);
                RunBoundary boundary = inputs.get(0).getBoundary();
                if (output != null) {
                    output.setBoundary(boundary);
                    output.raiseReclaimedExpiry(inputs.get(0).getReclaimedExpiry());
                    if (merge.purpose() == Purpose.RELOCATION) {
                        output.markRelocated();
                    }
                }
                merge.shard().view = merge.shard().view.replaceRuns(inputs, output);
                // The merge may have taken only some runs of an import.
                merge.shard().moveBoundary(inputs.get(inputs.size() - 1).getEndCheckpoint(), boundary);
                merge.shard().extendNewestRun();
                merge.shard().checkBoundaries();
                getState(merge.shard()).purgeCount +=
                        merge.isPurge() && merge.hidingRuns().isEmpty() ? 1 : 0;
                committer.recordChange(inputs);
                if (space.isScarce()) {
                    committer.requestCommit();
                }
                context.requestMetadata(merge.shard(), output);
                return;
            }
        }
        context.runs().releaseRuns(Stream.ofNullable(output).toList());
    }

    /** Purged runs represent a checkpoint only together: on another replica's older runs, they would revive deleted keys. */
    private static void removePurgedBoundaries(Merge merge) {
        if (!merge.hidingRuns().isEmpty()) {
            RunBoundary boundary = merge.hidingRuns().get(0).getBoundary();
            merge.hidingRuns().forEach(run -> run.setBoundary(boundary));
            merge.inputs().forEach(run -> run.setBoundary(boundary));
        }
    }

    void endMerge(Merge merge) {
        context.runs().releaseRuns(merge.inputs());
        context.runs().releaseRuns(merge.hidingRuns());
        try (var unused = lock.acquire()) {
            merge.inputs().forEach(getState(merge.shard()).compactingRuns::remove);
            merge.hidingRuns().forEach(getState(merge.shard()).compactingRuns::remove);
            reservations.releaseSpace(merge);
            if (merge.isLarge()) {
                largeMergeCount--;
                // Other shards may have been refused a large merge.
                context.shards().listShards().forEach(this::addCandidate);
            } else {
                smallMergeCount--;
                addCandidate(merge.shard());
            }
        }
    }
}
