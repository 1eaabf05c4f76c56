package io.keylane.launcher.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterPlanTest {
    private static final int BASE_PORT = 9000;

    @Test
    void keepsAnyTwentyNodesWithinHundredPorts() {
        for (int workerCount = 1; workerCount <= 14; workerCount++) {
            ClusterManifest manifest = createPlan(workerCount, 17 - workerCount, BASE_PORT, Map.of(), null)
                    .getManifest();
            assertThat(manifest.nodes().stream().flatMap(node -> node.ports().stream()))
                    .hasSize(40)
                    .doesNotHaveDuplicates()
                    .allMatch(port -> port >= BASE_PORT && port < BASE_PORT + 100);
        }
    }

    @Test
    void keepsPortsAndStorageNodesOnResume() {
        ClusterManifest first = createPlan(1, 5, BASE_PORT, Map.of(), null).getManifest();
        assertThat(createPlan(4, null, null, Map.of(), first).getManifest().nodes())
                .containsAll(first.nodes());
        assertThatThrownBy(() -> createPlan(1, 4, null, Map.of(), first)).hasMessageContaining("--storage-nodes=4");
    }

    @Test
    void refusesPortsOutOfRangeAndDerivedSettings() {
        assertThatThrownBy(() -> createPlan(1, 3, 65_530, Map.of(), null)).hasMessageContaining("--base-port=65530");
        ClusterPlan plan = createPlan(1, 3, BASE_PORT, Map.of("node.port", "1"), null);
        assertThatThrownBy(() -> plan.createSettings(plan.getManifest().findNode("worker-0")))
                .hasMessageContaining("node.port");
    }

    private static ClusterPlan createPlan(
            int workerCount,
            Integer storageNodeCount,
            Integer basePort,
            Map<String, String> settings,
            ClusterManifest previous) {
        var spec = new ClusterSpec(
                "job", List.of(), List.of(), workerCount, 1, storageNodeCount, basePort, "none", settings, Map.of());
        return new ClusterPlan(new ClusterDirectory(Path.of("cluster")), spec, previous);
    }
}
