package io.keylane.cli.command;

import io.keylane.launcher.local.JobSpec;
import io.keylane.launcher.process.Jobs;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that describe a job and its workers in a local cluster. */
final class JobOptions {
    @Option(names = "--job", required = true, paramLabel = "NAME", description = "The job to run, such as fraud.")
    String jobName;

    @Option(names = "--workers", paramLabel = "COUNT", description = "Default: ${DEFAULT-VALUE}.")
    int workerCount = 2;

    @Option(names = "--tasks-per-worker", paramLabel = "COUNT", description = "Default: ${DEFAULT-VALUE}.")
    int tasksPerWorker = 2;

    @Option(
            names = "--set",
            paramLabel = "NAME=VALUE",
            description = "A setting for all nodes that this command starts.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Mixin
    ClassPathOption classPath;

    @Parameters(paramLabel = "JOB_ARGUMENT", description = "Passed to the job.")
    List<String> jobArguments = new ArrayList<>();

    JobSpec toSpec() {
        return new JobSpec(
                jobName,
                jobArguments,
                Jobs.resolveClassPath(classPath.classPaths),
                workerCount,
                tasksPerWorker,
                settings);
    }
}
