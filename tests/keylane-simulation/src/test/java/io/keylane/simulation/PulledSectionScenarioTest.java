package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.message.StorageMessage.Section;
import io.keylane.protocol.message.StorageMessage.SectionResponse;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.simulation.cluster.ClusterConfiguration;
import io.keylane.simulation.cluster.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two lanes that pull their records from storage. */
class PulledSectionScenarioTest extends Scenario {
    @BeforeEach
    void startLanes() {
        cluster = new TestCluster(
                new SimulatedCluster(1),
                ClusterConfiguration.createDefault().withElasticCheckpoints().withPulledSections());
        startJob();
        runWithInput(Duration.ofSeconds(2));
    }

    @Test
    void needsNoLinkBetweenWorkers() {
        int attempt = getAttempt();
        cluster.getNetwork().partition(List.of("worker-0"), List.of("worker-1"));

        runWithInput(Duration.ofSeconds(10));

        assertThat(getAttempt()).isEqualTo(attempt);
        assertThat(cluster.getInput().countUnreadOffsets()).isLessThan(10);
        assertThat(cluster.getJobRecord().recoveryPoint().vector().computeCursorLag(0))
                .isLessThan(5);
    }

    @Test
    void readsSectionAgainThatReplicaHasChanged() {
        int attempt = getAttempt();
        cluster.getNetwork()
                .addInterceptor((sender, receiver, message) ->
                        message instanceof SectionResponse response && !sender.equals("storage-2")
                                ? changeSections(response)
                                : message);

        runWithInput(Duration.ofSeconds(2));

        cluster.waitUntilCaughtUp();
        assertThat(getAttempt()).isEqualTo(attempt);
    }

    @Test
    void declinesCheckpointsWhileLaneGetsNoSection() {
        Runnable release =
                holdMessages((receiver, message) -> message instanceof SectionResponse && receiver.equals("worker-0"));
        long startEpoch = cluster.getJobRecord().getWorkerEpoch(0);

        runWithInputUntil(() -> cluster.getJobRecord().hasDeclinedCheckpoint());

        assertThat(cluster.getJobRecord().getWorkerEpoch(0) - startEpoch)
                .as("epochs that the lane has closed without a section")
                .isBetween(64L, 70L);
        release.run();
        cluster.waitUntilCaughtUp();
    }

    private static SectionResponse changeSections(SectionResponse response) {
        List<Section> sections = response.sections().stream()
                .map(section -> {
                    byte[] bytes = section.bytes().clone();
                    bytes[bytes.length - 1] = (byte) ~bytes[bytes.length - 1];
                    return new Section(section.shard(), section.epoch(), bytes);
                })
                .toList();
        return new SectionResponse(
                response.client(), response.requestId(), response.status(), sections, response.hasMoreSections());
    }
}
