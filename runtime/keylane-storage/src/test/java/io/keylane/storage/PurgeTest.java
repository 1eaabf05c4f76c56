package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement.ShardMove;
import io.keylane.protocol.message.EditMessage.JobDeletion;
import io.keylane.protocol.message.EditMessage.PurgeRequest;
import io.keylane.protocol.message.EditMessage.PurgeResponse;
import io.keylane.protocol.testing.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PurgeTest {
    @Test
    void rewritesShardAgainThatItHasCopiedSinceThePreviousRound() {
        StorageCluster cluster = new StorageCluster(1, StorageCluster.SMALL_SETTINGS);
        ModelJob job = new ModelJob(cluster, 1, 2);
        job.runEpochs(3);
        CheckpointId checkpoint = job.state.completed;
        job.runEpochs(3);
        job.state.publishedEpoch = job.state.completed.epoch();
        SimulatedNode tool = cluster.simulation.startNode("tool");
        assertThat(runRound(cluster, tool, 1, checkpoint).hasRewritten()).isTrue();
        assertThat(runRound(cluster, tool, 2, checkpoint).hasRewritten()).isFalse();

        job.state.placement =
                StorageCluster.createPlacement(2, 2, List.of(0, 1, 2), List.of(new ShardMove(0, 2, 3, false)));
        cluster.waitUntilHealthy();

        assertThat(runRound(cluster, tool, 3, checkpoint).hasRewritten()).isTrue();
        assertThat(runRound(cluster, tool, 4, checkpoint).hasRewritten()).isFalse();
    }

    @ParameterizedTest(name = "editCount={0}")
    @ValueSource(ints = {1, 2})
    void deletesLogWithAbortedEpochsAboveTheLastCommit(int editCount) {
        StorageCluster cluster = new StorageCluster(1, StorageCluster.SMALL_SETTINGS);
        ModelJob job = new ModelJob(cluster, 1, 2);
        job.runEpochs(1);
        for (int count = 0; count < 4; count++) {
            job.stageEpoch();
        }
        cluster.runFor(100);
        List<CheckpointId> edits = new ArrayList<>();
        while (edits.size() < editCount) {
            job.startNewAttempt();
            job.runEpochs(1);
            edits.add(job.state.completed);
        }
        job.state.publishedEpoch = job.state.completed.epoch();

        runRound(cluster, cluster.simulation.startNode("tool"), "a", 1, edits.get(0));

        job.isPublishing = false;
        job.runEpochs(5);
        cluster.restartNode("a");
        job.verifyNode("a");
    }

    private static PurgeResponse runRound(
            StorageCluster cluster, SimulatedNode tool, long purgeId, CheckpointId checkpoint) {
        return runRound(cluster, tool, "d", purgeId, checkpoint);
    }

    /** Returns the final response of {@code nodeName}, for shard 0. */
    private static PurgeResponse runRound(
            StorageCluster cluster, SimulatedNode tool, String nodeName, long purgeId, CheckpointId checkpoint) {
        List<PurgeResponse> responses = new ArrayList<>();
        tool.getTransport().setHandler((sender, message) -> responses.add((PurgeResponse) message));
        for (int count = 0;
                count < 100
                        && responses.stream()
                                .noneMatch(response -> response.waitReason().isEmpty());
                count++) {
            tool.getTransport()
                    .sendMessage(nodeName, new PurgeRequest(purgeId, 1, checkpoint, new int[] {0}, new int[0]));
            cluster.runFor(100);
        }
        PurgeResponse response = responses.get(responses.size() - 1);
        assertThat(response.waitReason()).isEmpty();
        return response;
    }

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
