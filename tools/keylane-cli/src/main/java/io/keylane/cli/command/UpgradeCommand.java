package io.keylane.cli.command;

import io.keylane.api.JobGraph;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.process.Jobs;
import io.keylane.node.StartupException;
import io.keylane.transfer.state.PinnedScan;
import io.keylane.transfer.state.StateFormat;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "upgrade",
        description =
                "Resumes a job from a checkpoint with new code or arguments. With --config, only checks that the new"
                        + " code can read the state.",
        showEndOfOptionsDelimiterInUsageHelp = true)
final class UpgradeCommand implements Runnable {
    @Mixin
    ClusterTarget target;

    @Mixin
    ClassPathOption classPath;

    @Option(
            names = "--confirm-removal",
            paramLabel = "NAME",
            split = ",",
            description = "A source, operator or OPERATOR/STATE that the new version may lack.")
    List<String> removals = new ArrayList<>();

    @Parameters(paramLabel = "JOB_ARGUMENT", description = "Default: the current ones.")
    List<String> jobArguments = new ArrayList<>();

    @Override
    public void run() {
        LocalCluster cluster = target.findLocalCluster();
        if (cluster != null) {
            String jobName = cluster.getJobName(cluster.findWorker(target.jobName));
            cluster.createMaintenance()
                    .upgradeJob(jobName, Jobs.resolveClassPath(classPath.classPaths), jobArguments, removals);
            System.out.printf("Job %s is running the new version.%n", jobName);
        } else if (jobArguments.isEmpty() && removals.isEmpty()) {
            JobGraph graph = target.loadJob(classPath.classPaths);
            if (!classPath.classPaths.isEmpty()) {
                Jobs.requireJob(
                        target.findCodeName(target.loadConfiguration()), Jobs.resolveClassPath(classPath.classPaths));
            }
            StateFormat.checkUpgrade(graph, PinnedScan.describeCheckpoint(target.createClient()));
            System.out.printf(
                    "The new version of job %s can read its state. Run \"cluster stop\", then restart all its workers with it.%n",
                    target.getJobName());
        } else {
            throw new StartupException(
                    "With --config, the job's arguments come from worker.job-arguments, and its removals from worker.confirmed-removals");
        }
    }
}
