package io.keylane.cli.command;

import io.keylane.admin.ClusterAccess;
import io.keylane.admin.ClusterClient;
import io.keylane.api.JobGraph;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.process.Installation;
import io.keylane.launcher.process.Jobs;
import io.keylane.launcher.process.Settings;
import io.keylane.node.StartupException;
import io.keylane.node.config.Configuration;
import io.keylane.worker.WorkerConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The options that select a job in a local cluster or in a deployment. */
final class ClusterTarget {
    static final class Location {
        @Option(names = "--dir", required = true, paramLabel = "DIRECTORY", description = "A local cluster.")
        @Nullable
        Path directory;

        @Option(names = "--config", required = true, paramLabel = "FILE", description = "A deployment's configuration.")
        @Nullable
        Path configurationFile;
    }

    @ArgGroup(multiplicity = "1")
    Location location;

    @Option(names = "--job", paramLabel = "NAME", description = "The job, if the cluster has several.")
    @Nullable
    String jobName;

    /** That of the job, once {@link #loadJob} has run. */
    private @Nullable List<String> jobClassPath;

    /** Returns null for a deployment. */
    @Nullable
    LocalCluster findLocalCluster() {
        return location.directory == null ? null : new LocalCluster(Installation.getCurrent(), location.directory);
    }

    ClusterClient createClient() {
        LocalCluster cluster = findLocalCluster();
        if (cluster != null) {
            cluster.requireRunning();
            return cluster.createClient(jobName);
        }
        return new ClusterClient(ClusterAccess.fromConfiguration(loadConfiguration()), jobName);
    }

    /** An operation on a cluster's stored state. */
    interface StateOperation {
        void runOperation(ClusterClient client) throws IOException;
    }

    /** Runs {@code operation}. A stopped local cluster runs without its workers meanwhile. */
    void runOperation(StateOperation operation) throws IOException {
        LocalCluster cluster = findLocalCluster();
        if (cluster == null || cluster.isStarted()) {
            operation.runOperation(createClient().withReplayer(this::replayLog));
            return;
        }
        cluster.createMaintenance().runWithoutWorkers(() -> {
            operation.runOperation(createClient().withReplayer(this::replayLog));
            return cluster;
        });
    }

    private void replayLog(ClusterClient client) {
        if (jobClassPath == null) {
            loadJob(List.of());
        }
        requireConfiguredJob(loadWorkerConfiguration());
        LogReplayer.replayLog(client, loadWorkerConfiguration(), Objects.requireNonNull(jobClassPath));
    }

    private Configuration loadWorkerConfiguration() {
        LocalCluster cluster = findLocalCluster();
        return cluster != null ? cluster.loadJobConfiguration(jobName) : loadConfiguration();
    }

    /** Selects the configuration's job, or else the only one, so that later requests do not depend on which other jobs the cluster has. */
    void selectJob() {
        if (jobName != null) {
            return;
        }
        String configuredName = findConfiguredName();
        jobName = configuredName != null
                        && (findLocalCluster() != null
                                || createClient().describeCluster().jobs().stream()
                                        .anyMatch(job -> job.name().equals(configuredName)))
                ? configuredName
                : createClient().getStatus().job();
    }

    private @Nullable String findConfiguredName() {
        try {
            return WorkerConfiguration.getJobName(loadWorkerConfiguration());
        } catch (StartupException noSingleJob) {
            return null;
        }
    }

    /** Requires {@link #loadJob}, or the option. */
    String getJobName() {
        return Objects.requireNonNull(jobName);
    }

    /** Returns the graph of the job that the configuration's workers run, and selects that job. */
    JobGraph loadJob(List<String> classPaths) {
        requireConfiguredJob(loadWorkerConfiguration());
        return loadJobFormats(classPaths);
    }

    /** Like {@link #loadJob}, for a caller that uses only the formats and compares them with the stored ones. */
    JobGraph loadJobFormats(List<String> classPaths) {
        LocalCluster cluster = findLocalCluster();
        Configuration configuration = loadWorkerConfiguration();
        jobName = Objects.requireNonNullElse(jobName, WorkerConfiguration.getJobName(configuration));
        String name = findCodeName(configuration);
        List<String> classPath = Jobs.overlayClassPath(
                Jobs.resolveClassPath(classPaths),
                cluster == null ? List.of() : cluster.readManifest().getClassPath(jobName));
        jobClassPath = classPath;
        return WorkerConfiguration.confirmRemovals(
                configuration,
                Jobs.buildGraph(
                        name,
                        configuration.get(WorkerConfiguration.JOB_ARGUMENTS),
                        classPath,
                        configuration.get(WorkerConfiguration.SHOW_EXCEPTION_MESSAGES)));
    }

    /** No node stores a job's arguments, which can determine its connectors and TTLs. */
    private void requireConfiguredJob(Configuration configuration) {
        String configuredName = WorkerConfiguration.getJobName(configuration);
        if (jobName != null && !jobName.equals(configuredName)) {
            throw new StartupException(
                    ("This command needs the arguments of job='%s', but %s has those of job='%s'. Pass --config with a file that has the"
                                    + " worker.job, worker.job-name and worker.job-arguments of that job's workers")
                            .formatted(jobName, location.configurationFile, configuredName));
        }
    }

    /** Returns the name that the selected job has on the class path. Requires {@link #loadJob}, or the option. */
    String findCodeName(Configuration configuration) {
        return getJobName().equals(WorkerConfiguration.getJobName(configuration))
                ? configuration.get(WorkerConfiguration.JOB)
                : getJobName();
    }

    Configuration loadConfiguration() {
        LocalCluster cluster = findLocalCluster();
        return cluster != null
                ? cluster.loadConfiguration()
                : Settings.loadConfiguration(Objects.requireNonNull(location.configurationFile), List.of());
    }
}
