package io.keylane.simulation.cluster;

import io.keylane.coordinator.CheckpointMode;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.ImportNames;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.engine.model.InputGenerator;
import io.keylane.engine.model.InputLog;
import io.keylane.engine.model.InputRecord;
import io.keylane.engine.model.ProgramJob;
import io.keylane.engine.model.SimulatedService;
import io.keylane.simulation.check.PromiseChecker;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** One job of a cluster, with its own source, destination and {@link PromiseChecker}. */
public final class CheckedJob {
    final String name;
    final InputLog<InputRecord> input;
    final InputGenerator generator;
    final SimulatedDestination destination;

    /** The argument of the workers that start from now on. Two versions never run together. */
    int version;

    final Map<String, Integer> versionsByFingerprint = new HashMap<>();

    /** Whether an upgrade after an unaligned checkpoint was refused, so that {@code version} has been lowered. */
    boolean isRolledBack;

    /** Whether no worker may start. */
    boolean isSuspended;

    private final PromiseChecker checker;
    private boolean isRestoring;
    private final TestCluster cluster;

    CheckedJob(TestCluster cluster, String name, SimulatedDestination destination) {
        this.cluster = cluster;
        this.name = name;
        this.input = new InputLog<>(cluster.getConfiguration().partitionCount());
        this.generator =
                new InputGenerator(input, cluster.getSimulation().createRandom(), cluster.getSimulation()::getNanos);
        this.destination = destination;
        this.checker = new PromiseChecker(
                cluster.getConfiguration().program(),
                generator,
                cluster.getConfiguration().coordinator().checkpoints().mode() != CheckpointMode.ALIGNED);
        cluster.getLog().addCommitObserver(command -> {
            if (command.jobName().equals(name)
                    || (command.change() instanceof Change.FinishImport
                            && ImportNames.toJobName(command.jobName()).equals(name))) {
                checkRevision(command.change());
            }
        });
        destination.setReader(checker::checkVisibleOutputs);
        cluster.getNetwork().addInterceptor(checker);
    }

    /** Announces that the log has lost entries. Until it has the checker's revision again, no checkpoint may complete. */
    public void expectRestoration() {
        isRestoring = !isRestored();
    }

    public boolean isRestoring() {
        return isRestoring;
    }

    private boolean isRestored() {
        JobRecord job = cluster.getLog().getCommittedState().findJob(name);
        JobRecord expected = Objects.requireNonNull(checker.findJob());
        return job != null
                && job.instanceId().equals(expected.instanceId())
                && job.getCompleted().equals(expected.getCompleted())
                && job.recoveryPoint().epochOffset() == expected.recoveryPoint().epochOffset()
                && job.attempt().number() >= expected.attempt().number()
                && job.placement().version() >= expected.placement().version()
                && !(job.lifecycle() instanceof Lifecycle.LogLost);
    }

    private void checkRevision(Change change) {
        isRestoring = isRestoring && !(change instanceof Change.CompleteCheckpoint) && !isRestored();
        if (!isRestoring) {
            checker.checkRevision(cluster.getLog().getCommittedState().findJob(name));
        }
    }

    public PromiseChecker getChecker() {
        return checker;
    }

    public SimulatedDestination getDestination() {
        return destination;
    }

    boolean isCaughtUp() {
        return checker.isCaughtUp() && !destination.hasOpenTransaction();
    }

    /** Returns the job for one worker process. */
    ProgramJob createProgram(BooleanSupplier isWarmingUp, BooleanSupplier isDestinationReachable) {
        return new ProgramJob(
                cluster.getConfiguration().program(),
                input.createView(isWarmingUp),
                destination.createView(isDestinationReachable),
                cluster::failIfRequested,
                new SimulatedService(cluster.getSimulation()));
    }
}
