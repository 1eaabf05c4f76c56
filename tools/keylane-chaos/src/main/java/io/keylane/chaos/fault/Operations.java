package io.keylane.chaos.fault;

import io.keylane.admin.Polling;
import io.keylane.chaos.cluster.CommandRunner;
import io.keylane.chaos.cluster.SystemUnderTest;
import io.keylane.launcher.local.ClusterDirectory;
import io.keylane.launcher.process.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Commands of an operator that change the cluster, and that other faults may overlap. */
final class Operations {
    private final SystemUnderTest system;
    private final CommandRunner commands;
    private int savepointCount;

    Operations(SystemUnderTest system) {
        this.system = system;
        this.commands = system.getCommands();
    }

    /** Adds a worker, and removes it after {@code duration}. */
    void rescaleJob(Duration duration) throws IOException {
        List<String> originalNames = system.getNodeNames(Role.WORKER);
        commands.runCommand("cluster", "add-node", commands.getDirectoryOption(), "worker");
        Polling.sleepFor(duration);
        for (String name : system.getNodeNames(Role.WORKER)) {
            if (!originalNames.contains(name)) {
                commands.runCommand("cluster", "decommission", commands.getDirectoryOption(), name);
            }
        }
    }

    /** Creates a savepoint on the base of the previous one, deletes that, and verifies the new one. */
    synchronized void createSavepoint() throws IOException {
        Path base = commands.getOutputDirectory().resolve("savepoint-" + savepointCount++);
        String path = base.resolveSibling("savepoint-" + savepointCount).toString();
        List<String> arguments = new ArrayList<>(List.of("savepoint", "create", commands.getDirectoryOption(), path));
        if (Files.exists(base)) {
            arguments.add("--base=" + base);
        }
        commands.runCommand(arguments.toArray(String[]::new));
        ClusterDirectory.deleteRecursively(base);
        commands.runCommand("savepoint", "verify", path);
    }

    void upgradeJob() throws Exception {
        system.replaceProcesses(
                system.getNodeNames(Role.WORKER),
                () -> commands.runCommand("cluster", "upgrade", commands.getDirectoryOption()));
    }
}
