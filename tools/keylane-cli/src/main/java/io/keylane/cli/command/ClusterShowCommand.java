package io.keylane.cli.command;

import io.keylane.admin.ClusterClient;
import io.keylane.cli.admin.ShardMoveMonitor;
import io.keylane.coordinator.admin.ClusterResponse;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "show", description = "Lists all jobs, and the shards of each storage node.")
final class ClusterShowCommand implements Callable<Integer> {
    @Mixin
    ClusterTarget target;

    @Mixin
    JsonOption output;

    @Option(names = "--wait", description = "First prints the progress of shard moves until all have ended.")
    boolean waitsForMoves;

    @Override
    public Integer call() throws IOException {
        ClusterClient client = target.createClient();
        output.printValue(
                waitsForMoves
                        ? new ShardMoveMonitor(client, System.err::println).waitUntilBalanced(List.of())
                        : client.describeCluster(),
                ClusterShowCommand::printCluster);
        return 0;
    }

    static void printCluster(ClusterResponse cluster) {
        for (var job : cluster.jobs()) {
            System.out.printf(
                    "%-12s %s, %d tasks on %d workers%n",
                    job.name(), job.jobState(), job.taskCount(), job.workerCount());
        }
        for (var node : cluster.storageNodes()) {
            System.out.printf(
                    "%-12s %s%s%s, %d shards, %d incoming, %d outgoing%n",
                    node.name(),
                    node.isAlive() ? "alive" : "unreachable",
                    node.isDecommissioned() ? ", decommissioned" : "",
                    node.zone().isEmpty() ? "" : ", zone " + node.zone(),
                    node.shardCount(),
                    node.incomingShardCount(),
                    node.outgoingShardCount());
        }
        if (cluster.mayHaveUnknownShards()) {
            System.out.println(ShardMoveMonitor.UNKNOWN_SHARDS_MESSAGE + ".");
        }
        if (!cluster.waitReason().isEmpty()) {
            System.out.printf("Shard moves wait: %s.%n", cluster.waitReason());
        }
    }
}
