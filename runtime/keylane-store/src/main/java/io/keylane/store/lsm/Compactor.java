package io.keylane.store.lsm;

import io.keylane.store.BackgroundTask;
import java.time.Duration;
import io.keylane.protocol.CheckpointId;
import io.keylane.store.RunExchange.Role;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunStatistics;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the adjacent runs that each {@link MergeTask} merges next. One thread is kept free of large merges, so that the
 * run counts stay low while a merge of gigabytes proceeds. The {@link StoreLock} guards all fields.
 *
 * <p>Shards grow at the same rate, so many merges become due together. Small merges therefore run one at a time, which
 * leaves the other cores to reads, unless a shard has {@code URGENT_RUN_COUNT} runs. Below that count, a consumer first
 * waits for the producer's merged run.
 */
final class Compactor {

    private static final int URGENT_RUN_COUNT = CompactionPolicy.MAX_RUN_COUNT / 2;

    private static final Duration MAX_STEP_LAG = Duration.ofMillis(10);

    record Merge(Shard shard, List<Run> inputs, Run[] olderRuns, long watermark, boolean isLarge, boolean isPurge) {}

    private final StoreContext context;
    private final StoreLock lock;
    private final Committer committer;
    private final int threadCount;
    private final Set<Shard> candidates = new LinkedHashSet<>();
    private final Set<Shard> urgentCandidates = new LinkedHashSet<>();
    private final Set<Shard> waitingShards = new LinkedHashSet<>();
    private final Pacer smallMergePacer = new Pacer(MAX_STEP_LAG);
 private final Pacer largeMergePacer = new Pacer(MAX_STEP_LAG);
 private int smallMergeCount;
    private int largeMergeCount;

    Compactor(StoreContext context, Committer committer) {
        this.context = context;
        this.committer = committer;
        threadCount = context.getSizes().mergeThreadCount();
        lock = context.lock();
    }

    /** Queues the shard if the policy would merge some of its runs. The caller holds the lock. */
    void addCandidate(Shard shard) {
        if (shard.isFullMergeRequested && shard.view.runs().length == 0) {
            shard.isFullMergeRequested = false;
            shard.purgeCount++;
        }
        if (waitsForCopy(shard) && chooseInputCount(shard, false) > 0) {
            waitingShards.add(shard);
            return;
        }
        waitingShards.remove(shard);
        if (chooseLocalInputCount(shard) > 0) {
            candidates.add(shard);
            if (shard.view.runs().length >= URGENT_RUN_COUNT) {
                urgentCandidates.add(shard);
            }
        }
    }

    /** The caller holds the lock, as for the next two methods. */
    void recordFlush(long byteCount) {
        smallMergePacer.recordFlush(byteCount, context.runtime().getNanos());
        largeMergePacer.recordFlush(byteCount, context.runtime().getNanos());
    }

    void recordStep(Merge merge, long byteCount) {
        if (isPaced(merge)) {
            getPacer(merge).recordWork(byteCount, context.runtime().getNanos());
        }
    }

    long getNextStepNanos(Merge merge) {
        return isPaced(merge) ? getPacer(merge).getDueNanos() : BackgroundTask.NOW;
    }

    /** Pacing must not lead to a write stall. */
    private boolean isPaced(Merge merge) {
        return urgentCandidates.isEmpty() && merge.shard().view.runs().length < URGENT_RUN_COUNT;
    }

    private Pacer getPacer(Merge merge) {
        return merge.isLarge() ? largeMergePacer : smallMergePacer;
    }

    private boolean waitsForCopy(Shard shard) {
        return context.getRole(shard) == Role.CONSUMER
                && !shard.isMergeLocal
                && !shard.isFullMergeRequested
                && shard.view.runs().length < URGENT_RUN_COUNT;
    }

    /** Returns the consumers that need a merge. The caller holds the lock, as for the next three methods. */
    List<Shard> listWaitingShards() {
        waitingShards.removeIf(shard -> shard.isDeleted);
        return List.copyOf(waitingShards);
    }

    /** Returns whether the shard waits for a merged run, and if so lets the others ask before it does again. */
    boolean postponeWaitingShard(Shard shard) {
        return waitingShards.remove(shard) && waitingShards.add(shard);
    }

    void stopWaiting(Shard shard) {
        shard.isMergeLocal = true;
        addCandidate(shard);
    }

    boolean hasPendingMerge(Shard shard) {
        return candidates.contains(shard) || !shard.compactingRuns.isEmpty();
    }

    /** The caller holds the lock. */
    boolean canBeginMerge() {
        return !urgentCandidates.isEmpty() || (smallMergeCount == 0 && !candidates.isEmpty());
    }

