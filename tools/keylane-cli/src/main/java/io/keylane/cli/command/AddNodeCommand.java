package io.keylane.cli.command;

import io.keylane.cli.admin.ShardMoveMonitor;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.local.LocalNode;
import io.keylane.launcher.process.Role;
import io.keylane.node.StartupException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "add-node",
        description =
                "Adds workers or storage nodes to a running local cluster, and waits until they have their share.")
final class AddNodeCommand implements Runnable {
    @Mixin
    ClusterCommand.DirectoryOption directory;

    @Parameters(paramLabel = "ROLE", description = "worker or storage.")
    String roleName;

    @Option(names = "--count", paramLabel = "COUNT", description = "Default: ${DEFAULT-VALUE}.")
    int count = 1;

    @Option(names = "--job", paramLabel = "NAME", description = "The job of the workers, if the cluster has several.")
    @Nullable
    String jobName;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting in which the new nodes differ.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Override
    public void run() {
        LocalCluster cluster = directory.openCluster();
        if (roleName.equals(Role.WORKER.toString())) {
            System.out.printf(
                    "%s joined.%n",
                    String.join(", ", listNames(cluster.createResizer().addWorkers(jobName, count, settings))));
        } else if (roleName.equals(Role.STORAGE.toString())) {
            List<String> names = listNames(cluster.createResizer().addStorageNodes(count, settings));
            ClusterShowCommand.printCluster(
                    new ShardMoveMonitor(cluster.createClient(null), System.err::println).waitUntilBalanced(names));
        } else {
            throw new StartupException("ROLE='%s' must be worker or storage".formatted(roleName));
        }
    }

    private static List<String> listNames(List<LocalNode> nodes) {
        return nodes.stream().map(LocalNode::name).toList();
    }
}
