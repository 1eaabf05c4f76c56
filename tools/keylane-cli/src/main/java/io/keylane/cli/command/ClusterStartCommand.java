package io.keylane.cli.command;

import io.keylane.api.JobGraph;
import io.keylane.launcher.local.ClusterManifest;
import io.keylane.launcher.local.ClusterSpec;
import io.keylane.launcher.local.JobSpec;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.process.Installation;
import io.keylane.launcher.process.Role;
import io.keylane.node.StartupException;
import io.keylane.transfer.savepoint.SavepointAddress;
import io.keylane.transfer.state.ImportOptions;
import io.keylane.worker.WorkerConfiguration;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "start",
        description = "Starts or resumes a local cluster, and returns when its job runs.",
        sortOptions = false,
        showEndOfOptionsDelimiterInUsageHelp = true)
final class ClusterStartCommand implements Runnable {
    @Option(names = "--dir", required = true, paramLabel = "DIRECTORY", description = "Holds all data and logs.")
    Path directory;

    @Mixin
    JobOptions jobOptions;

    @Option(names = "--storage-nodes", paramLabel = "COUNT", description = "Default: the previous count, or 3.")
    @Nullable
    Integer storageNodeCount;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of 100 ports. Default: the previous one, or the first free block from 7000.")
    @Nullable
    Integer basePort;

    @Option(
            names = "--latency",
            paramLabel = "SPEC",
            description = "Injected storage latency, such as remote or fixed:50ms. Default: ${DEFAULT-VALUE}.")
    String latency = "none";

    @Option(names = "--restore", paramLabel = "SAVEPOINT", description = "Creates the job from a savepoint.")
    @Nullable
    SavepointAddress savepoint;

    @Mixin
    SavepointAccessOption accessOption;

    @Mixin
    OffsetTranslationOptions translationOptions;

    @Option(names = "--repeat-output", description = StateLoads.REPEAT_OUTPUT_DESCRIPTION)
    boolean repeatsOutput;

    @Option(names = "--import", paramLabel = "PATH", description = "Creates the job from files, as state import does.")
    List<Path> importPaths = new ArrayList<>();

    @Mixin
    ImportOptionsMixin importOptions;

    @Option(names = "--coordinator-jvm-option", paramLabel = "OPTION", description = "Follows the default options.")
    List<String> coordinatorJvmOptions = new ArrayList<>();

    @Option(names = "--storage-jvm-option", paramLabel = "OPTION", description = "Follows the default options.")
    List<String> storageJvmOptions = new ArrayList<>();

    @Option(names = "--worker-jvm-option", paramLabel = "OPTION", description = "Follows the default options.")
    List<String> workerJvmOptions = new ArrayList<>();

    @Override
    public void run() {
        if (!importOptions.toOptions().equals(ImportOptions.DEFAULT) && importPaths.isEmpty()) {
            throw new StartupException("--lower-watermark and --unchanged-job need --import");
        }
        JobSpec job = jobOptions.toSpec();
        var spec = new ClusterSpec(
                job.jobName(),
                job.jobArguments(),
                job.jobClassPath(),
                job.workerCount(),
                job.tasksPerWorker(),
                storageNodeCount,
                basePort,
                latency,
                job.settings(),
                Map.of(
                        Role.COORDINATOR, coordinatorJvmOptions,
                        Role.STORAGE, storageJvmOptions,
                        Role.WORKER, workerJvmOptions));
        var cluster = new LocalCluster(Installation.getCurrent(), directory);
        if (savepoint == null && translationOptions.isPresent()) {
            throw new StartupException("--translate-offsets and --source-offsets need --restore");
        } else if (savepoint == null && importPaths.isEmpty()) {
            cluster.startCluster(repeatsOutput ? RepeatedOutput.acceptCurrentClaims(spec) : spec);
        } else {
            startWithState(cluster, spec);
        }
        ClusterManifest manifest = cluster.readManifest();
        System.out.printf(
                "Job %s is running on %d nodes, from port %d. Logs are in %s.%n",
                job.jobName(), manifest.nodes().size(), manifest.basePort(), directory.resolve("logs"));
    }

    private void startWithState(LocalCluster cluster, ClusterSpec spec) {
        SavepointAddress restored = savepoint;
        if (restored != null && !importPaths.isEmpty()) {
            throw new StartupException("--restore and --import exclude each other");
        }
        JobGraph graph = spec.buildGraph();
        cluster.createMaintenance().startWithState(spec, () -> {
            String name = cluster.getJobName(cluster.findWorker(null));
            WorkerConfiguration.confirmRemovals(cluster.loadConfiguration(), graph);
            var loads = new StateLoads(cluster.createClient(name), name, graph, false, repeatsOutput);
            if (restored != null) {
                loads.restoreSavepoint(
                        restored.openStorage(accessOption.createAccess(cluster.loadConfiguration())),
                        null,
                        translationOptions.readTranslation());
            } else {
                loads.importFiles(importPaths, importOptions.toOptions(), null);
            }
            return loads;
        });
    }
}
