package io.keylane.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.health.Connectivity.WorkerView;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ConnectivityTest {
    @ParameterizedTest(name = "isJoint={0}")
    @ValueSource(booleans = {false, true})
    void requiresQuorumInNewReplicaSetOfJointMove(boolean isJoint) {
        List<NodeEndpoint> nodes = IntStream.range(0, 5)
                .mapToObj(index -> new NodeEndpoint("storage-" + index, "host", index))
                .toList();
        var placement =
                new Placement(1, nodes, new int[] {0, 1, 3}, List.of(new Placement.ShardMove(0, 1, 4, isJoint)));
        List<WorkerView> workers = List.of(
                new WorkerView("worker-0", true, List.of(), ""),
                new WorkerView("worker-1", true, List.of("storage-3", "storage-4"), ""));

        assertThat(Connectivity.findSymptoms(workers, "leader", placement, name -> true)
                        .keySet())
                .containsExactlyElementsOf(isJoint ? List.of("worker-1") : List.of());
    }
}
