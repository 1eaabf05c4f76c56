package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.EditMessage.JobDeletion;
import io.keylane.protocol.message.EditMessage.PurgeRequest;
import io.keylane.protocol.message.EditMessage.PurgeResponse;
import io.keylane.protocol.testing.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PurgeTest {
    @Test
    void purgesNodeOutsidePlacementOnlyAfterItHasDeletedTheReplacedJob() {
        StorageCluster cluster = new StorageCluster(1, StorageCluster.SMALL_SETTINGS);
        new ModelJob(cluster, 1, 2).runEpochs(3);
        SimulatedNode tool = cluster.simulation.startNode("tool");
        List<String> waitReasons = new ArrayList<>();
        tool.getTransport().setHandler((sender, message) -> waitReasons.add(((PurgeResponse) message).waitReason()));
        var request = new PurgeRequest(1, 0, CheckpointId.INITIAL, new int[] {0}, new int[] {1});

        tool.getTransport().sendMessage("a", request);
        cluster.runFor(100);
        assertThat(waitReasons).containsExactly("the deletion of jobId=1");

        tool.getTransport().sendMessage("a", new JobDeletion(1));
        for (int count = 0; count < 100 && !waitReasons.contains(""); count++) {
            tool.getTransport().sendMessage("a", request);
            cluster.runFor(10);
        }
        assertThat(waitReasons).contains("");
        assertThat(cluster.disks.get("a").listFiles()).noneMatch(name -> name.startsWith("job-1-"));
    }
}
