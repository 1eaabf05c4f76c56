package io.keylane.store.lsm;

import io.keylane.store.BackgroundTask;
import io.keylane.store.StoreException;
import io.keylane.store.run.Run;
import io.micrometer.core.instrument.Counter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes the merges that the {@link Compactor} chooses, one at a time. */
final class MergeTask implements BackgroundTask {
    private static final Logger LOG = LoggerFactory.getLogger(MergeTask.class);

    private final StoreContext context;
    private final Compactor compactor;
    private final Counter compactedBytes;
    private final RunMerger.Scratch scratch = new RunMerger.Scratch();
    private volatile Compactor.@Nullable Merge currentMerge;
    private @Nullable RunMerger merger;

    MergeTask(StoreContext context, Compactor compactor) {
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
        return compactor.canBeginMerge() ? NOW : NEVER;
    }

    @Override
    public void runStep() {
        Compactor.Merge merge = currentMerge;
        if (merge == null) {
            currentMerge = compactor.beginNextMerge();
        } else if (merge.shard().isDeleted) {
            endMerge(merge);
        } else {
            try {
                continueMerge(merge);
            } catch (StoreException e) {
                if (!e.isCorruption()) {
                    throw e;
                }
                LOG.error("Compaction found damaged data in shard={}", merge.shard().id, e);
                merge.shard().corruption = e;
                endMerge(merge);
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
            compactor.installOutput(merge, output);
            endMerge(merge);
        }
    }

    private void endMerge(Compactor.Merge merge) {
        if (merger != null) {
            merger.abortRun();
        }
        merger = null;
        currentMerge = null;
        compactor.endMerge(merge);
    }
}
