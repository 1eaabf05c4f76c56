package io.keylane.chaos.cluster;

import io.keylane.admin.Polling;
import io.keylane.launcher.process.DetachedProcess;
import io.keylane.launcher.process.Installation;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs {@code keylane} commands on the cluster, as an operator does. {@link #close} kills them. Thread-safe. */
public final class CommandRunner implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final int MAX_ATTEMPT_COUNT = 5;

    /** One process. */
    public record Execution(Process process, Path outputFile, Path errorFile) {
        /** Returns whether the command ended with exit code 0. */
        public boolean waitForSuccess() {
            Polling.waitUntil(TIMEOUT, () -> !process.isAlive());
            killProcess(process);
            return process.exitValue() == 0;
        }

        public String readError() {
            return DetachedProcess.readLastLine(errorFile);
        }
    }

    private final Path executable;
    private final Path jobClassPath;
    private final Path clusterDirectory;
    private final Path outputDirectory;
    private final EventLog log;
    private final List<Process> processes = new ArrayList<>();

    public CommandRunner(Installation installation, Path clusterDirectory, Path outputDirectory, EventLog log)
            throws IOException {
        this.executable = installation.homeDirectory().resolve("bin/keylane");
        this.jobClassPath = installation.homeDirectory().resolve("tools/*");
        this.clusterDirectory = clusterDirectory;
        this.outputDirectory = Files.createDirectories(outputDirectory);
        this.log = log;
    }

    /** Returns the option that selects the cluster. */
    public String getDirectoryOption() {
        return "--dir=" + clusterDirectory;
    }

    /** Returns the option with which a command that does not get the cluster's directory finds the job. */
    public String getClassPathOption() {
        return "--class-path=" + jobClassPath;
    }

    public Path getOutputDirectory() {
        return outputDirectory;
    }

    public synchronized Execution startCommand(String... arguments) throws IOException {
        String name = processes.size() + "-" + arguments[0];
        Path outputFile = outputDirectory.resolve(name + ".out");
        Path errorFile = outputDirectory.resolve(name + ".log");
        ProcessBuilder builder = new ProcessBuilder(
                        Stream.concat(Stream.of(executable.toString()), Stream.of(arguments))
                                .toList())
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("KEYLANE_CLI_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1");
        Process process = builder.start();
        processes.add(process);
        return new Execution(process, outputFile, errorFile);
    }

    /** Returns whether the command succeeded. */
    public boolean tryCommand(String... arguments) throws IOException {
        Execution execution = startCommand(arguments);
        boolean hasSucceeded = execution.waitForSuccess();
        if (!hasSucceeded) {
            log.logEvent("'%s' failed: %s".formatted(String.join(" ", arguments), execution.readError()));
        }
        return hasSucceeded;
    }

    /** Repeats a command that fails, as it may during a fault, and throws if it never succeeds. */
    public void runCommand(String... arguments) throws IOException {
        for (int attemptCount = 1; !tryCommand(arguments); attemptCount++) {
            if (attemptCount == MAX_ATTEMPT_COUNT) {
                throw new StartupException("'%s' failed %d times".formatted(String.join(" ", arguments), attemptCount));
            }
            Polling.sleepFor(Duration.ofSeconds(1L << attemptCount));
        }
    }

    @Override
    public synchronized void close() {
        processes.forEach(CommandRunner::killProcess);
    }

    /** {@link Process#onExit} would wait for any later process that has the same pid. */
    private static void killProcess(Process process) {
        process.destroyForcibly();
        Polling.waitUntil(TIMEOUT, () -> !process.isAlive());
    }
}
