package io.keylane.cli.command;

import io.keylane.admin.ClusterClient;
import io.keylane.api.JobGraph;
import io.keylane.engine.keyed.RedactedException;
import io.keylane.engine.output.DiscardedImports;
import io.keylane.engine.worker.PreparedJob;
import io.keylane.node.StartupException;
import io.keylane.transfer.load.ExportFiles;
import io.keylane.transfer.load.ImportGuard;
import io.keylane.transfer.load.OutputGuard;
import io.keylane.transfer.load.StateImporter;
import io.keylane.transfer.load.StateSource;
import io.keylane.transfer.savepoint.ConvertedImport;
import io.keylane.transfer.savepoint.OffsetTranslation;
import io.keylane.transfer.savepoint.SavepointManifest;
import io.keylane.transfer.savepoint.SavepointRestorer;
import io.keylane.transfer.savepoint.SavepointStorage;
import io.keylane.transfer.state.ImportOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The two ways to load a job's state, for their own commands and for {@code cluster start}. */
record StateLoads(ClusterClient client, String jobName, JobGraph graph, boolean replacesJob, boolean repeatsOutput) {
    static final String REPLACE_DESCRIPTION = "Discards the state of an existing job, once the new state is complete.";
    static final String REPEAT_OUTPUT_DESCRIPTION =
            "Accepts that results of another instance of the job are published again.";

    void importFiles(List<Path> paths, ImportOptions options, @Nullable Path workDirectory) throws IOException {
        try (var source = new ExportFiles(paths, graph, options)) {
            StateSource state = workDirectory == null ? source : ConvertedImport.convertFiles(source, workDirectory);
            OutputGuard guard =
                    new ImportGuard(client::describeOutput, jobName, graph, source.getHeader(), repeatsOutput);
            new StateImporter(
                            client,
                            jobName,
                            graph,
                            state,
                            source.describeOrigin(),
                            source.getPositions(),
                            replacesJob,
                            guard)
                    .importState();
            System.out.printf("Imported %s into job %s.%n", source.describeCounts(), jobName);
        }
    }

    void restoreSavepoint(SavepointStorage storage, @Nullable Path workDirectory, OffsetTranslation translation)
            throws IOException {
        SavepointManifest manifest = SavepointRestorer.restoreSavepoint(
                client, jobName, graph, storage, workDirectory, translation, replacesJob, repeatsOutput);
        System.out.printf(
                "Restored job %s from checkpoint %s of %s.%n",
                jobName, manifest.checkpoint(), Instant.ofEpochMilli(manifest.creationEpochMillis()));
    }

    /** Unblocks a job of another cluster that a discarded import had blocked. The discard itself needs neither classes nor connectors. */
    static void recordDiscards(ClusterTarget target, List<String> classPaths) {
        try {
            JobGraph graph = target.loadJob(classPaths);
            for (String instanceId : listDiscardedIds(target.createClient())) {
                PreparedJob.openSinks(graph);
                graph.getDestinations().forEach(destination -> DiscardedImports.recordDiscard(destination, instanceId));
            }
        } catch (RuntimeException exception) {
            System.err.printf(
                    "The discard is not recorded in the job's destinations: %s. If the import has blocked a job of another cluster,"
                            + " correct that and repeat the command.%n",
                    exception instanceof StartupException
                            ? exception.getMessage()
                            : RedactedException.describeConnectorFailure(exception));
        }
    }

    /** Each job's output lists those of the whole cluster. The selected job no longer exists if it had only its import. */
    private static List<String> listDiscardedIds(ClusterClient client) {
        var jobs = client.describeCluster().jobs();
        String jobName = jobs.isEmpty() ? null : jobs.get(0).name();
        return new ClusterClient(client.getAccess(), jobName).describeOutput().discardedInstanceIds();
    }
}
