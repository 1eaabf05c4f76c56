package io.keylane.store.lsm;

import io.keylane.protocol.CheckpointId;
import io.keylane.store.RunExchange.Role;
import io.keylane.store.StoreException;
import io.keylane.store.key.Keys;
import io.keylane.store.key.SortedCursor;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunStatistics;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges adjacent runs of one shard at a time, on several threads. One thread is kept free of large merges, so that the
 * run counts stay low while a merge of gigabytes proceeds. The {@link StoreLock} guards all fields.
 *
 * <p>Shards grow at the same rate, so many merges become due together. Small merges therefore run one at a time, which
 * leaves the other cores to reads, unless a shard has {@code URGENT_RUN_COUNT} runs. Below that count, a consumer first
 * waits for the producer's merged run.
 */
final class Compactor {
    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
    private static final long LARGE_MERGE_BYTES = 256 << 20;
    private static final int URGENT_RUN_COUNT = CompactionPolicy.MAX_RUN_COUNT / 2;

    private record Merge(Shard shard, List<Run> inputs, Run[] olderRuns, long watermark, boolean isLarge) {}

    private final StoreContext context;
    private final StoreLock lock;
    private final Committer committer;
    private final int threadCount;
    private final Set<Shard> candidates = new LinkedHashSet<>();
    private final Set<Shard> urgentCandidates = new LinkedHashSet<>();
    private final Set<Shard> waitingShards = new LinkedHashSet<>();
    private int smallMergeCount;
    private int largeMergeCount;

    Compactor(StoreContext context, Committer committer, int threadCount) {
        this.context = context;
        this.committer = committer;
        this.threadCount = threadCount;
        lock = context.lock();
    }

    /** Queues the shard if the policy would merge some of its runs. The caller holds the lock. */
    void addCandidate(Shard shard) {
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

    private boolean waitsForCopy(Shard shard) {
        return context.getRole(shard) == Role.CONSUMER
                && !shard.isMergeLocal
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

    /** Waits for a candidate shard and compacts it if the policy says so. */
    void compactNextShard(RunMerger merger) {
        Merge merge;
        try (var unused = lock.acquire()) {
            lock.waitUntil(() -> !urgentCandidates.isEmpty() || (smallMergeCount == 0 && !candidates.isEmpty()));
            Shard shard = (urgentCandidates.isEmpty() ? candidates : urgentCandidates)
                    .iterator()
                    .next();
            urgentCandidates.remove(shard);
            candidates.remove(shard);
            merge = beginMerge(shard, chooseLocalInputCount(shard));
        }
        runMerge(merge, merger);
    }

    /** Merges all of a shard's runs now, which drops each deleted and overwritten entry. */
    void mergeAllRuns(Shard shard, RunMerger merger) {
        Merge merge;
        try (var unused = lock.acquire()) {
            lock.waitUntil(shard.compactingRuns::isEmpty);
            merge = beginMerge(shard, shard.isDeleted ? 0 : shard.view.runs().length);
        }
        runMerge(merge, merger);
    }

    private void runMerge(@Nullable Merge merge, RunMerger merger) {
        if (merge == null) {
            return;
        }
        try {
            List<SortedCursor> sources = merge.inputs().stream()
                    .map(run -> run.openCursor(Keys.EMPTY))
                    .toList();
            installOutput(merge, merger.mergeSources(merge.shard(), sources, merge.olderRuns(), merge.watermark()));
        } catch (StoreException e) {
            if (!e.isCorruption()) {
                throw e;
            }
            LOG.error("Compaction found damaged data in shard={}", merge.shard().id, e);
            merge.shard().corruption = e;
        } finally {
            endMerge(merge);
        }
    }

    private int chooseLocalInputCount(Shard shard) {
        return waitsForCopy(shard) ? 0 : chooseInputCount(shard, shard.isRarelyRead);
    }

    private int chooseInputCount(Shard shard, boolean mayDefer) {
        if (shard.isDeleted || shard.corruption != null) {
            return 0;
        }
        Run[] runs = shard.view.runs();
        List<RunStatistics> statistics = CompactionPolicy.getStatistics(runs);
        boolean isLargeMergeAllowed = largeMergeCount < threadCount - 1;
        int idleCount = 0;
        for (long bytes = 0; idleCount < runs.length && !shard.compactingRuns.contains(runs[idleCount]); idleCount++) {
            bytes += statistics.get(idleCount).dataBytes();
            if (bytes >= LARGE_MERGE_BYTES && !isLargeMergeAllowed) {
                break;
            }
        }
        long watermark = shard.flushedPosition.watermark();
        return mayDefer && CompactionPolicy.canDeferMerge(statistics, watermark)
                ? 0
                : CompactionPolicy.chooseRunCount(
                        statistics, idleCount, watermark, CompactionPolicy.getSizeRatio(shard.id));
    }

    private @Nullable Merge beginMerge(Shard shard, int inputCount) {
        Run[] runs = shard.view.runs();
        if (inputCount == 0) {
            return null;
        }
        List<Run> inputs = List.of(Arrays.copyOf(runs, inputCount));
        inputs.forEach(Run::addReference);
        shard.compactingRuns.addAll(inputs);
        boolean isLarge = CompactionPolicy.sumDataBytes(
                        CompactionPolicy.getStatistics(runs).subList(0, inputCount))
                >= LARGE_MERGE_BYTES;
        largeMergeCount += isLarge ? 1 : 0;
        smallMergeCount += isLarge ? 0 : 1;
        return new Merge(
                shard,
                inputs,
                Arrays.copyOfRange(runs, inputCount, runs.length),
                shard.flushedPosition.watermark(),
                isLarge);
    }

    private void installOutput(Merge merge, @Nullable Run output) {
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
                committer.recordChange(inputs);
                return;
            }
        }
        context.runs().releaseRuns(Stream.ofNullable(output).toList());
    }

    private void endMerge(Merge merge) {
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
