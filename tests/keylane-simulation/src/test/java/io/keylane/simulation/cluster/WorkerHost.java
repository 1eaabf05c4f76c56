package io.keylane.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.CheckpointMode;
import io.keylane.engine.worker.PreparedJob;
import io.keylane.engine.worker.ReplayToolEnvironment;
import io.keylane.engine.worker.Worker;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ControlMessage.WorkerPhase;
import io.keylane.protocol.testing.SimulatedNode;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Worker}. */
public final class WorkerHost extends Host {
    private static final Duration RESTART_DELAY = Duration.ofSeconds(1);
    private static final String UNALIGNED_REFUSAL = "has ended at an unaligned checkpoint";

    private final TestCluster cluster;
    private final CheckedJob job;
    private @Nullable Worker worker;
    private boolean isDestinationReachable = true;
    private boolean isRefused;
    private int processVersion;
    boolean isReplayTool;
    private MeterRegistry meters = new SimpleMeterRegistry();

    WorkerHost(TestCluster cluster, CheckedJob job, String name) {
        super(cluster.getSimulation(), name);
        this.job = job;
        this.cluster = cluster;
        addLoopDelay("output", cluster.getConfiguration().maxPublishDelay());
        cluster.getNetwork().addInterceptor((senderName, receiverName, message) -> {
            if (message instanceof ControlMessage.WorkerRegistration registration && senderName.equals(name)) {
                job.versionsByFingerprint.putIfAbsent(registration.exchangeFingerprint(), processVersion);
            }
            return message;
        });
    }

    @Override
    void startProcess(SimulatedNode node) {
        isRefused = false;
        processVersion = job.version;
        meters = new SimpleMeterRegistry();
        ClusterConfiguration configuration = cluster.getConfiguration();
        worker = new Worker(
                isReplayTool ? new ReplayToolEnvironment(node) : node,
                TestCluster.COORDINATOR_ENDPOINTS,
                prepareJob(),
                cluster.hasLocalRecovery ? prepareJob() : null,
                configuration.worker(),
                meters,
                this::handleRefusal);
        node.getMainLoop().execute(worker::start);
    }

    @Override
    boolean canStart() {
        return !job.isSuspended;
    }

    /** Returns whether the last process has exited after a valid refusal, and awaits its restart. */
    public boolean isRefused() {
        return isRefused;
    }

    public MeterRegistry getMeters() {
        return meters;
    }

    public void setDestinationReachable(boolean isReachable) {
        isDestinationReachable = isReachable;
    }

    /** Ends the process as SIGTERM does, and then runs {@code onExit}. That never happens if it crashes before. */
    public void terminate(Runnable onExit) {
        SimulatedNode node = findNode();
        if (node != null) {
            node.getMainLoop().execute(() -> worker.leaveJob()
                    .thenRun(() -> {
                        kill();
                        onExit.run();
                    })
                    .isDone());
        }
    }

    /** A worker for which no key group is left, or whose version is replaced, exits, and a supervisor restarts it. */
    private void handleRefusal(String reason) {
        if (isReplayTool) {
            retire();
            isRefused = true;
            return;
        }
        EpochVector vector = job.getChecker().findJob() == null
                ? null
                : job.getChecker().findJob().recoveryPoint().findLoggedVector();
        if (vector != null && reason.contains(UNALIGNED_REFUSAL)) {
            // The operator follows the message.
            job.version = job.versionsByFingerprint.get(vector.exchangeFingerprint());
            job.isRolledBack = true;
        }
        boolean isElastic =
                cluster.getConfiguration().coordinator().checkpoints().mode() != CheckpointMode.ALIGNED;
        assertThat(reason)
                .as("reason for refusing %s", getName())
                .containsAnyOf(
                        "more tasks than its keyGroupCount",
                        isElastic && job.versionsByFingerprint.size() > 1 ? UNALIGNED_REFUSAL : "more tasks",
                        job.version > 0 || job.isRolledBack ? "shared arguments differ" : "more tasks",
                        processVersion < job.version || job.isRolledBack ? "with another version" : "more tasks");
        kill();
        isRefused = true;
        cluster.getSimulation().schedule(RESTART_DELAY.toNanos(), this::start);
    }

    private PreparedJob prepareJob() {
        return PreparedJob.prepareJob(
                        job.createProgram(() -> worker.getPhase() == WorkerPhase.COLD, () -> isDestinationReachable),
                        List.of("version-" + job.version),
                        cluster.getConfiguration().tasksPerWorker())
                .withName(job.name);
    }
}
