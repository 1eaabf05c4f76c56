package io.keylane.cli.command;

import io.keylane.admin.ClusterClient;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.local.LocalNode;
import io.keylane.launcher.process.Installation;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cluster",
        description = "Manages the nodes and jobs of a cluster.",
        subcommands = {
            ClusterStartCommand.class,
            AddNodeCommand.class,
            AddJobCommand.class,
            DecommissionCommand.class,
            ClusterShowCommand.class,
            UpgradeCommand.class,
            RestartCommand.class
        })
public final class ClusterCommand {
    static final class DirectoryOption {
        @Option(names = "--dir", required = true, paramLabel = "DIRECTORY", description = "The local cluster.")
        Path directory;

        LocalCluster openCluster() {
            return new LocalCluster(Installation.getCurrent(), directory);
        }
    }

    @Command(name = "start-node", description = "Starts a dead node again, on whatever its data directory holds.")
    void startNode(
            @Mixin DirectoryOption directory,
            @Parameters(paramLabel = "NAME", description = "A node, such as storage-0.") String nodeName) {
        LocalNode node = directory.openCluster().startNode(nodeName);
        System.out.printf("%s is running with pid %d.%n", node.name(), node.pid());
    }

    @Command(name = "delete-job", description = "Deletes all state of a job whose workers have ended.")
    void deleteJob(@Mixin ClusterTarget target) throws IOException {
        if (target.jobName == null) {
            throw new StartupException("--job must name the job to delete");
        }
        target.runOperation(ClusterClient::deleteJob);
        System.out.printf("Job %s is deleted.%n", target.jobName);
    }

    @Command(name = "set-latency", description = "Changes the injected storage latency.")
    void setLatency(
            @Mixin DirectoryOption directory,
            @Option(names = "--node", paramLabel = "NAME", description = "Default: all storage nodes.") @Nullable
                    String nodeName,
            @Parameters(paramLabel = "SPEC", description = "As for cluster start --latency.") String latency) {
        directory.openCluster().setLatency(nodeName, latency);
    }

    @Command(
            name = "stop",
            description = "Takes a last checkpoint and publishes its output. With --dir, then ends all nodes, even if"
                    + " that failed.")
    int stopCluster(
            @Mixin ClusterTarget target,
            @Option(
                            names = "--timeout",
                            paramLabel = "SECONDS",
                            defaultValue = "30",
                            description = "The wait for the last checkpoint. Default: ${DEFAULT-VALUE}.")
                    int timeoutSeconds) {
        Duration timeout = Duration.ofSeconds(timeoutSeconds);
        LocalCluster cluster = target.findLocalCluster();
        if (cluster == null) {
            System.out.printf(
                    "The job stopped at checkpoint %s.%n",
                    target.createClient().stopJob(timeout).lastCheckpoint());
            return 0;
        }
        LocalCluster.StopResult result = cluster.stopCluster(timeout);
        if (result.lastCheckpoint() != null) {
            System.out.printf("The cluster stopped at checkpoint %s.%n", result.lastCheckpoint());
        } else {
            System.err.printf("The cluster stopped without a last checkpoint: %s%n", result.reason());
        }
        return result.hasInterruptedJob() ? 1 : 0;
    }
}
