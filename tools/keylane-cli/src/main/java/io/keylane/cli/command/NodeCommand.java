package io.keylane.cli.command;

import io.keylane.launcher.process.Installation;
import io.keylane.launcher.process.Jobs;
import io.keylane.launcher.process.NodeConfiguration;
import io.keylane.launcher.process.Role;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Runs one node in the foreground. The node's JVM options depend on its settings, so this process only writes the
 * node's command line to a file, and {@code bin/keylane} executes it under the script's pid.
 */
public abstract class NodeCommand implements Callable<Integer> {
    @Command(name = "coordinator", description = "Runs a coordinator.")
    public static final class Coordinator extends NodeCommand {
        @Override
        public Integer call() throws IOException {
            return writeCommandLine(Role.COORDINATOR, List.of());
        }
    }

    @Command(name = "storage", description = "Runs a storage node.")
    public static final class Storage extends NodeCommand {
        @Override
        public Integer call() throws IOException {
            return writeCommandLine(Role.STORAGE, List.of());
        }
    }

    @Command(name = "worker", description = "Runs a worker.")
    public static final class Worker extends NodeCommand {
        @Mixin
        ClassPathOption classPath;

        @Override
        public Integer call() throws IOException {
            return writeCommandLine(Role.WORKER, Jobs.resolveClassPath(classPath.classPaths));
        }
    }

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The configuration file.")
    Path configurationFile;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Overrides a setting of the file.")
    List<String> overrides = new ArrayList<>();

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "Follows the default JVM options.")
    List<String> jvmOptions = new ArrayList<>();

    final int writeCommandLine(Role role, List<String> jobClassPath) throws IOException {
        String commandFile = System.getProperty("keylane.command-file");
        if (commandFile == null) {
            throw new StartupException("The system property keylane.command-file is not set; run bin/keylane");
        }
        var node = new NodeConfiguration(role, configurationFile, overrides);
        List<String> command = Installation.getCurrent().createNodeCommand(node, 1, jvmOptions, jobClassPath);
        Files.writeString(Path.of(commandFile), String.join("\0", command) + "\0");
        return 0;
    }
}
