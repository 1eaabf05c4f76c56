package io.keylane.cli.command;

import io.keylane.cli.admin.RollingRestart;
import io.keylane.coordinator.CoordinatorConfiguration;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.process.Role;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "restart", description = "Restarts all nodes, one at a time, while the jobs continue.")
final class RestartCommand implements Runnable {
    @Mixin
    ClusterTarget target;

    @Option(
            names = "--exec",
            paramLabel = "PROGRAM",
            description =
                    "For a deployment: a program that restarts one node. Its arguments are the node's name and role.")
    @Nullable
    Path program;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "The wait for the cluster to recover from each restart. Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 600;

    @Override
    public void run() {
        LocalCluster cluster = target.findLocalCluster();
        Path restartProgram = program;
        RollingRestart.NodeRestarter restarter;
        if (restartProgram != null) {
            restarter = (nodeName, role) -> runProgram(restartProgram, nodeName, role);
        } else if (cluster != null) {
            restarter = (nodeName, role) -> cluster.createMaintenance().restartNode(nodeName);
        } else {
            throw new StartupException(
                    "--config needs --exec, a program that restarts one node through its supervisor");
        }
        Duration failureTimeout = target.loadConfiguration().get(CoordinatorConfiguration.FAILURE_TIMEOUT);
        int nodeCount = new RollingRestart(
                        target.createClient().getAccess(), failureTimeout, Duration.ofSeconds(timeoutSeconds))
                .restartNodes(restarter);
        System.out.printf("Restarted %d nodes.%n", nodeCount);
    }

    private static void runProgram(Path program, String nodeName, Role role) {
        try {
            Process process = new ProcessBuilder(program.toString(), nodeName, role.toString())
                    .inheritIO()
                    .start();
            int exitCode = process.onExit().join().exitValue();
            if (exitCode != 0) {
                throw new StartupException("--exec=%s exited with %d for %s".formatted(program, exitCode, nodeName));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
