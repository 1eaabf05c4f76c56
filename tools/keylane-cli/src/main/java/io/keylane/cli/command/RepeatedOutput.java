package io.keylane.cli.command;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.engine.output.ClaimPolicy;
import io.keylane.engine.worker.PreparedJob;
import io.keylane.launcher.local.ClusterSpec;
import io.keylane.node.StartupException;
import io.keylane.worker.WorkerConfiguration;
import java.util.List;

/** Implements {@code --repeat-output} for a start that loads no state. */
final class RepeatedOutput {
    private RepeatedOutput() {}

    /** Returns {@code spec} with workers that may repeat the output of the instances that have claimed the job's targets by now. */
    static ClusterSpec acceptCurrentClaims(ClusterSpec spec) {
        JobGraph graph = spec.buildGraph();
        if (graph.getDestinations().isEmpty()) {
            return spec;
        }
        String jobName = WorkerConfiguration.getJobName(spec.settings(), spec.jobName());
        try {
            PreparedJob.openSinks(graph);
            var policy = new ClaimPolicy(jobName, List.of(), List.of());
            List<String> instanceIds = graph.getDestinations().stream()
                    .flatMap(destination -> policy.listConflictingIds(destination.listClaims(jobName)).stream())
                    .distinct()
                    .toList();
            return spec.withSetting(WorkerConfiguration.REPEAT_OUTPUT_OF.name(), String.join(",", instanceIds));
        } catch (ConnectorException exception) {
            throw new StartupException(String.valueOf(exception.getMessage()), exception);
        }
    }
}
