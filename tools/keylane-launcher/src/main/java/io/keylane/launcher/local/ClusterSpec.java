package io.keylane.launcher.local;

import io.keylane.api.JobGraph;
import io.keylane.launcher.process.Jobs;
import io.keylane.launcher.process.Role;
import io.keylane.node.StartupException;
import io.keylane.worker.WorkerConfiguration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one start of a local cluster runs.
 *
 * @param storageNodeCount null for the count of the previous start, or the minimum in a new directory
 * @param basePort null for the port of the previous start, or a free one in a new directory
 * @param settings apply to all nodes
 * @param jvmOptions follow each role's default options
 */
public record ClusterSpec(
        String jobName,
        List<String> jobArguments,
        List<String> jobClassPath,
        int workerCount,
        int tasksPerWorker,
        @Nullable Integer storageNodeCount,
        @Nullable Integer basePort,
        String latency,
        Map<String, String> settings,
        Map<Role, List<String>> jvmOptions) {

    public ClusterSpec {
        requireAtLeast("--workers", workerCount, 1);
        requireAtLeast("--tasks-per-worker", tasksPerWorker, 1);
    }

    /** See {@link Jobs#buildGraph}. */
    public JobGraph buildGraph() {
        return Jobs.buildGraph(
                jobName, jobArguments, jobClassPath, WorkerConfiguration.showsExceptionMessages(settings));
    }

    public ClusterSpec withSetting(String name, String value) {
        Map<String, String> newSettings = new LinkedHashMap<>(settings);
        newSettings.put(name, value);
        return new ClusterSpec(
                jobName,
                jobArguments,
                jobClassPath,
                workerCount,
                tasksPerWorker,
                storageNodeCount,
                basePort,
                latency,
                newSettings,
                jvmOptions);
    }

    static void requireAtLeast(String option, int value, int minimum) {
        if (value < minimum) {
            throw new StartupException("%s=%d must be at least %d".formatted(option, value, minimum));
        }
    }
}
