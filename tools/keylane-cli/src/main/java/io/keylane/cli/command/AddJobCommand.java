package io.keylane.cli.command;

import io.keylane.launcher.local.LocalNode;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "add-job",
        description = "Starts or resumes a further job on the storage nodes of a running local cluster.",
        sortOptions = false,
        showEndOfOptionsDelimiterInUsageHelp = true)
final class AddJobCommand implements Runnable {
    @Mixin
    ClusterCommand.DirectoryOption directory;

    @Mixin
    JobOptions jobOptions;

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "The job's name in the cluster. Default: that of --job.")
    @Nullable
    String name;

    @Override
    public void run() {
        String jobName = Objects.requireNonNullElse(name, jobOptions.jobName);
        List<LocalNode> workers = directory.openCluster().createResizer().addJob(jobName, jobOptions.toSpec());
        System.out.printf(
                "Job %s is running on %s.%n",
                jobName, workers.stream().map(LocalNode::name).collect(Collectors.joining(", ")));
    }
}
