package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.coordinator.admin.CheckpointsResponse;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.admin.StopResponse;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.PinnedCheckpoint;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CoordinatorRoleTest {
    @Test
    void servesAdminRoutesAcrossLeaderChangeWithTls(@TempDir Path directory) throws Exception {
        try (LoopbackCluster cluster = new LoopbackCluster(directory, true)) {
            ScriptedCluster.COORDINATOR_NAMES.forEach(name -> cluster.startNode(name, new CoordinatorRole()));
            assertThat(cluster.waitForStatus(status -> true).reason()).isEqualTo("Waiting for a worker");
            cluster.startStorageNodes(3);
            cluster.startWorker("worker-0", 12, 2);
            StatusResponse first = cluster.waitForStatus(status -> status.jobState() == JobState.RUNNING
                    && status.lastCheckpoint() != null
                    && status.lastCheckpoint().epoch() > 10);
            assertThat(first.keyGroupCount()).isEqualTo(1032);

            cluster.waitForStatus(
                    status -> ScriptedCluster.COORDINATOR_NAMES.stream().allMatch(cluster::isVerified));
            cluster.stopNode(first.leader());
            cluster.startNode(first.leader(), new CoordinatorRole());
            StatusResponse second = cluster.waitForStatus(
                    status -> status.term() > first.term() && status.jobState() == JobState.RUNNING);
            String leader = second.leader();
            assertThat(second.attempt()).isEqualTo(1);
            assertThat(cluster.getJson(
                                    leader,
                                    "/checkpoints",
                                    Map.of("after", "0-0", "limit", "1000"),
                                    CheckpointsResponse.class)
                            .checkpoints())
                    .contains(first.lastCheckpoint());
            assertThatThrownBy(() ->
                            cluster.getJson(leader, "/checkpoints", Map.of("limit", "-1"), CheckpointsResponse.class))
                    .hasMessageContaining("limit='-1'");

            CheckpointId pin = cluster.postJson(leader, "/pins", Map.of(), PinnedCheckpoint.class)
                    .checkpoint();
            Map<String, String> pinParameters = Map.of("attempt", "1", "epoch", Long.toString(pin.epoch()));
            cluster.postJson(leader, "/pins/renew", pinParameters, Map.class);
            cluster.postJson(leader, "/pins/release", pinParameters, Map.class);
            assertThatThrownBy(() -> cluster.postJson(leader, "/pins/renew", pinParameters, Map.class))
                    .hasMessageContaining("is not pinned");

            // No checkpoint completes without its worker, so this stop times out, and must not take effect later.
            cluster.stopNode("worker-0");
            assertThatThrownBy(() -> cluster.postJson(leader, "/stop", Map.of("timeout_millis", "1000"), Map.class))
                    .hasMessageContaining("did not finish within 1 s");
            cluster.startWorker("worker-0", 12, 2);
            cluster.waitForStatus(status -> status.attempt() > 1 && status.jobState() == JobState.RUNNING);

            StopResponse stop = cluster.postJson(leader, "/stop", Map.of("job", "job"), StopResponse.class);
            assertThat(cluster.waitForStatus(status -> status.jobState() == JobState.STOPPED)
                            .lastCheckpoint()
                            .identifier())
                    .isEqualTo(stop.lastCheckpoint());
            assertThat(cluster.failures).isEmpty();
        }
    }

    @Test
    void namesMissingBackupBeforeClientTimeout(@TempDir Path directory) throws Exception {
        try (LoopbackCluster cluster = new LoopbackCluster(directory, false)) {
            ScriptedCluster.COORDINATOR_NAMES.forEach(name -> cluster.startNode(name, new CoordinatorRole()));
            cluster.startStorageNodes(3);
            cluster.startWorker("worker-0", 12, 2);
            cluster.waitForStatus(status -> status.jobState() == JobState.RUNNING && status.lastCheckpoint() != null);
            cluster.stopNode("storage-1");
            cluster.stopNode("storage-2");
            Thread.sleep(4000); // The leader applies a commit without its backup after 3 s.
            StatusResponse stalled = cluster.waitForStatus(status -> true);
            String leader = stalled.leader();

            assertThatThrownBy(() -> cluster.postJson(leader, "/pins", Map.of(), PinnedCheckpoint.class))
                    .hasMessageContaining("Too few storage nodes have synced the coordinators' backup");

            // No client knows that pin. The status omits the last commit, which has no backup.
            long shownEpoch = Objects.requireNonNull(stalled.lastCheckpoint()).epoch();
            for (long epoch = shownEpoch; epoch < shownEpoch + 10; epoch++) {
                Map<String, String> pin = Map.of("attempt", "" + stalled.attempt(), "epoch", "" + epoch);
                assertThatThrownBy(() -> cluster.postJson(leader, "/pins/renew", pin, Map.class))
                        .hasMessageContaining("is not pinned");
            }
        }
    }
}
