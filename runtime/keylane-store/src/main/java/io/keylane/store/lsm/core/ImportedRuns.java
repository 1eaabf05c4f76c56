package io.keylane.store.lsm.core;

import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.store.StoreException;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunParts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The complete runs and the partial run that a store has copied for one shard's unfinished import. The manifest lists
 * them, and they pass from one {@code RunImport} to the next.
 *
 * <p>Callers hold this object's monitor, except for {@link #createEntry}. Changes also take the {@link StoreLock}.
 */
public final class ImportedRuns {
    private static final Logger LOG = LoggerFactory.getLogger(ImportedRuns.class);
    private static final long VERIFICATION_STEP_BYTES = 8 << 20;

    private final StoreContext context;
    private final long shardId;
    private final Map<Long, Run> runsById = new LinkedHashMap<>();
    private @Nullable ResumableRunCopy partialRun;

    public ImportedRuns(StoreContext context, long shardId) {
        this.context = context;
        this.shardId = shardId;
    }

    /** Omits damaged runs, which are copied again. */
    static ImportedRuns loadRuns(StoreContext context, Manifest.ImportEntry entry) {
        ImportedRuns result = new ImportedRuns(context, entry.shardId());
        for (Manifest.RunEntry runEntry : entry.runs()) {
            try {
                Run run = StoreLoader.openRun(context, runEntry);

                result.runsById.put(RunParts.getRunId(run), run);
            } catch (StoreException exception) {
                rethrowUnlessCorruption(exception);
                LOG.warn(
                        "A run of the unfinished import of shard={} is copied again: {}",
                        entry.shardId(),
                        exception.getMessage());
            }
        }
        result.partialRun = entry.partialRun()
                .map(partial -> ResumableRunCopy.loadCopy(context, partial))
                .filter(copy -> copy.getNextPartIndex() > 0)
                .orElse(null);
        return result;
    }

    /** The caller holds the lock. */
    Manifest.ImportEntry createEntry() {
        return new Manifest.ImportEntry(
                shardId,
                runsById.values().stream().map(Manifest.RunEntry::new).toList(),
                Optional.ofNullable(partialRun).map(ResumableRunCopy::createEntry));
    }

    @Nullable
    public Run findRun(long runId) {
        return runsById.get(runId);
    }

    public int getNextPartIndex(long runId) {
        return partialRun != null && partialRun.getRunId() == runId ? partialRun.getNextPartIndex() : 0;
    }

    /** Returns 0 for another run than the partial one. */
    public double getCopiedFraction(long runId) {
        return partialRun != null && partialRun.getRunId() == runId ? partialRun.getCopiedFraction() : 0;
    }

    /** Takes one step in the verification of the partial run of an earlier process. Returns false if none was left. */
    public boolean verifyNextParts() {
        ResumableRunCopy copy = partialRun;
        if (copy == null || copy.isVerified()) {
            return false;
        }
        try {
            copy.verifyStoredParts(VERIFICATION_STEP_BYTES);
            finishRunIfComplete(copy);
        } catch (StoreException exception) {
            rethrowUnlessCorruption(exception);
            // This is normal if the earlier process had freed the parts after its last commit.
            LOG.info("The partly copied run of shard={} has changed on the disk, and is copied again", shardId);
            abortPartialRun();
        }
        return true;
    }

    private static void rethrowUnlessCorruption(StoreException exception) {
        if (!exception.isCorruption()) {
            throw exception;
        }
    }

    /** {@code query} starts a run, or names the next part of the verified partial run. */
    public void addPage(RunQuery query, RunPage page) {
        if (query.partIndex() == 0) {
            abortPartialRun();
            setPartialRun(ResumableRunCopy.startCopy(context, page));
        }
        ResumableRunCopy copy = Objects.requireNonNull(partialRun);
        RunPages.listLaterParts(query, page).forEach(copy::addPart);
        finishRunIfComplete(copy);
    }

    private void finishRunIfComplete(ResumableRunCopy copy) {
        if (copy.isComplete()) {
            // A manifest without the partial and the complete run would lose the progress, so both change together.
            Run run = copy.finishRun();
            try (var unused = context.lock().acquire()) {
                partialRun = null;
                runsById.put(copy.getRunId(), run);
            }
            copy.freeFirstPart();
        }
    }

    /** Removes all runs but {@code runIds}. Returns the complete ones among them, which the caller must release. */
    public List<Run> retainRuns(Set<Long> runIds) {
        if (partialRun != null && !runIds.contains(partialRun.getRunId())) {
            abortPartialRun();
        }
        try (var unused = context.lock().acquire()) {
            List<Run> removedRuns = new ArrayList<>(runsById.values());
            runsById.keySet().retainAll(runIds);
            removedRuns.removeAll(runsById.values());
            return removedRuns;
        }
    }

    private void abortPartialRun() {
        ResumableRunCopy copy = partialRun;
        if (copy != null) {
            setPartialRun(null);
            copy.abortRun();
        }
    }

    private void setPartialRun(@Nullable ResumableRunCopy copy) {
        try (var unused = context.lock().acquire()) {
            partialRun = copy;
        }
    }
}
