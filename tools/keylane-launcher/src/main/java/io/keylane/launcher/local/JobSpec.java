package io.keylane.launcher.local;

import java.util.List;
import java.util.Map;

/** A job that is added to a running local cluster. {@code settings} apply to its workers. */
public record JobSpec(
        String jobName,
        List<String> jobArguments,
        List<String> jobClassPath,
        int workerCount,
        int tasksPerWorker,
        Map<String, String> settings) {
    public JobSpec {
        ClusterSpec.requireAtLeast("--workers", workerCount, 1);
        ClusterSpec.requireAtLeast("--tasks-per-worker", tasksPerWorker, 1);
    }
}
