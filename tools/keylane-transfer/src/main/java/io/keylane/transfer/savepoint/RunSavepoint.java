package io.keylane.transfer.savepoint;

import io.keylane.admin.ProgressReporter;
import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.transfer.editor.ErasedKeys;
import io.keylane.transfer.load.ImportSession;
import io.keylane.transfer.session.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a savepoint that consists of runs. */
final class RunSavepoint implements Savepoint {
    /** Returns the manifest as it is stored now. */
    interface ManifestReader {
        SavepointManifest readManifest() throws IOException;
    }

    private final RunSource source;
    private final SavepointManifest manifest;
    private final SavepointRuns runs;
    private final String restoreProgress;
    private final ManifestReader manifestReader;
    private final @Nullable Path workDirectory;
    private final SavepointLock lock;

    /** A load continues an earlier one with the same {@code inputChecksum}. */
    RunSavepoint(
            RunSource source,
            SavepointManifest manifest,
            long inputChecksum,
            ManifestReader manifestReader,
            @Nullable Path workDirectory,
            SavepointLock lock)
            throws IOException {
        this.lock = lock;
        this.workDirectory = workDirectory;
        this.source = source;
        this.manifest = manifest;
        runs = source.runs();
        this.manifestReader = manifestReader;
        // A damaged list must fail before the load.
        PendingErasures.readErasures(source.storage(), manifest);
        restoreProgress = "runs " + inputChecksum;
        source.storage().checkRunSizes(runs);
    }

    @Override
    public SavepointManifest getManifest() {
        return manifest;
    }

    @Override
    public void verifyBlocks() throws IOException {
        ProgressReporter progress = new ProgressReporter("Verifying");
        double totalBytes = (double) Arrays.stream(runs.sumShardBytes()).sum();
        AtomicLong verifiedBytes = new AtomicLong();
        List<Futures.Task> tasks = new ArrayList<>();
        for (int shard = 0; shard < runs.shards().size(); shard++) {
            for (SavepointRuns.SavedRun run : runs.shards().get(shard)) {
                int runShard = shard;
                tasks.add(() -> source.storage().verifyRun(runShard, run, source.key(), byteCount -> {
                    synchronized (progress) {
                        progress.recordProgress((double) verifiedBytes.addAndGet(byteCount) / totalBytes, byteCount);
                    }
                }));
            }
        }
        Futures.runTasks(tasks, source.storage().getReaderCount());
    }

    @Override
    public List<ErasedKeys> listErasedKeys() throws IOException {
        return readPendingErasures().keys();
    }

    @Override
    public String findLastErasureId() throws IOException {
        List<String> erasureIds = readPendingErasures().erasureIds();
        return erasureIds.isEmpty() ? "" : erasureIds.get(erasureIds.size() - 1);
    }

    /**
     * Not every storage has locks, so an erasure may have changed the manifest since it was opened. A later erasure in the restoring cluster
     * finds the unfinished restore.
     */
    private PendingErasures readPendingErasures() throws IOException {
        SavepointManifest current = manifestReader.readManifest();
        if (!runs.equals(current.runs())) {
            throw new StartupException(
                    "Another command has rewritten %s meanwhile: repeat this one".formatted(source.storage()));
        }
        return PendingErasures.readErasures(source.storage(), current);
    }

    @Override
    public boolean seekProgress(String progress, int keyGroupCount) {
        return progress.isEmpty() || progress.equals(restoreProgress);
    }

    /** The job continues after the savepoint's epoch, because the positions of list elements contain epochs. */
    @Override
    public void loadState(ImportSession session) throws IOException {
        long epoch = manifest.checkpoint().epoch() + 1;
        CheckpointId checkpoint = session.grant().progress().isEmpty()
                ? session.awaitStep(
                        session.submitCommit(editor -> editor.commitWithoutSegments(epoch, restoreProgress)))
                : session.grant().completed();
        String address = source.storage().getAbsoluteAddress();
        long manifestChecksum = manifest.computeChecksum();
        restoreShards(
                session,
                placement -> new TransferPlan(
                        true,
                        session.grant().jobId(),
                        checkpoint,
                        placement,
                        address,
                        null,
                        runs.wrappedKey(),
                        RunFile.COMPRESSOR_VERSION,
                        Long.MIN_VALUE,
                        manifestChecksum));
    }

    private void restoreShards(ImportSession session, Function<Placement, TransferPlan> planFactory)
            throws IOException {
        TransferPlan plan = planFactory.apply(session.readPlacement());
        AtomicInteger sharedVersion = new AtomicInteger(plan.placement().version());
        try (TransferGroup group = workDirectory == null ? null : TransferGroup.createGroup(workDirectory, plan)) {
            new RestoreScheduler(session.access(), plan, source, group, new AtomicLong()).restoreShards(() -> {
                Placement placement = session.readPlacement();
                if (group != null && sharedVersion.getAndSet(placement.version()) != placement.version()) {
                    group.writePlan(planFactory.apply(placement));
                }
                return Optional.of(placement);
            });
            if (group != null) {
                group.finishTransfer();
            }
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
