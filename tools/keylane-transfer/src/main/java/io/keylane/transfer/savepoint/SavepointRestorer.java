package io.keylane.transfer.savepoint;

import io.keylane.admin.ClusterClient;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Destination;
import io.keylane.engine.output.OutputSuccession;
import io.keylane.engine.worker.PreparedJob;
import io.keylane.node.StartupException;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.ImportOrigin;
import io.keylane.protocol.JobWatermarks;
import io.keylane.protocol.OperatorConnections;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateSchema;
import io.keylane.transfer.load.ClaimGuard;
import io.keylane.transfer.load.OutputGuard;
import io.keylane.transfer.load.StateImporter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Restores a savepoint as an import, after checking that the job can read it and will repeat no output. */
public final class SavepointRestorer {
    private SavepointRestorer() {}

    public static SavepointManifest restoreSavepoint(
            ClusterClient client,
            String jobName,
            JobGraph graph,
            SavepointStorage storage,
            @Nullable Path workDirectory,
            OffsetTranslation translation,
            boolean replacesJob,
            boolean repeatsOutput)
            throws IOException {
        try (Savepoint source = Savepoint.open(storage, workDirectory)) {
            SavepointManifest manifest = source.getManifest();
            SavepointManifest translated = translation.translateManifest(manifest, graph);
            String conflict = translated.catalog().findUpgradeConflict(StateSchema.describeGraph(graph));
            if (conflict != null) {
                throw new StartupException("The job cannot read the savepoint: " + conflict);
            }
            var watermarks = new JobWatermarks(
                    manifest.sourceOffsets(),
                    manifest.keyGroupWatermarks(),
                    EventTimeState.resolveState(manifest.eventTime(), manifest.keyGroupWatermarks()));
            conflict = new OperatorConnections(manifest.catalog(), watermarks).findConflict(graph);
            if (conflict != null) {
                throw new StartupException(conflict);
            }

            Function<Destination, OutputSuccession> successionFactory = destination -> new OutputSuccession(
                    destination, manifest.jobInstanceId(), manifest.checkpoint(), manifest.streamCount());
            List<SourcePosition> positions = translated.sourceOffsets();
            OutputGuard guard = repeatsOutput
                    ? createRecordingGuard(client, graph, successionFactory)
                    : OutputGuard.continueOutput(client, graph, positions, successionFactory);
            if (!repeatsOutput && !positions.equals(manifest.sourceOffsets())) {
                guard = new MirrorGuard(guard, graph, manifest);
            }
            // Erasures rewrite a listed savepoint, so a refused one must not be listed. None runs beside an unfinished
            // restore.
            OutputGuard registeringGuard = new ClaimGuard(
                            guard, client::describeOutput, jobName, graph, manifest.jobInstanceId(), repeatsOutput)
                    .withExistingOutput(graph)
                    .withFinalAction(() -> registerSavepoint(client, jobName, storage, manifest));
            new StateImporter(
                            client,
                            jobName,
                            graph,
                            new TranslatedSavepoint(source, translated),
                            ImportOrigin.fromInstance(manifest.jobInstanceId()),
                            positions,
                            replacesJob,
                            registeringGuard)
                    .importState();
            return manifest;
        } catch (ConnectorException exception) {
            throw new StartupException(String.valueOf(exception.getMessage()), exception);
        }
    }

    private static void registerSavepoint(
            ClusterClient client, String jobName, SavepointStorage storage, SavepointManifest manifest) {
        try {
            new RegisteredSavepoints(client, jobName).registerRestoredSavepoint(storage, manifest);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns a guard that refuses nothing, and records that the savepoint's output was continued. */
    private static OutputGuard createRecordingGuard(
            ClusterClient client, JobGraph graph, Function<Destination, OutputSuccession> successionFactory) {
        if (graph.getDestinations().isEmpty()) {
            return OutputGuard.NONE;
        }
        PreparedJob.openSinks(graph);
        return OutputGuard.forDestinations(graph, destination -> (instanceId, isFinal) -> {
            if (isFinal) {
                OutputGuard.recordSuccessor(
                        destination, successionFactory.apply(destination), client.describeOutput(), instanceId);
            }
        });
    }
}