    /** Returns null if the next candidate no longer needs a merge. {@link #endMerge} must follow any other result. */
    @Nullable
    Merge beginNextMerge() {
        try (var unused = lock.acquire()) {
            if (!canBeginMerge()) {
                return null;
            }
            Shard shard = (urgentCandidates.isEmpty() ? candidates : urgentCandidates)
                    .iterator()
                    .next();
            urgentCandidates.remove(shard);
            candidates.remove(shard);
            return beginMerge(shard, chooseLocalInputCount(shard));
        }
    }

    /** Queues a merge of all runs, which drops each deleted and overwritten entry. The caller holds the lock. */
    void requestFullMerge(Shard shard) {
        shard.isFullMergeRequested = true;
        addCandidate(shard);
    }

    private int chooseLocalInputCount(Shard shard) {
        return waitsForCopy(shard) ? 0 : chooseInputCount(shard, shard.isRarelyRead);
    }

    private int chooseInputCount(Shard shard, boolean mayDefer) {
        if (shard.isDeleted || shard.corruption != null) {
            return 0;
        }
        Run[] runs = shard.view.runs();
        if (shard.isFullMergeRequested) {
            boolean isPossible = shard.compactingRuns.isEmpty() && largeMergeCount < threadCount - 1;
            if (isPossible || runs.length < URGENT_RUN_COUNT) {
                return isPossible ? runs.length : 0;
            }
        }
        List<RunStatistics> statistics = CompactionPolicy.getStatistics(runs);
        boolean isLargeMergeAllowed = largeMergeCount < threadCount - 1;
        int mergeableCount = MergeBarrier.countMergeableRuns(runs, shard.mergeBarrierEpoch);
        int idleCount = 0;
        for (long bytes = 0;
                idleCount < mergeableCount && !shard.compactingRuns.contains(runs[idleCount]);
                idleCount++) {
            bytes += statistics.get(idleCount).dataBytes();
            if (bytes >= context.getSizes().largeMergeBytes() && !isLargeMergeAllowed) {
                break;
            }
        }
        long watermark = shard.flushedPosition.watermark();
        return mayDefer && CompactionPolicy.canDeferMerge(statistics, watermark)
                ? 0
                : CompactionPolicy.chooseRunCount(
                        statistics,
                        idleCount,
                        watermark,
                        CompactionPolicy.getSizeRatio(shard.id),
                        context.getSizes().minRunBytes());
    }

    private @Nullable Merge beginMerge(Shard shard, int inputCount) {
        Run[] runs = shard.view.runs();
        if (inputCount == 0) {
            return null;
        }
        List<Run> inputs = List.of(Arrays.copyOf(runs, inputCount));
        inputs.forEach(Run::addReference);
        boolean isPurge = shard.isFullMergeRequested && inputCount == runs.length;
        shard.isFullMergeRequested &= !isPurge;
        shard.compactingRuns.addAll(inputs);
        boolean isLarge = CompactionPolicy.sumDataBytes(
                        CompactionPolicy.getStatistics(runs).subList(0, inputCount))
                >= context.getSizes().largeMergeBytes();
        largeMergeCount += isLarge ? 1 : 0;
        smallMergeCount += isLarge ? 0 : 1;
        return new Merge(
                shard,
                inputs,
                Arrays.copyOfRange(runs, inputCount, runs.length),
                shard.flushedPosition.watermark(),
                isLarge,
                isPurge);
    }

    void installOutput(Merge merge, @Nullable Run output) {
        try (var unused = lock.acquire()) {
            if (!merge.shard().isDeleted) {
                List<Run> inputs = merge.inputs();
                CheckpointId end = inputs.get(0).getEndCheckpoint();
                if (output != null) {
                    output.setEndCheckpoint(end);
                }
                merge.shard().view = merge.shard().view.replaceRuns(inputs, output);
                // The merge may have taken only some runs of an import.
                merge.shard().moveBoundary(inputs.get(inputs.size() - 1).getEndCheckpoint(), end);
                merge.shard().extendNewestRun();
                merge.shard().purgeCount += merge.isPurge() ? 1 : 0;
                committer.recordChange(inputs);
                return;
            }
        }
        context.runs().releaseRuns(Stream.ofNullable(output).toList());
    }

    void endMerge(Merge merge) {
        try (var unused = lock.acquire()) {
            merge.inputs().forEach(merge.shard().compactingRuns::remove);
            if (merge.isLarge()) {
                largeMergeCount--;
                // Other shards may have been refused a large merge.
                context.shards().listShards().forEach(this::addCandidate);
            } else {
                smallMergeCount--;
                addCandidate(merge.shard());
            }
        }
        context.runs().releaseRuns(merge.inputs());
    }
}
