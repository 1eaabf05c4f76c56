package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.JobState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ShardCapacityTest {
    private static ScriptedCluster createCluster(int nodeCount, int maxShardCount, int keyGroupCount) {
        var cluster = new ScriptedCluster(
                1, nodeCount, CoordinatorSettings.Timeouts.DEFAULTS.shardMoveDelay(), keyGroupCount);
        cluster.storageNodes.get(1).maxShardCount = maxShardCount;
        return cluster;
    }

    @ParameterizedTest
    @CsvSource({"3,0,2,1024", "3,704,2,88", "6,704,2,176", "3,128,2,64", "3,704,40,160", "3,20000,2,1024"})
    void choosesKeyGroupsForSmallestNode(int nodeCount, int maxShardCount, int taskCount, int expectedCount) {
        var cluster = createCluster(nodeCount, maxShardCount, CoordinatorSettings.AUTOMATIC_KEY_GROUP_COUNT);
        cluster.startWorkers().forEach(worker -> worker.taskCount = taskCount);
        cluster.runUntilState(JobState.RUNNING, 1);

        assertThat(cluster.getJob().placement().getShardCount()).isEqualTo(expectedCount);
    }

    @Test
    void refusesJobUntilNodeHasMemoryForItsShards() {
        var cluster = createCluster(3, 716, 1026);
        List<ScriptedWorker> workers = cluster.startWorkers();
        cluster.runForMillis(5000);

        assertThat(cluster.getJob()).isNull();
        assertThat(workers).allSatisfy(worker -> assertThat(worker.refusal)
                .contains("'storage-1'", "716 shards", "keyGroupCount=1026", "job.key-groups"));

        cluster.storageNodes.get(1).maxShardCount = 1026;
        cluster.runForMillis(1000);
        cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 1);
    }

    @Test
    void keepsExistingJobOnNodeWithLessMemory() {
        var cluster = createCluster(3, 0, 200);
        cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 1);
        cluster.storageNodes.get(1).maxShardCount = 128;
        cluster.runForMillis(1000);

        cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 2);
    }
}
