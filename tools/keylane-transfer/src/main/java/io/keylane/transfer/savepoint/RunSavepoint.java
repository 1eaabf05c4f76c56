package io.keylane.transfer.savepoint;

import io.keylane.admin.ProgressReporter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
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

/** Reads a savepoint that consists of {@link RunFile}s. */
final class RunSavepoint implements Savepoint {
    private final Path directory;
    private final SavepointManifest manifest;
    private final SavepointRuns runs;
    private final String restoreProgress;
    private final @Nullable Path workDirectory;
    private final SavepointLock lock;

    RunSavepoint(
            Path directory,
            SavepointManifest manifest,
            SavepointRuns runs,
            @Nullable Path workDirectory,
            SavepointLock lock)
            throws IOException {
        this.lock = lock;
        this.workDirectory = workDirectory;
        this.directory = directory;
        this.manifest = manifest;
        this.runs = runs;
        restoreProgress = "runs " + manifest.computeChecksum();
        runs.checkFileSizes(directory);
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
                Path path = RunFile.getPath(directory, shard, run.parseId());
                tasks.add(() -> RunFile.readPages(path, run.parseId(), (page, partIndex) -> {
                    synchronized (progress) {
                        progress.recordProgress(
                                (double) verifiedBytes.addAndGet(page.countBytes()) / totalBytes, page.countBytes());
                    }
                }));
            }
        }
        Futures.runTasks(tasks, Runtime.getRuntime().availableProcessors());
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
        restoreShards(
                session,
                placement -> new TransferPlan(
                        true,
                        session.grant().jobId(),
                        checkpoint,
                        placement,
                        directory,
                        null,
                        RunFile.COMPRESSOR_VERSION,
                        Long.MIN_VALUE));
    }

    private void restoreShards(ImportSession session, Function<Placement, TransferPlan> planFactory)
            throws IOException {
        TransferPlan plan = planFactory.apply(session.readPlacement());
        AtomicInteger sharedVersion = new AtomicInteger(plan.placement().version());
        try (TransferGroup group = workDirectory == null ? null : TransferGroup.createGroup(workDirectory, plan)) {
            new RestoreScheduler(session.access(), plan, runs, group, new AtomicLong()).restoreShards(() -> {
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
