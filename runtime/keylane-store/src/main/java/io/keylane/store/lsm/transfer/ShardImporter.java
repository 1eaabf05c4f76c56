package io.keylane.store.lsm.transfer;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.store.ShardImport;
import io.keylane.store.ShardPosition;
import io.keylane.store.lsm.compaction.Compactor;
import io.keylane.store.lsm.core.Committer;
import io.keylane.store.lsm.core.ImportedRuns;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.lsm.core.StoreLock;
import io.keylane.store.run.Run;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** Opens, finishes and discards the imports of a store. Thread-safe; callers must not hold the {@link StoreLock}. */
public final class ShardImporter {
    private final StoreContext context;
    private final StoreLock lock;
    private final Compactor compactor;
    private final Committer committer;
    private final Consumer<List<Shard>> flusher;

    /** The lock guards this. An import of an earlier process has only its {@link ImportedRuns}. */
    private final Map<Long, RunImport> openImports = new HashMap<>();

    /** {@code flusher} is called with the lock, and returns when the shards' memtables are in runs. */
    public ShardImporter(
            StoreContext context, Compactor compactor, Committer committer, Consumer<List<Shard>> flusher) {
        this.context = context;
        this.lock = context.lock();
        this.compactor = compactor;
        this.committer = committer;
        this.flusher = flusher;
    }

    public RunImport openImport(long shardId, ShardPosition position, List<RunSummary> runs) {
        ImportedRuns copies = context.imports().computeIfAbsent(shardId, id -> new ImportedRuns(context, id));
        synchronized (copies) {
            try (var unused = lock.acquire()) {
                lock.checkRunning();
                RunImport newImport = new RunImport(context, committer, shardId, position, runs, copies);
                closeImport(shardId, copies, newImport.listCopiedRunIds());
                openImports.put(shardId, newImport);
                return newImport;
            }
        }
    }

    /**
     * The runs' own checkpoints belong to another job. Each older run gets one that precedes this job's, and is the same
     * on all replicas, so that those can share merges and repair each other by spans.
     */
    public RunImport openRestore(long shardId, ShardPosition position, List<RunSummary> runs) {
        List<RunSummary> restoredRuns = new ArrayList<>();
        for (RunSummary run : runs) {
            CheckpointId end = new CheckpointId(CheckpointId.INITIAL.attempt(), restoredRuns.size() + 1L);
            if (restoredRuns.size() == runs.size() - 1 || end.isAfter(position.checkpoint())) {
                end = position.checkpoint();
            }
            restoredRuns.add(
                    new RunSummary(run.runId(), end, run.byteCount(), run.reclaimedExpiry(), run.contentHash(), null));
        }
        RunImport restore = openImport(shardId, position, restoredRuns);
        restore.setRewrite(new RunRewrite(context, compactor, shardId, position));
        return restore;
    }

    public void discardImports(List<Long> shardIds) {
        for (long shardId : shardIds) {
            ImportedRuns copies = context.imports().get(shardId);
            if (copies == null) {
                continue;
            }
            synchronized (copies) {
                try (var unused = lock.acquire()) {
                    if (context.imports().remove(shardId, copies)) {
                        closeImport(shardId, copies, Set.of());
                    }
                }
            }
        }
    }

    private void closeImport(long shardId, ImportedRuns copies, Set<Long> retainedRunIds) {
        RunImport openImport = openImports.remove(shardId);
        if (openImport != null) {
            committer.recordChange(openImport.closeImport());
        }
        committer.recordChange(copies.retainRuns(retainedRunIds));
    }

    public void finishImports(List<ShardImport> imports) {
        try (var unused = lock.acquire()) {
            // Snapshots may be waiting for the memtables of the replaced shards.
            flusher.accept(imports.stream()
                    .map(shardImport -> context.shards().findShard(shardImport.getShard()))
                    .filter(Objects::nonNull)
                    .toList());
        }
        imports.forEach(shardImport -> replaceShard((RunImport) shardImport));
        try (var unused = lock.acquire()) {
            committer.waitForCommit();
        }
        compactor.updateSpace();
    }

    private void replaceShard(RunImport runImport) {
        synchronized (runImport.getCopies()) {
            if (runImport.isClosed()) {
                return;
            }
            try (var unused = lock.acquire()) {
                Run[] runs = runImport.takeRuns();
                long shardId = runImport.getShard();
                context.imports().remove(shardId);
                openImports.remove(shardId);
                Shard replacedShard = context.shards().findShard(shardId);
                if (replacedShard != null) {
                    context.shards().removeShard(replacedShard);
                }
                committer.recordChange(replacedShard == null ? List.of() : Arrays.asList(replacedShard.view.runs()));
                Shard shard = context.shards().getOrCreateShard(shardId);
                shard.setRuns(runs, runImport.getPosition());
                shard.checkBoundaries();
                shard.isNewlyImported = true;
                shard.isUnverified = runImport.isUnverified();
                compactor.addCandidate(shard);
            }
        }
    }
}
