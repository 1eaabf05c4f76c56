package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.state.Lifecycle;
import io.keylane.protocol.message.ControlMessage.WorkerRegistration;
import io.keylane.protocol.message.EditMessage.ReplayRegistration;
import io.keylane.simulation.cluster.Host;
import io.keylane.simulation.cluster.StateOperations;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A command publishes the output of a job whose workers have crashed at an aligned checkpoint, so that it can edit the state. */
class CrashedJobScenarioTest extends Scenario {
    @BeforeEach
    void crashWithUnpublishedOutput() {
        startJob();
        long endNanos =
                cluster.getSimulation().getNanos() + Duration.ofSeconds(2).toNanos();
        cluster.getWorkers().forEach(worker -> worker.stallLoops("output", endNanos));
        runWithInput(Duration.ofMillis(300));
        cluster.getWorkers().forEach(Host::kill);
        cluster.getSimulation().runFor(Duration.ofSeconds(5));
        assertThat(cluster.getChecker().getUnpublishedCount()).isPositive();
    }

    @Test
    void erasesKeyAfterCommandHasPublishedOutput() {
        Host tool = cluster.startReplayTool();
        cluster.waitUntil(() -> cluster.getJobRecord().lifecycle() instanceof Lifecycle.Stopped, "the command ends");
        tool.retire();
        assertThat(cluster.getChecker().getUnpublishedCount()).isZero();

        var operations = new StateOperations(cluster);
        operations.eraseKey();
        cluster.waitUntil(() -> !operations.isBusy(), "the erasure ends");

        assertThat(cluster.getJobRecord().attempt().workers()).isEmpty();
        cluster.startHosts();
        cluster.waitUntilCaughtUp();
    }

    /** The workers stand for those of release 0.4.0, so only the command's second fingerprint equals theirs. */
    @Test
    void acceptsCommandWithReleasedFingerprintOfWorkers() {
        cluster.getNetwork()
                .addInterceptor((sender, receiver, message) -> message instanceof ReplayRegistration tool
                        ? new ReplayRegistration(changeFingerprint(tool.registration()))
                        : message);

        var tool = cluster.startReplayTool();
        cluster.waitUntil(
                () -> tool.isRefused() || cluster.getJobRecord().lifecycle() instanceof Lifecycle.Stopped,
                "the command ends");

        assertThat(cluster.getChecker().getUnpublishedCount()).isZero();
    }

    private static WorkerRegistration changeFingerprint(WorkerRegistration tool) {
        return new WorkerRegistration(
                tool.endpoint(),
                tool.incarnation(),
                tool.taskCount(),
                tool.jobName(),
                "changed",
                tool.hasSink(),
                tool.schemas(),
                tool.startPositions(),
                tool.sinkPartitionCounts(),
                tool.alignedSources(),
                tool.possiblyMovedSources(),
                tool.hasHadAssignment(),
                tool.sequentialSources(),
                tool.boundaries(),
                tool.destinationId(),
                tool.exchangeFingerprint(),
                tool.hasLocalRecovery(),
                tool.sources(),
                tool.broadcasts(),
                tool.uptimeMillis(),
                tool.graphFingerprint(),
                tool.configuredTaskCount());
    }

    @Test
    void refusesCommandOfOtherVersion() {
        new StateOperations(cluster).upgradeJob();
        int attempt = getAttempt();

        cluster.waitUntil(cluster.startReplayTool()::isRefused, "the command is refused");

        assertThat(getAttempt()).isEqualTo(attempt);
    }
}
