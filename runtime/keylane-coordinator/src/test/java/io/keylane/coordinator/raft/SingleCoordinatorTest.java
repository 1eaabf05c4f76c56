package io.keylane.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SingleCoordinatorTest {
    /** Gateways and storage nodes need the term in order to confirm the leader. */
    @Test
    void reportsItsTermAsLeader(@TempDir Path directory) throws Exception {
        try (var cluster = new RaftCluster(directory, RaftSettings.DEFAULTS, List.of("a"))) {
            cluster.startNode("a");
            RaftCluster.waitUntil("the node leads", () -> cluster.isLeader("a"));

            assertThat(cluster.getCurrentTerm("a")).isPositive();
        }
    }
}
