package io.keylane.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.keylane.coordinator.leader.Leader;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.Command;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.engine.model.Program;
import io.keylane.engine.output.OutputSuccession;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.message.EditMessage.EditGrant;
import io.keylane.protocol.message.EditMessage.ImportPlan;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.stateclient.PageReader;
import io.keylane.transfer.editor.EditException;
import io.keylane.transfer.editor.ErasedKeys;
import io.keylane.transfer.editor.ErasureSearch;
import io.keylane.transfer.editor.KeyEraser;
import io.keylane.transfer.editor.ShardEntries;
import io.keylane.transfer.editor.StateEditor;
import io.keylane.transfer.editor.ToolReaders;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An operator who upgrades the first job, erases its keys, and replaces it by a restore of its own savepoint, while
 * faults go on. Tools are killed at random and run again, until the operation succeeds. One runs at a time.
 */
public final class StateOperations {
    private static final long POLL_NANOS = Duration.ofMillis(20).toNanos();

    /** The polls without progress after which a request is made again, or a stop is given up. */
    private static final int TIMEOUT_POLL_COUNT = 100;

    private static final int MAX_EPOCH_COUNT = 5;

    private final TestCluster cluster;
    private final CheckedJob job;
    private final RandomGenerator random;
    private @Nullable SimulatedNode tool;
    private int toolCount;
    private boolean isBusy;
    private boolean isAwaitingStop;
    private boolean isFinishing;
    private boolean hasSearchRounds;

    public StateOperations(TestCluster cluster) {
        this.cluster = cluster;
        this.job = cluster.getJobs().get(0);
        this.random = cluster.getSimulation().createRandom();
        cluster.getLog().addCommitObserver(this::handleCommit);
    }

    /** Lets each erasure search for up to two rounds while the job runs. */
    public void enableSearchRounds() {
        hasSearchRounds = true;
    }

    public boolean isBusy() {
        return isBusy;
    }

    /** Ends all workers as SIGTERM does. Those that start from now on have another version. */
    public void upgradeJob() {
        job.version++;
        cluster.getWorkers()
                .forEach(
                        worker -> worker.terminate(() -> cluster.getSimulation().schedule(0, worker::start)));
    }

    public void eraseKey() {
        if (beginOperation()) {
            runErasure(Program.formatKey(random.nextInt(3)));
        }
    }

    /** Stops the job, saves it, and restores the savepoint in its place. Its output must continue exactly. */
    public void restoreJob() {
        if (beginOperation()) {
            isAwaitingStop = true;
            var stop = cluster.callLeader(leader -> leader.stopJob(job.name));
            cluster.getSimulation().schedule(TIMEOUT_POLL_COUNT * POLL_NANOS, () -> {
                stop.cancel(false);
                if (isAwaitingStop) {
                    isAwaitingStop = false;
                    isBusy = false;
                }
            });
        }
    }

    private boolean beginOperation() {
        boolean canBegin = !isBusy && job.getChecker().getCompleted().epoch() > 0;
        isBusy |= canBegin;
        return canBegin;
    }

    private void handleCommit(Command command) {
        if (isAwaitingStop
                && command.jobName().equals(job.name)
                && command.change() instanceof Change.HaltJob halt
                && halt.lifecycle() instanceof Lifecycle.Stopped) {
            isAwaitingStop = false;
            job.isSuspended = true;
            cluster.getSimulation().schedule(0, () -> {
                cluster.getWorkers().forEach(Host::kill);
                takeSavepoint();
            });
        }
    }

    private void takeSavepoint() {
        CompletableFuture<StateExport> export = cluster.startExport();
        pollSavepoint(export, 0, 0);
    }

    private void pollSavepoint(CompletableFuture<StateExport> future, int blockCount, int idlePollCount) {
        StateExport export = future.isDone() && !future.isCompletedExceptionally() ? future.join() : null;
        if (export != null && export.isFinished()) {
            export.kill();
            runImport(export);
        } else if (idlePollCount == TIMEOUT_POLL_COUNT) {
            future.cancel(false);
            if (export != null) {
                export.kill();
            }
            takeSavepoint();
        } else {
            int newCount = export == null ? 0 : export.blocks.size();
            if (export != null) {
                renewPin(export.pin.checkpoint());
            }
            cluster.getSimulation()
                    .schedule(
                            POLL_NANOS,
                            () -> pollSavepoint(future, newCount, newCount > blockCount ? 0 : idlePollCount + 1));
        }
    }

    private void renewPin(CheckpointId pin) {
        runOnLeader(leader -> leader.renewPin(job.name, pin));
    }

    private void runImport(StateExport savepoint) {
        PinnedCheckpoint pin = savepoint.pin;
        if (!job.getChecker().hasJobId(pin.jobId())) {
            job.isSuspended = false;
            cluster.getWorkers().forEach(Host::start);
            isBusy = false;
            return;
        }
        String instanceId = new UUID(random.nextLong(), random.nextLong()).toString();
        StateEditor editor = startEditor(new ImportPlan(
                instanceId,
                pin.keyGroupWatermarks().length,
                pin.positions(),
                pin.catalog(),
                true,
                pin.eventTime(),
                pin.formerPartitionCounts(),
                0));
        superviseTool(
                editor.startEdit().thenCompose(grant -> writeBlocks(editor, grant, savepoint.blocks)
                        .thenCompose(checkpoint -> {
                            var succession = new OutputSuccession(
                                    job.destination, pin.jobInstanceId(), pin.checkpoint(), pin.streamCount());
                            assertThat(succession.findRepeatedOutput(grant.instanceId(), true))
                                    .isNull();
                            // A second tool that started now could replace the restored job once more.
                            isFinishing = true;
                            return editor.finishEdit(pin.keyGroupWatermarks());
                        })),
                () -> runImport(savepoint),
                () -> runImport(savepoint));
    }

