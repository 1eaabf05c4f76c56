package io.keylane.cli.command;

import io.keylane.launcher.local.ClusterSpec;
import io.keylane.launcher.local.EmbeddedCluster;
import io.keylane.launcher.process.Installation;
import io.keylane.launcher.process.JobJar;
import io.keylane.launcher.process.Jobs;
import io.keylane.node.StartupException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "run",
        description =
                "Runs a job on a cluster inside this process, until its input ends or the command is interrupted.",
        sortOptions = false,
        showEndOfOptionsDelimiterInUsageHelp = true)
public final class RunCommand implements Runnable {
    private static final int MAX_DEFAULT_TASK_COUNT = 8;

    @Parameters(index = "0", paramLabel = "JAR", description = "The jar, or directory of classes, with the job.")
    Path jar;

    @Parameters(index = "1..*", paramLabel = "JOB_ARGUMENT", description = "Passed to the job.")
    List<String> jobArguments = new ArrayList<>();

    @Option(
            names = "--dir",
            paramLabel = "DIRECTORY",
            description = "Holds the state and log. A run resumes from it. Default: ${DEFAULT-VALUE}.")
    Path directory = Path.of("keylane-data");

    @Option(names = "--job", paramLabel = "NAME", description = "The job to run, if the jar has several.")
    @Nullable
    String jobName;

    @Option(names = "--tasks", paramLabel = "COUNT", description = "Default: half of the cores, and at most 8.")
    int taskCount =
            Math.max(1, Math.min(MAX_DEFAULT_TASK_COUNT, Runtime.getRuntime().availableProcessors() / 2));

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description =
                    "The first of 100 loopback ports. Default: the previous one, or the first free block from 7000.")
    @Nullable
    Integer basePort;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting for all nodes.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(names = "--repeat-output", description = StateLoads.REPEAT_OUTPUT_DESCRIPTION)
    boolean repeatsOutput;

    @Mixin
    ClassPathOption classPath;

    @Spec
    CommandSpec command;

    @Override
    public void run() {
        if (taskCount < 1) {
            throw new StartupException("--tasks=%d must be at least 1".formatted(taskCount));
        }
        JobJar jobJar = JobJar.openJar(jar, Jobs.resolveClassPath(classPath.classPaths));
        Map<String, String> allSettings = new LinkedHashMap<>(EmbeddedCluster.DEFAULT_SETTINGS);
        allSettings.putAll(settings);
        var spec = new ClusterSpec(
                jobJar.selectJobName(jobName),
                jobArguments,
                jobJar.classPath(),
                1,
                taskCount,
                null,
                basePort,
                "none",
                allSettings,
                Map.of());
        // The run redirects System.err to its log, but its own failure belongs on the terminal.
        command.commandLine().setErr(new PrintWriter(System.err, true, StandardCharsets.UTF_8));
        new EmbeddedCluster(Installation.getCurrent(), directory)
                .runJob(repeatsOutput ? RepeatedOutput.acceptCurrentClaims(spec) : spec);
    }
}
