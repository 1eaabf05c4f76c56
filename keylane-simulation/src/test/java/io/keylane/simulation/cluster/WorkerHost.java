package io.keylane.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.engine.worker.PreparedJob;
import io.keylane.engine.worker.Worker;
import io.keylane.protocol.testing.SimulatedNode;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.List;

/** Runs a {@link Worker}. */
public final class WorkerHost extends Host {
    private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

    private final TestCluster cluster;

    WorkerHost(TestCluster cluster, String name) {
        super(cluster.getSimulation(), name);
        this.cluster = cluster;
        addLoopDelay("output", cluster.getConfiguration().maxPublishDelay());
    }

    @Override
    void startProcess(SimulatedNode node) {
        ClusterConfiguration configuration = cluster.getConfiguration();
        Worker worker = new Worker(
                node,
                TestCluster.COORDINATOR_ENDPOINTS,
                PreparedJob.prepareJob(cluster.getJob(), List.of(), configuration.tasksPerWorker()),
                configuration.worker(),
                new CompositeMeterRegistry(),
                this::handleRefusal);
        node.getMainLoop().execute(worker::start);
    }

    /** A worker for which no key group is left exits, and a supervisor restarts it. */
    private void handleRefusal(String reason) {
        assertThat(reason).as("reason for refusing %s", getName()).contains("more tasks than its keyGroupCount");
        kill();
        cluster.getSimulation().schedule(RESTART_DELAY.toNanos(), this::start);
    }
}
