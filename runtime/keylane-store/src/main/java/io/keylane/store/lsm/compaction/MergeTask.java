package io.keylane.store.lsm.compaction;

import io.keylane.store.BackgroundTask;
import io.keylane.store.StoreException;
import io.keylane.store.lsm.core.ReadEpochs;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.run.Run;
import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes the merges that the {@link Compactor} chooses, one at a time. */
public final class MergeTask implements BackgroundTask {
    private static final Logger LOG = LoggerFactory.getLogger(MergeTask.class);

    /** The other replicas copy the output of a restore's merge, so no scrub could find an error in it. */
    private record Verification(@Nullable Run output, RunComparison comparison) {}

    private final StoreContext context;
    private final Compactor compactor;
    private final Counter compactedBytes;
    private final RunMerger.Scratch scratch = new RunMerger.Scratch();
    private volatile Compactor.@Nullable Merge currentMerge;
    private @Nullable RunMerger merger;
    private @Nullable Verification verification;

    public MergeTask(StoreContext context, Compactor compactor) {
        this.context = context;
        this.compactor = compactor;
        compactedBytes = context.meters().counter("keylane.store.compacted.bytes");
    }

    @Override
    public long getDueNanos() {
        Compactor.Merge merge = currentMerge;
        if (merge != null) {
            return compactor.getNextStepNanos(merge);
        }
        return compactor.canBeginMerge() || compactor.needsSpaceUpdate() ? NOW : NEVER;
    }

    @Override
    public void runStep() {
        Compactor.Merge merge = currentMerge;
        if (merge == null) {
            compactor.updateSpaceAfterRelease();
            currentMerge = compactor.beginNextMerge();
        } else if (merge.shard().isDeleted) {
            endMerge(merge);
        } else {
            try {
                if (verification == null) {
                    continueMerge(merge);
                } else {
                    continueVerification(merge, verification);
                }
            } catch (StoreException e) {
                if (e.isCorruption()) {
                    LOG.error("Compaction found damaged data in shard={}", merge.shard().id, e);
                    merge.shard().corruption = e;
                } else if (e.isDiskFull() && compactor.tryPostponeMerge(merge)) {
                    LOG.warn("Postponed a merge of shard={}: {}", merge.shard().id, e.getMessage());
                } else {
                    throw e;
                }
                endMerge(merge);
                context.file().truncateFreeSpace();
            }
        }
    }

    private void continueMerge(Compactor.Merge merge) {
        if (merger == null) {
            merger = RunMerger.createMerge(context, merge, scratch);
        }
        long previousBytes = merger.getWorkBytes();
        boolean isFinished = merger.mergeNextEntries();
        try (var unused = context.lock().acquire()) {
            compactor.recordStep(merge, merger.getWorkBytes() - previousBytes);
        }
        if (isFinished) {
            Run output = merger.finishRun(compactedBytes);
            merger = null;
            if (merge.shard().isRestore) {
                long reclaimedExpiry = merge.inputs().get(0).getReclaimedExpiry();
                verification = new Verification(
                        output, new RunComparison(context.hasher(), merge.inputs(), output, reclaimedExpiry));
            } else {
                compactor.installOutput(merge, output);
                if (merge.hidingRuns().isEmpty()) {
                    endMerge(merge);
                } else {
                    currentMerge = compactor.continuePurge(merge);
                }
            }
        }
    }

    /** Reads the inputs a second time, and the output as it is stored. A restore merges all runs, so none is older. */
    private void continueVerification(Compactor.Merge merge, Verification current) {
        RunComparison.Result result;
        ReadEpochs.Epoch epoch = context.readEpochs().beginRead();
        try {
            result = current.comparison().compareNextKeys(context.getSizes().stepEntryCount(), List.of());
        } finally {
            context.readEpochs().endRead(epoch);
        }
        if (result == RunComparison.Result.EQUAL) {
            verification = null;
            compactor.installOutput(merge, current.output());
            endMerge(merge);
        } else if (result != RunComparison.Result.UNFINISHED) {
            throw StoreException.createCorruption("the merged run of a restore differs from its inputs");
        }
    }

    private void endMerge(Compactor.Merge merge) {
        if (merger != null) {
            merger.abortRun();
        }
        if (verification != null) {
            context.runs().releaseRuns(Stream.ofNullable(verification.output()).toList());
        }
        merger = null;
        verification = null;
        currentMerge = null;
        compactor.endMerge(merge);
    }
}
