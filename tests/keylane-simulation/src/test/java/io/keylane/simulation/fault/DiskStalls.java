package io.keylane.simulation.fault;

import io.keylane.simulation.cluster.StorageHost;
import io.keylane.simulation.cluster.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Blocks the threads that sync a storage node's log, store or directory, for longer than any timeout of the cluster. */
public final class DiskStalls {
    private static final Logger LOG = LoggerFactory.getLogger(DiskStalls.class);
    private static final List<String> LOOP_PREFIXES = List.of("storage-log", "storage-background", "storage-read-log");
    private static final int STEPS_PER_STALL = 15;
    private static final Duration MAX_DURATION = Duration.ofSeconds(12);

    private final TestCluster cluster;
    private final RandomGenerator random;
    private long endNanos;

    public DiskStalls(TestCluster cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.random = random;
        this.endNanos = cluster.getSimulation().getNanos();
    }

    /** Stalls one or all of a random node's threads, with a small probability. Stalls overlap freely. */
    public void drawStall() {
        if (random.nextInt(STEPS_PER_STALL) != 0) {
            return;
        }
        StorageHost host = cluster.getStorageNodes()
                .get(random.nextInt(cluster.getStorageNodes().size()));
        long durationNanos = random.nextLong(MAX_DURATION.toNanos());
        long stallEndNanos = cluster.getSimulation().getNanos() + durationNanos;
        List<String> prefixes =
                random.nextBoolean() ? LOOP_PREFIXES : List.of(LOOP_PREFIXES.get(random.nextInt(LOOP_PREFIXES.size())));
        LOG.info("{} of {} stall for {} ms", prefixes, host.getName(), durationNanos / 1_000_000);
        prefixes.forEach(prefix -> host.stallLoops(prefix, stallEndNanos));
        endNanos = Math.max(endNanos, stallEndNanos);
    }

    public boolean hasActiveStall() {
        return cluster.getSimulation().getNanos() < endNanos;
    }
}
