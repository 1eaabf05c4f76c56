package io.keylane.store.lsm.transfer;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.store.ShardImport;
import io.keylane.store.ShardPosition;
import io.keylane.store.lsm.core.Committer;
import io.keylane.store.lsm.core.ImportedRuns;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunParts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The import of one snapshot: the shard's own runs up to the last boundary that it shares with the snapshot, and copies of
 * the snapshot's later runs. The monitor of {@code copies} guards the mutable state, and is taken before the lock.
 */
public final class RunImport implements ShardImport {
    /**
     * Merges and flushes may move the end that a run itself records. The later runs may lack the tombstones of
     * entries that are expired at {@code reclaimedExpiry}.
     */
    private record BaseRun(Run run, CheckpointId end, long reclaimedExpiry) {}

    private final StoreContext context;
    private final Committer committer;
    private final long shardId;
    private final ShardPosition position;
    private final ImportedRuns copies;

    /** Oldest first, as are {@code laterRuns}. The import holds a reference to each. */
    private final List<BaseRun> baseRuns = new ArrayList<>();

    private final List<RunSummary> laterRuns;
    private @Nullable RunRewrite rewrite;
    private boolean isClosed;
    private volatile boolean isUnverified;

    /** The caller holds the lock. */
    RunImport(
            StoreContext context,
            Committer committer,
            long shardId,
            ShardPosition position,
            List<RunSummary> runs,
            ImportedRuns copies) {
        this.context = context;
        this.committer = committer;
        this.shardId = shardId;
        this.position = position;
        this.copies = copies;
        Shard shard = context.shards().findShard(shardId);
        Run[] ownRuns = shard == null || shard.corruption != null ? new Run[0] : shard.view.runs();
        int sharedCount = runs.size();
        while (sharedCount > 0 && findEquivalentRun(ownRuns, runs, sharedCount - 1) < 0) {
            sharedCount--;
        }
        laterRuns = runs.subList(sharedCount, runs.size());
        int newestIndex = sharedCount == 0 ? ownRuns.length : findEquivalentRun(ownRuns, runs, sharedCount - 1);
        for (int index = ownRuns.length - 1; index >= newestIndex; index--) {
            Run run = ownRuns[index];
            run.addReference();
            RunSummary lastShared = runs.get(sharedCount - 1);
            baseRuns.add(new BaseRun(
                    run,
                    index == newestIndex ? lastShared.end() : run.getEndCheckpoint(),
                    lastShared.reclaimedExpiry()));
        }
    }

    /**
     * Returns the index from which on {@code ownRuns} represent the same state as {@code runs} through {@code lastIndex},
     * or -1. Copies of one run qualify with different ends, which flushes without entries give them.
     */
    private static int findEquivalentRun(Run[] ownRuns, List<RunSummary> runs, int lastIndex) {
        RunSummary last = runs.get(lastIndex);
        // Runs with the same end represent it only together.
        if (lastIndex + 1 < runs.size() && runs.get(lastIndex + 1).end().equals(last.end())) {
            return -1;
        }
        for (int index = 0; index < ownRuns.length; index++) {
            CheckpointId end = ownRuns[index].getEndCheckpoint();
            if ((index == 0 || ownRuns[index - 1].getEndCheckpoint().isAfter(end))
                    && (end.equals(last.end()) || RunParts.getRunId(ownRuns[index]) == last.runId())) {
                return index;
            }
        }
        return -1;
    }

    @Override
    public long getShard() {
        return shardId;
    }

    @Override
    public CheckpointId getBaseCheckpoint() {
        return baseRuns.isEmpty()
                ? CheckpointId.INITIAL
                : baseRuns.get(baseRuns.size() - 1).end();
    }

    /** Precedes all other calls, for an import without base runs. */
    void setRewrite(RunRewrite newRewrite) {
        synchronized (copies) {
            rewrite = newRewrite;
        }
    }

