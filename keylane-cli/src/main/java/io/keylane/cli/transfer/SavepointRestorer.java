package io.keylane.cli.transfer;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Destination;
import io.keylane.api.graph.Operation;
import io.keylane.cli.admin.ClusterClient;
import io.keylane.cli.transfer.StateImporter.OutputGuard;
import io.keylane.engine.edit.OutputSuccession;
import io.keylane.node.StartupException;
import io.keylane.protocol.StateSchema;
import java.io.IOException;
import java.nio.file.Path;

/** Restores a savepoint as an import, after checking that the job can read it and will repeat no output. */
public final class SavepointRestorer {
    private SavepointRestorer() {}

    public static SavepointManifest restoreSavepoint(
            ClusterClient client,
            String jobName,
            JobGraph graph,
            Path directory,
            boolean replacesJob,
            boolean repeatsOutput)
            throws IOException {
        try (SavepointSource source = new SavepointSource(directory)) {
            SavepointManifest manifest = source.getManifest();
            String conflict = manifest.catalog().findConflict(StateSchema.describeGraph(graph));
            if (conflict != null) {
                throw new StartupException("The job cannot read the savepoint: " + conflict);
            }
            if (!manifest.catalog().schemas().isEmpty()
                    && !manifest.job().equals(jobName)
                    && manifest.catalog().schemas().stream().noneMatch(StateSchema.describeGraph(graph)::contains)) {
                throw new StartupException("The savepoint is of job='%s', and job='%s' has none of its operators"
                        .formatted(manifest.job(), jobName));
            }
            OutputGuard guard = repeatsOutput ? OutputGuard.NONE : createGuard(graph, manifest);
            new StateImporter(client, jobName, graph, source, replacesJob, guard).importState();
            return manifest;
        } catch (ConnectorException exception) {
            throw new StartupException(String.valueOf(exception.getMessage()), exception);
        }
    }

    private static OutputGuard createGuard(JobGraph graph, SavepointManifest manifest) {
        Destination destination = graph.getDestination();
        if (destination == null) {
            return OutputGuard.NONE;
        }
        for (Operation.Write<?> write : graph.getOperations(Operation.Write.class)) {
            write.sink().open();
        }
        var succession = new OutputSuccession(
                destination, manifest.jobInstanceId(), manifest.checkpoint(), manifest.streamCount());
        return (instanceId, isFinal) -> {
            String conflict = succession.findRepeatedOutput(instanceId, isFinal);
            if (conflict != null) {
                throw new StartupException(
                        conflict
                                + ", so the restored job would publish those results again. Pass --repeat-output to accept that");
            }
        };
    }
}
