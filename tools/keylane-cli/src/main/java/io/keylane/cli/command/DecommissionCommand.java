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

    @Option(
            names = "--data-destroyed",
            description =
                    "Confirms that the files of a storage node that is not running no longer exist, so that erasures skip it.")
    boolean isDataDestroyed;

    @Override
    public Integer call() throws IOException {
        LocalCluster cluster = target.findLocalCluster();
        ClusterClient client = target.createClient();
        if (isCancelled) {
            client.decommissionNode(nodeName, false);
            System.out.printf("%s accepts shards again.%n", nodeName);
            return 0;
        }
        // A local node that has left the cluster is no longer in the manifest.
        boolean isLocalNode = cluster != null
                && (!isDataDestroyed
                        || cluster.readManifest().nodes().stream()
                                .anyMatch(node -> node.name().equals(nodeName)));
        boolean isStorageNode = cluster == null
                || !isLocalNode
                || cluster.readManifest().findNode(nodeName).role() != Role.WORKER;
        boolean isWiped = isStorageNode && emptyStorageNode(client);
        if (isWiped) {
            client.markNodeWiped(nodeName);
        }
        if (cluster != null && isLocalNode) {
            boolean isWipedByRemoval =
                    isStorageNode && !isWiped && !cluster.createResizer().hasLinkedData(nodeName);
            cluster.createResizer().removeNode(nodeName);
            if (isWipedByRemoval) {
                client.markNodeWiped(nodeName);
                isWiped = true;
            }
            System.out.printf("%s has left the cluster.%n", nodeName);
            if (isStorageNode && !isWiped) {
                System.out.println("Delete the files behind the symbolic links of its data directory.");
            }
        } else {
            System.out.printf("%s holds no shards. Stop its process and delete its data directory.%n", nodeName);
        }
        if (isStorageNode && !isWiped) {
            System.out.println("Its files may still hold state, so each erasure exits with 1 until you have done that,"
                    + " and repeated this command with --data-destroyed.");
        }
        return 0;
    }

    /** Moves the shards off the node, and returns whether its files hold no entry any more. */
    private boolean emptyStorageNode(ClusterClient client) throws IOException {
        client.decommissionNode(nodeName, true);
        new ShardMoveMonitor(client, System.err::println).waitUntilEmpty(nodeName);
        boolean isAlive = client.describeCluster()
                .findNode(nodeName)
                .filter(node -> node.isAlive())
                .isPresent();
        return isAlive ? NodeWiper.wipeNode(client, nodeName) : isDataDestroyed;
    }
}
