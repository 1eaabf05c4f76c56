package io.keylane.cli.command;

import io.keylane.admin.ClusterClient;
import io.keylane.cli.admin.ShardMoveMonitor;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.process.Role;
import io.keylane.transfer.edit.NodeWiper;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "decommission",
        description =
                "Moves all shards off a storage node, and wipes its files. With --dir, it then ends the node and deletes its data; a worker hands its tasks over.")
final class DecommissionCommand implements Callable<Integer> {
    @Mixin
    ClusterTarget target;

    @Parameters(paramLabel = "NAME", description = "A node, such as storage-0.")
    String nodeName;

    @Option(names = "--cancel", description = "Lets the storage node hold shards again.")
    boolean isCancelled;

    @Override
    public Integer call() throws IOException {
        LocalCluster cluster = target.findLocalCluster();
        ClusterClient client = target.createClient();
        if (isCancelled) {
            client.decommissionNode(nodeName, false);
            System.out.printf("%s accepts shards again.%n", nodeName);
            return 0;
        }
        if (cluster == null || cluster.readManifest().findNode(nodeName).role() != Role.WORKER) {
            client.decommissionNode(nodeName, true);
            new ShardMoveMonitor(client, System.err::println).waitUntilEmpty(nodeName);
            if (client.describeCluster()
                    .findNode(nodeName)
                    .filter(node -> node.isAlive())
                    .isPresent()) {
                NodeWiper.wipeNode(client, nodeName);
            } else if (cluster == null) {
                System.out.printf(
                        "%s is not running, so its files still hold state that no erasure will reach.%n", nodeName);
            }
        }
        if (cluster == null) {
            System.out.printf("%s holds no shards. Stop its process and delete its data directory.%n", nodeName);
        } else {
            cluster.createResizer().removeNode(nodeName);
            System.out.printf("%s has left the cluster.%n", nodeName);
        }
        return 0;
    }
}
