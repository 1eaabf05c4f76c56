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
import io.keylane.store.run.RunBoundary;
import io.keylane.store.run.RunParts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The import of one snapshot: the shard's own runs up to the last boundary that it shares with the snapshot, and copies of
 * the snapshot's later runs, which the shard may already have. The monitor of {@code copies} guards the mutable state, and
 * is taken before the lock.
 */
public final class RunImport implements ShardImport {
    /**
     * Merges and flushes may move the boundary that a run itself records. The later runs may lack the tombstones of
     * entries that are expired at {@code reclaimedExpiry}.
     */
    private record BaseRun(Run run, RunBoundary boundary, long reclaimedExpiry) {}

    private final StoreContext context;
    private final Committer committer;
    private final long shardId;
    private final ShardPosition position;
    private final ImportedRuns copies;

    /** Oldest first, as are {@code laterRuns}. The import holds a reference to each. */
    private final List<BaseRun> baseRuns = new ArrayList<>();

    private final List<RunSummary> laterRuns;

    /** The later runs of which the shard has a copy, by run id. The import holds a reference to each. */
    private final Map<Long, Run> reusedRuns = new LinkedHashMap<>();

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
        List<Run> ownRuns = shard == null || shard.corruption != null ? List.of() : List.of(shard.view.runs());
        int sharedCount = shard == null || shard.isUnverified ? 0 : addBaseRuns(ownRuns, runs);
        laterRuns = runs.subList(sharedCount, runs.size());
        for (Run run : ownRuns.subList(0, ownRuns.size() - baseRuns.size())) {
            long runId = RunParts.getRunId(run);
            if (laterRuns.stream()
                    .anyMatch(later -> later.runId() == runId && later.contentHash() == run.getContentHash())) {
                run.addReference();
                reusedRuns.put(runId, run);
            }
        }
    }

    /** Keeps {@code ownRuns} up to the last boundary that they share with {@code runs}, and returns how many of those they replace. */
    private int addBaseRuns(List<Run> ownRuns, List<RunSummary> runs) {
        for (int count = runs.size(); count > 0; count--) {
            RunSummary last = runs.get(count - 1);
            // Runs with the same end represent it only together, here and among the own runs, which are newest first.
            if (count < runs.size() && runs.get(count).end().equals(last.end())) {
                continue;
            }
            RunBoundary boundary = getBoundary(last);
            for (Run run : ownRuns) {
                boolean isAtBoundary = run.getBoundary().overlapsBoundary(boundary);
                if (isAtBoundary || !baseRuns.isEmpty()) {
                    run.addReference();
                    baseRuns.add(
                            0, new BaseRun(run, isAtBoundary ? boundary : run.getBoundary(), last.reclaimedExpiry()));
                }
            }
            if (!baseRuns.isEmpty()) {
                return count;
            }
        }
        return 0;
    }

    private static RunBoundary getBoundary(RunSummary run) {
        return new RunBoundary(Objects.requireNonNullElse(run.idleSince(), run.end()), run.end());
    }

    private @Nullable Run findLaterRun(long runId) {
        return reusedRuns.containsKey(runId) ? reusedRuns.get(runId) : copies.findRun(runId);
    }

    @Override
    public long getShard() {
        return shardId;
    }

    @Override
    public CheckpointId getBaseCheckpoint() {
        return baseRuns.isEmpty()
                ? CheckpointId.INITIAL
                : baseRuns.get(baseRuns.size() - 1).boundary().end();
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

    Set<Long> listCopiedRunIds() {
        return laterRuns.stream()
                .map(RunSummary::runId)
                .filter(runId -> !reusedRuns.containsKey(runId))
                .collect(Collectors.toSet());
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
    public double getCopiedFraction() {
        long totalBytes = laterRuns.stream().mapToLong(RunSummary::byteCount).sum();
        return totalBytes == 0 ? 1 : 1 - (double) getMissingBytes() / totalBytes;
    }

    @Override
    public long getMissingBytes() {
        synchronized (copies) {
            return laterRuns.stream()
                    .filter(run -> !isClosed && findLaterRun(run.runId()) == null)
                    .mapToLong(run -> (long) ((double) run.byteCount() * (1 - copies.getCopiedFraction(run.runId()))))
                    .sum();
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
                .filter(runId -> !isClosed && findLaterRun(runId) == null)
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
        List<Run> runs = new ArrayList<>(reusedRuns.values());
        baseRuns.forEach(base -> runs.add(base.run()));
        if (rewrite != null) {
            runs.addAll(List.of(rewrite.takeRuns()));
        }
        return runs;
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

    /** Gives each run its boundary and its reclaimed expiry time, and returns them newest first. */
    private Run[] listRuns() {
        ArrayDeque<Run> runs = new ArrayDeque<>();
        for (BaseRun base : baseRuns) {
            base.run().setBoundary(base.boundary());
            base.run().raiseReclaimedExpiry(base.reclaimedExpiry());
            runs.addFirst(base.run());
        }
        for (RunSummary summary : laterRuns) {
            Run run = Objects.requireNonNull(findLaterRun(summary.runId()), () -> "The import lacks " + summary);
            run.setBoundary(getBoundary(summary));
            run.raiseReclaimedExpiry(summary.reclaimedExpiry());
            runs.addFirst(run);
        }
        return runs.toArray(new Run[0]);
    }
}