    ShardPosition getPosition() {
        return position;
    }

    Set<Long> listLaterRunIds() {
        return laterRuns.stream().map(RunSummary::runId).collect(Collectors.toSet());
    }

    ImportedRuns getCopies() {
        return copies;
    }

    @Override
    public boolean isComplete() {
        synchronized (copies) {
            if (isClosed || rewrite == null || !needsRewrite()) {
                return listMissingParts().isEmpty();
            }
            try (var unused = context.lock().acquire()) {
                return rewrite.isComplete();
            }
        }
    }

    @Override
    public List<RunQuery> createQueries() {
        synchronized (copies) {
            if (isClosed || copies.verifyNextParts()) {
                return List.of();
            }
            List<RunQuery> queries = listMissingParts();
            if (rewrite != null && needsRewrite()) {
                try (var unused = context.lock().acquire()) {
                    if (rewrite.hasFailed()) {
                        // The disk has damaged a copy, so all are copied again.
                        committer.recordChange(Arrays.asList(rewrite.takeRuns()));
                        committer.recordChange(copies.retainRuns(Set.of()));
                    } else {
                        rewrite.requestMerge(listRuns());
                    }
                }
            }
            return queries;
        }
    }

    /** Returns whether all runs of a restore are stored, and the filters of one have an unknown hash seed. */
    private boolean needsRewrite() {
        List<Run> runs = laterRuns.stream()
                .map(run -> copies.findRun(run.runId()))
                .filter(Objects::nonNull)
                .toList();
        return runs.size() == laterRuns.size() && !runs.stream().allMatch(Run::hasHashSeed);
    }

    /** The partial run comes first, because starting another one would discard it. */
    private List<RunQuery> listMissingParts() {
        return laterRuns.stream()
                .map(RunSummary::runId)
                .filter(runId -> !isClosed && copies.findRun(runId) == null)
                .map(runId -> RunQuery.createForParts(shardId, runId, copies.getNextPartIndex(runId)))
                .sorted(Comparator.comparing(query -> query.partIndex() == 0))
                .toList();
    }

    @Override
    public void acceptPage(RunQuery query, RunPage page) {
        synchronized (copies) {
            if (listMissingParts().indexOf(query) == 0) {
                copies.addPage(query, page);
                try (var unused = context.lock().acquire()) {
                    context.lock().checkRunning();
                    committer.recordChange(List.of());
                }
            }
        }
    }

    @Override
    public void markUnverified() {
        isUnverified = true;
    }

    boolean isUnverified() {
        return isUnverified;
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Ends the import, and returns its references to the shard's runs, which the caller must release. */
    List<Run> closeImport() {
        isClosed = true;
        return rewrite != null
                ? List.of(rewrite.takeRuns())
                : baseRuns.stream().map(BaseRun::run).toList();
    }

    /** Ends a complete import, and returns its references to all runs, newest first. The caller holds the lock. */
    Run[] takeRuns() {
        isClosed = true;
        if (rewrite == null || !needsRewrite()) {
            return listRuns();
        }
        committer.recordChange(copies.retainRuns(Set.of()));
        return rewrite.takeRuns();
    }

    /** Gives each run its end and its reclaimed expiry time, and returns them newest first. */
    private Run[] listRuns() {
        ArrayDeque<Run> runs = new ArrayDeque<>();
        for (BaseRun base : baseRuns) {
            base.run().setEndCheckpoint(base.end());
            base.run().raiseReclaimedExpiry(base.reclaimedExpiry());
            runs.addFirst(base.run());
        }
        for (RunSummary summary : laterRuns) {
            Run run = Objects.requireNonNull(copies.findRun(summary.runId()), () -> "The import lacks " + summary);
            run.setEndCheckpoint(summary.end());
            run.raiseReclaimedExpiry(summary.reclaimedExpiry());
            runs.addFirst(run);
        }
        return runs.toArray(new Run[0]);
    }
}
