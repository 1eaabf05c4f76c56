package io.keylane.cli.command;

import io.keylane.cli.admin.ClusterClient;
import io.keylane.cli.admin.ShardMoveMonitor;
import io.keylane.cli.local.LocalCluster;
import io.keylane.cli.process.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "decommission",
        description =
                "Moves all shards off a storage node. With --dir, it then ends the node and deletes its data; a worker hands its tasks over.")
final class DecommissionCommand implements Runnable {
    @Mixin
    ClusterTarget target;

    @Parameters(paramLabel = "NAME", description = "A node, such as storage-0.")
    String nodeName;

    @Option(names = "--cancel", description = "Lets the storage node hold shards again.")
    boolean isCancelled;

    @Override
    public void run() {
        LocalCluster cluster = target.findLocalCluster();
        ClusterClient client = target.createClient();
        if (isCancelled) {
            client.decommissionNode(nodeName, false);
            System.out.printf("%s accepts shards again.%n", nodeName);
            return;
        }
        if (cluster == null || cluster.readManifest().findNode(nodeName).role() != Role.WORKER) {
            client.decommissionNode(nodeName, true);
            new ShardMoveMonitor(client, System.err::println).waitUntilEmpty(nodeName);
        }
        if (cluster == null) {
            System.out.printf("%s holds no shards. Stop its process and delete its data directory.%n", nodeName);
        } else {
            cluster.createResizer().removeNode(nodeName);
            System.out.printf("%s has left the cluster.%n", nodeName);
        }
    }
}
