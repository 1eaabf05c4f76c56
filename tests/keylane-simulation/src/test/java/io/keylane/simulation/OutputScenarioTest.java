package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.simulation.cluster.Host;
import io.keylane.simulation.cluster.SimulatedDestination.Outcome;
import io.keylane.simulation.cluster.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OutputScenarioTest extends Scenario {
    @Test
    void losesNoOutputInLongDestinationOutage() {
        startJob();
        cluster.getDestination().setAvailable(false);
        runUntilNextAttempt();
        cluster.getSimulation().runFor(Duration.ofMinutes(3));
        assertThat(cluster.getChecker().getUnpublishedCount()).isPositive();

        cluster.getDestination().setAvailable(true);
        cluster.waitUntilCaughtUp();
    }

    @Test
    void publishesOnceAfterKillBetweenCheckpointAndPublicationAndLongDowntime() {
        startJob();
        runWithInputUntil(() -> cluster.getChecker().getUnpublishedCount() > 0);
        cluster.getWorkers().forEach(Host::kill);
        cluster.getSimulation().runFor(Duration.ofMinutes(20));
        assertThat(cluster.getChecker().getUnpublishedCount()).isPositive();

        cluster.startHosts();
        cluster.waitUntilCaughtUp();
    }

    @ParameterizedTest
    @EnumSource(names = {"REPLY_LOST", "DELAYED", "ABANDONED"})
    void publishesOnceAfterAmbiguousCommit(Outcome outcome) {
        startJob();
        for (int round = 0; round < 5; round++) {
            cluster.getDestination().setNextOutcome(outcome);
            runUntilNextAttempt();
            cluster.waitUntilCaughtUp();
        }
    }

    @Test
    void abortsOpenTransactionOfRemovedWorker() {
        startJob();
        getWorker(0).addLoopDelay("output", Duration.ofSeconds(2));
        cluster.getDestination().setNextOutcome(Outcome.ABANDONED);
        runWithInputUntil(() -> cluster.getDestination().hasOpenTransaction());
        getWorker(1).retire();
        cluster.waitUntilCaughtUp();

        assertThat(cluster.getJobRecord().attempt().workers()).hasSize(1);
        assertThat(cluster.getDestination().hasOpenTransaction()).isFalse();
    }

    @Test
    void skipsNoOutputOfJobThatIsCreatedAgainUnderItsName() {
        startJob();
        cluster = new TestCluster(new SimulatedCluster(2), cluster.getConfiguration(), cluster.getDestination());
        startJob();
        getWorker(0).kill();
        runUntilNextAttempt();
        cluster.waitUntilCaughtUp();

        assertThat(cluster.getChecker().getPublishedCount()).isPositive();
    }
}
