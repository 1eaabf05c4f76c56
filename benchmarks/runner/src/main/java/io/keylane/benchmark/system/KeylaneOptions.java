package io.keylane.benchmark.system;

import io.keylane.benchmark.process.MemoryCgroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that are passed to {@code keylane cluster start}. */
public final class KeylaneOptions {
    @Option(names = "--workers", description = "Keylane's worker count.")
    int workerCount = 2;

    @Option(names = "--tasks-per-worker", description = "Keylane's tasks per worker.")
    int tasksPerWorker = 4;

    @Option(names = "--storage-nodes", description = "Keylane's storage node count.")
    int storageNodeCount = 3;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A Keylane setting. It overrides the case's.")
    List<String> settings = new ArrayList<>();

    @Option(names = "--worker-jvm-option", paramLabel = "OPTION", description = "Repeatable.")
    List<String> workerJvmOptions = new ArrayList<>();

    @Option(names = "--storage-jvm-option", paramLabel = "OPTION", description = "Repeatable.")
    List<String> storageJvmOptions = new ArrayList<>();

    @Option(names = "--coordinator-jvm-option", paramLabel = "OPTION", description = "Repeatable.")
    List<String> coordinatorJvmOptions = new ArrayList<>();

    @Option(
            names = "--cgroup-parent",
            paramLabel = "DIRECTORY",
            description = "The cgroup in which large-state creates its own. Default: that of this process.")
    @Nullable
    Path cgroupParent;

    @Option(
            names = "--skip-cluster-metrics",
            description = "Omits the figures that nodes report, for a distribution with another admin API.")
    boolean skipsClusterMetrics;

    /** Throws if no memory cgroup can be created. */
    public MemoryCgroup createCgroup(int port, long limitBytes) throws IOException {
        return new MemoryCgroup(
                cgroupParent,
                "keylane-benchmark-%d-%d".formatted(ProcessHandle.current().pid(), port),
                limitBytes);
    }

    /** A case that has its own worker count also has its own task count. */
    List<String> formatArguments(List<String> caseArguments) {
        List<String> arguments = new ArrayList<>();
        if (!caseArguments.contains("--storage-nodes")) {
            arguments.add("--storage-nodes=" + storageNodeCount);
        }
        if (!caseArguments.contains("--workers")) {
            arguments.addAll(List.of("--workers=" + workerCount, "--tasks-per-worker=" + tasksPerWorker));
        }
        settings.forEach(setting -> arguments.add("--set=" + setting));
        workerJvmOptions.forEach(option -> arguments.add("--worker-jvm-option=" + option));
        storageJvmOptions.forEach(option -> arguments.add("--storage-jvm-option=" + option));
        coordinatorJvmOptions.forEach(option -> arguments.add("--coordinator-jvm-option=" + option));
        return arguments;
    }
}
