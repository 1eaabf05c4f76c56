package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.JobState;
import io.keylane.protocol.DiskUsage;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.ControlMessage.RegistrationRefusal;
import io.keylane.protocol.message.ControlMessage.ScrubReport;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import io.keylane.protocol.testing.SimulatedNode;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class DuplicateStorageNodeTest {
    private static final String NAME = "storage-0";
    private static final NodeEndpoint FIRST_ENDPOINT = SimulatedNode.createEndpoint(NAME);
    private static final NodeEndpoint SECOND_ENDPOINT = new NodeEndpoint(NAME, "other-host", 1);
    private static final long FIRST_INCARNATION = 1;
    private static final long SECOND_INCARNATION = 2;

    private final ScriptedCluster cluster = new ScriptedCluster(3, 3, Duration.ofMinutes(10));
    private final Set<Long> refusedIncarnations = new HashSet<>();

    @BeforeEach
    void startJob() {
        cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 1);
        cluster.simulation.getNetwork().addInterceptor((sender, receiver, message) -> {
            if (message instanceof RegistrationRefusal refusal) {
                refusedIncarnations.add(refusal.incarnation());
            }
            return message;
        });
    }

    @Test
    void refusesSecondProcessAndNeverPublishesItsAddress() {
        int placementVersion = cluster.getJob().placement().version();

        sendReportsOfSecondProcess(SECOND_ENDPOINT);

        assertThat(refusedIncarnations).containsExactly(SECOND_INCARNATION);
        assertThat(cluster.getJob().placement().version()).isEqualTo(placementVersion);
    }

    @Test
    void refusesEarlierOfTwoProcessesWithOneAddress() {
        sendReportsOfSecondProcess(FIRST_ENDPOINT);

        assertThat(refusedIncarnations).containsExactly(FIRST_INCARNATION);
    }

    @Test
    void acceptsProcessAtNewAddressOnceFirstIsSilent() {
        cluster.crashNode(NAME);

        sendReportsOfSecondProcess(SECOND_ENDPOINT);

        assertThat(refusedIncarnations).isEmpty();
        assertThat(cluster.getJob().placement().nodes()).contains(SECOND_ENDPOINT);
    }

    private void sendReportsOfSecondProcess(NodeEndpoint endpoint) {
        for (int round = 0; round < 50; round++) {
            cluster.getLeader().handleDisconnect(NAME);
            cluster.getLeader()
                    .handleMessage(
                            NAME,
                            new StorageReport(
                                    endpoint,
                                    "",
                                    SECOND_INCARNATION,
                                    List.of(),
                                    0,
                                    "",
                                    ScrubReport.EMPTY,
                                    List.of(),
                                    DiskUsage.UNKNOWN,
                                    0));
            cluster.runForMillis(100);
        }
    }
}
