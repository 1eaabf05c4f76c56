package io.keylane.simulation.fault;

import io.keylane.simulation.cluster.CheckedJob;
import io.keylane.simulation.cluster.Host;
import io.keylane.simulation.cluster.TestCluster;
import io.keylane.simulation.cluster.WorkerHost;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The loss of committed entries of the coordinators' log. After the loss of all, the Raft terms start at 1 again. */
public final class LogLoss {
    private static final Logger LOG = LoggerFactory.getLogger(LogLoss.class);
    /** The time by which a holder of the backup must outlive the commits. */
    private static final Duration BACKUP_TIME = Duration.ofSeconds(1);

    private static final Duration MAX_START_DELAY = Duration.ofSeconds(3);

    private LogLoss() {}

    /** Requires that no other fault is active. Returns when the jobs are restored from their backups. */
    public static void loseEntries(TestCluster cluster, RandomGenerator random) {
        cluster.waitUntilRecovered();
        cluster.appendRecords(8);
        cluster.getSimulation().runFor(Duration.ofMillis(random.nextInt(300)));
        cluster.waitUntil(() -> cluster.findLeader().isPresent(), "a coordinator leads");
        Host leader = cluster.findLeader().orElseThrow();
        cluster.getCoordinators().stream().filter(host -> !host.equals(leader)).forEach(Host::losePower);
        cluster.getSimulation().runFor(BACKUP_TIME);
        leader.losePower();

        int totalCount = cluster.getLog().getEntryCount();
        int lostCount = random.nextBoolean() ? totalCount : 1 + random.nextInt(totalCount);
        LOG.info("Losing {} of {} log entries", lostCount, totalCount);
        cluster.getLog().loseEntries(lostCount);
        cluster.getJobs().forEach(CheckedJob::expectRestoration);
        cluster.getHosts().stream().filter(host -> random.nextInt(4) == 0).forEach(Host::losePower);
        // The nodes start in any order, so the new leader may hear from a worker before any backup.
        cluster.getHosts().stream().filter(host -> !host.isRunning()).forEach(host -> cluster.getSimulation()
                .schedule(random.nextLong(MAX_START_DELAY.toNanos()), host::start));
        cluster.waitUntil(
                () -> cluster.getJobs().stream().noneMatch(CheckedJob::isRestoring)
                        && cluster.getHosts().stream().allMatch(LogLoss::hasRestarted),
                "the jobs are restored");
    }

    /** Workers for which no key group is left exit after each start, so they may never all run at once. */
    private static boolean hasRestarted(Host host) {
        return host.isRunning() || (host instanceof WorkerHost worker && worker.isRefused());
    }
}