    private static CompletableFuture<CheckpointId> writeBlocks(
            StateEditor editor, EditGrant grant, List<StateExport.Block> blocks) {
        CompletableFuture<CheckpointId> commit = CompletableFuture.completedFuture(grant.completed());
        int step = blocks.size() / MAX_EPOCH_COUNT + 1;
        for (int start = grant.progress().isEmpty() ? 0 : Integer.parseInt(grant.progress());
                start < blocks.size();
                start += step) {
            ShardEntries entries = new ShardEntries();
            blocks.subList(start, Math.min(blocks.size(), start + step))
                    .forEach(block -> entries.getWriter(block.shard()).writeBytes(block.entries()));
            commit = editor.writeEpoch(entries.takeEntries(), Integer.toString(start + step));
        }
        return commit;
    }

    private void runErasure(String key) {
        List<byte[]> keys = List.of(key.getBytes(UTF_8));
        long hashSeed = hasSearchRounds ? random.nextLong() : toolCount;
        var target =
                new ErasedKeys.Target(Program.FIRST_OPERATOR, "", ErasedKeys.KeyDigest.computeDigests(hashSeed, keys));
        runRounds(
                key,
                new ErasureSearch(new ErasedKeys(hashSeed, List.of(target)), keys),
                hasSearchRounds ? random.nextInt(3) : 0);
    }

    /** A round that times out is abandoned. */
    private void runRounds(String key, ErasureSearch search, int roundCount) {
        if (roundCount == 0) {
            deleteEntries(key, search);
            return;
        }
        SimulatedNode node = cluster.getSimulation().startNode("tool-" + toolCount++);
        CompletableFuture<PinnedCheckpoint> pinRequest = cluster.callLeader(leader -> leader.pinCheckpoint(job.name));
        CompletableFuture<Boolean> round = pinRequest.thenComposeAsync(
                pin -> {
                    runOnLeader(leader -> leader.releasePin(job.name, pin.checkpoint()));
                    PageReader reader = ToolReaders.openReader(
                            node, pin, cluster.getConfiguration().worker().client());
                    return search.runRound(
                            new ErasureSearch.Source(reader, pin.checkpoint(), pin.catalog(), pin.placement()), 0);
                },
                node.getMainLoop());
        cluster.getSimulation().schedule(TIMEOUT_POLL_COUNT * POLL_NANOS, () -> round.complete(false));
        var unused = round.whenComplete(
                (isComplete, failure) -> cluster.getSimulation().schedule(random.nextLong(10 * POLL_NANOS), () -> {
                    pinRequest.cancel(false);
                    node.crash();
                    runRounds(key, search, roundCount - 1);
                }));
    }

    /** The purge trims logs early. It never ends if a node is lost, so the run checks only that it does no harm. */
    private void deleteEntries(String key, ErasureSearch search) {
        StateEditor editor = startEditor(null);
        String erasureId = "erasure-" + toolCount;
        superviseTool(
                editor.startEdit().thenCompose(grant -> {
                    job.getChecker().expectErasure(grant.attempt(), Program.FIRST_OPERATOR, key);
                    return KeyEraser.eraseKeys(editor, search, grant.catalog(), 0, 1, "")
                            .thenCompose(deletion -> editor.finishEdit(new long[0]))
                            .thenAccept(checkpoint -> runOnLeader(leader -> leader.getErasures()
                                    .tryAddErasure(erasureId, job.name, grant.jobId(), checkpoint, new BitSet())));
                }),
                () -> runErasure(key),
                () -> isBusy = false);
    }

    private void runOnLeader(Consumer<Leader> action) {
        var unused = cluster.callLeader(
                leader -> CompletableFuture.completedFuture(leader).thenAccept(action));
    }

    private StateEditor startEditor(@Nullable ImportPlan plan) {
        tool = cluster.getSimulation().startNode("tool-" + toolCount++);
        isFinishing = false;
        return new StateEditor(
                tool,
                TestCluster.COORDINATOR_ENDPOINTS,
                job.name,
                plan,
                cluster.getConfiguration().worker().client());
    }

    /** Kills a third of the tools early. */
    private void superviseTool(CompletableFuture<?> result, Runnable retry, Runnable onSuccess) {
        pollTool(result, random.nextInt(3) == 0 ? random.nextInt(15) : -1, retry, onSuccess);
    }

    private void pollTool(CompletableFuture<?> result, int pollsUntilKill, Runnable retry, Runnable onSuccess) {
        Throwable failure =
                result.isCompletedExceptionally() ? catchThrowable(result::join).getCause() : null;
        if (failure != null
                && !(failure instanceof InjectedFault)
                && !(failure instanceof EditException edit && edit.isFenced())) {
            throw new AssertionError("A tool has failed", failure);
        } else if (failure != null || (pollsUntilKill == 0 && !result.isDone() && !isFinishing)) {
            tool.crash();
            cluster.getSimulation().schedule(POLL_NANOS, retry);
        } else if (result.isDone()) {
            onSuccess.run();
        } else {
            cluster.getSimulation().schedule(POLL_NANOS, () -> pollTool(result, pollsUntilKill - 1, retry, onSuccess));
        }
    }
}
