package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.simulation.cluster.ClusterConfiguration;
import io.keylane.simulation.cluster.TestCluster;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The system properties {@code workers} and {@code storage-nodes} set the size of the cluster. The counts are logged at level info. */
class ControlTrafficScenarioTest extends Scenario {
    private static final Logger LOG = LoggerFactory.getLogger(ControlTrafficScenarioTest.class);
    private static final int WORKER_COUNT = Integer.getInteger("workers", 12);
    private static final int STORAGE_NODE_COUNT = Integer.getInteger("storage-nodes", WORKER_COUNT / 6 * 3);
    private static final int TASKS_PER_WORKER = 10;
    private static final int CHECKPOINT_COUNT = 20;

    @Test
    void exchangesControlMessagesPerNodeAndNotPerTask() {
        cluster = new TestCluster(new SimulatedCluster(1), createConfiguration());
        startJob();
        Map<String, Integer> messageCounts = countLeaderMessages();

        for (int count = 0; count < CHECKPOINT_COUNT; count++) {
            runUntilNextCheckpoint();
        }

        LOG.info("The leader's messages in {} checkpoints: {}", CHECKPOINT_COUNT, messageCounts);
        assertThat(cluster.getJobRecord().attempt().getTaskCount()).isEqualTo(WORKER_COUNT * TASKS_PER_WORKER);
        assertThat(messageCounts.values().stream().mapToInt(Integer::intValue).sum() / CHECKPOINT_COUNT)
                .as("messages per checkpoint of %s", messageCounts)
                .isLessThan(10 * WORKER_COUNT + 5 * STORAGE_NODE_COUNT);
    }

    @Test
    void exchangesNoMessagePerEpochWhileLanesCommit() {
        cluster = new TestCluster(new SimulatedCluster(1), createConfiguration().withElasticCheckpoints());
        startJob();
        runWithInput(Duration.ofMillis(500));
        Map<String, Integer> messageCounts = countLeaderMessages();

        runWithInput(Duration.ofSeconds(1));

        LOG.info("The leader's messages in one second: {}", messageCounts);
        assertThat(messageCounts.get("WorkerDirective")).isLessThanOrEqualTo(6 * WORKER_COUNT);
        assertThat(messageCounts.get("StorageDirective")).isLessThanOrEqualTo(6 * STORAGE_NODE_COUNT);
        assertThat(messageCounts.get("WorkerReport")).isLessThanOrEqualTo(11 * WORKER_COUNT);
    }

    private Map<String, Integer> countLeaderMessages() {
        String leaderName = cluster.getLog().getLeaderName();
        Map<String, Integer> counts = new TreeMap<>();
        cluster.getNetwork().addInterceptor((senderName, receiverName, message) -> {
            if (senderName.equals(leaderName) || receiverName.equals(leaderName)) {
                counts.merge(message.getClass().getSimpleName(), 1, Integer::sum);
            }
            return message;
        });
        return counts;
    }

    private static ClusterConfiguration createConfiguration() {
        ClusterConfiguration defaults = ClusterConfiguration.createDefault();
        var coordinator = new CoordinatorSettings(
                WORKER_COUNT * TASKS_PER_WORKER,
                WORKER_COUNT,
                STORAGE_NODE_COUNT,
                new CoordinatorSettings.Checkpoints(Duration.ofMillis(100), Duration.ofSeconds(5), 8),
                CoordinatorSettings.Timeouts.DEFAULTS);
        return new ClusterConfiguration(
                defaults.program(),
                2 * WORKER_COUNT,
                STORAGE_NODE_COUNT,
                WORKER_COUNT,
                TASKS_PER_WORKER,
                defaults.latency(),
                defaults.maxSyncDelay(),
                defaults.maxPublishDelay(),
                false,
                defaults.worker(),
                defaults.storage(),
                coordinator);
    }
}
