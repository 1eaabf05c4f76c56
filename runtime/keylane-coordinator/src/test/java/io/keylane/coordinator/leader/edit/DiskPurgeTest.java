package io.keylane.coordinator.leader.edit;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.EditMessage.PurgeRequest;
import io.keylane.protocol.message.EditMessage.PurgeResponse;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class DiskPurgeTest {
    @Test
    void overwritesFreeSpaceOnlyAfterRoundWithoutRewrite() {
        SimulatedCluster cluster = new SimulatedCluster(1);
        SimulatedNode node = cluster.startNode("storage-0");
        Map<Long, Integer> shardCountsByRound = new LinkedHashMap<>();
        node.getTransport().setHandler((senderName, message) -> {
            PurgeRequest request = (PurgeRequest) message;
            shardCountsByRound.put(request.purgeId(), request.shards().length);
            node.getTransport()
                    .sendMessage(senderName, new PurgeResponse(request.purgeId(), "", shardCountsByRound.size() <= 2));
        });
        SimulatedNode leader = cluster.startNode("leader");
        var purge = new DiskPurge(
                leader, 1, List.of("storage-0"), CheckpointId.INITIAL, new int[] {7}, List.of(), new int[0]);
        leader.getTransport().setHandler(purge);

        CompletableFuture<Boolean> result = purge.startPurge();
        cluster.runUntil(result::isDone, Duration.ofSeconds(10));

        assertThat(shardCountsByRound.values()).containsExactly(1, 1, 1, 0);
    }
}
