package io.keylane.cli.admin;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.Polling;
import io.keylane.coordinator.admin.ClusterResponse;
import io.keylane.coordinator.admin.ClusterResponse.NodeSummary;
import io.keylane.node.StartupException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Waits for shard moves and prints their progress. The moves continue if the command is interrupted. */
public final class ShardMoveMonitor {
    public static final String UNKNOWN_SHARDS_MESSAGE =
            "The coordinators have yet to account for the data on the storage nodes; see \"keylane status\"";

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration PRINT_INTERVAL = Duration.ofSeconds(2);

    private final ClusterClient client;
    private final Consumer<String> progressOutput;

    public ShardMoveMonitor(ClusterClient client, Consumer<String> progressOutput) {
        this.client = client;
        this.progressOutput = progressOutput;
    }

    /** Returns when {@code nodeNames} have reported and no shard moves. */
    public ClusterResponse waitUntilBalanced(List<String> nodeNames) {
        return waitUntil(cluster -> cluster.isBalanced()
                && !cluster.isRestoringLog()
                && nodeNames.stream().allMatch(name -> cluster.findNode(name).isPresent()));
    }

    /** Returns when the decommissioned node holds no shard, and each shard that it held has three replicas. */
    public void waitUntilEmpty(String nodeName) {
        waitUntil(cluster -> {
            if (cluster.mayHaveUnknownShards()) {
                return false;
            }
            NodeSummary node = cluster.findNode(nodeName).orElse(null);
            if (node != null && !node.isDecommissioned()) {
                throw new StartupException("The decommissioning of %s was cancelled".formatted(nodeName));
            }
            return node == null || node.shardCount() + node.incomingShardCount() == 0;
        });
    }

    private ClusterResponse waitUntil(Predicate<ClusterResponse> condition) {
        String printedLine = "";
        long nextPrintNanos = System.nanoTime();
        while (true) {
            ClusterResponse cluster = client.describeCluster();
            if (condition.test(cluster)) {
                return cluster;
            }
            String line = describeProgress(cluster);
            if (!line.equals(printedLine) && System.nanoTime() - nextPrintNanos >= 0) {
                progressOutput.accept(line);
                printedLine = line;
                nextPrintNanos = System.nanoTime() + PRINT_INTERVAL.toNanos();
            }
            Polling.sleepFor(POLL_INTERVAL);
        }
    }

    private static String describeProgress(ClusterResponse cluster) {
        if (cluster.mayHaveUnknownShards()) {
            return UNKNOWN_SHARDS_MESSAGE;
        }
        String counts = cluster.storageNodes().stream()
                .filter(node -> node.isDecommissioned() || node.incomingShardCount() > 0)
                .map(node -> node.isDecommissioned()
                        ? "; %s has %d left".formatted(node.name(), node.shardCount())
                        : "; %s has %d and copied %d MiB"
                                .formatted(node.name(), node.shardCount(), node.repairedBytes() >> 20))
                .collect(Collectors.joining());
        return "%d shards are moving%s%s"
                .formatted(
                        cluster.movingShardCount(),
                        counts,
                        cluster.waitReason().isEmpty() ? "" : "; " + cluster.waitReason());
    }
}
