package io.keylane.simulation.fault;

import io.keylane.simulation.cluster.TestCluster;
import io.keylane.simulation.cluster.WorkerHost;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** Loses one worker at a time for a few seconds, in the ways after which its lane can move. */
public final class WorkerLosses {
    private final TestCluster cluster;
    private final RandomGenerator random;

    private boolean isActive;

    public WorkerLosses(TestCluster cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.random = random;
    }

    public boolean isActive() {
        return isActive;
    }

    public void drawLoss() {
        WorkerHost worker =
                cluster.getWorkers().get(random.nextInt(cluster.getWorkers().size()));
        if (isActive || random.nextInt(6) != 0 || !worker.isRunning()) {
            return;
        }
        isActive = true;
        boolean isPause = random.nextInt(3) == 0;
        if (isPause) {
            worker.setPaused(true);
        } else {
            worker.kill();
        }
        cluster.getSimulation().schedule(Duration.ofMillis(random.nextInt(2000)).toNanos(), () -> {
            worker.setPaused(false);
            worker.start();
            isActive = false;
        });
    }
}
