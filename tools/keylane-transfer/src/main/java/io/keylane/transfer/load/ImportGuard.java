package io.keylane.transfer.load;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.StreamSnapshot;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.graph.Operation;
import io.keylane.coordinator.admin.OutputResponse;
import io.keylane.engine.edit.OutputSuccession;
import io.keylane.engine.output.StreamProgress;
import io.keylane.node.StartupException;
import io.keylane.protocol.SourcePosition;
import io.keylane.transfer.state.ExportHeader;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an import whose job would skip output that is unpublished, or repeat output that is published.
 *
 * @param replacedJob describes the job that has the import's name now
 */
public record ImportGuard(
        Supplier<OutputResponse> replacedJob, JobGraph graph, ExportHeader header, boolean repeatsOutput)
        implements OutputGuard {

    @Override
    public void checkOutput(String instanceId, boolean isFinal) {
        Destination destination = graph.getDestination();
        if (destination == null) {
            return;
        }
        try {
            for (Operation.Write<?> write : graph.getOperations(Operation.Write.class)) {
                write.sink().open();
            }
            OutputResponse job = replacedJob.get();
            String rewind = OutputGuard.findRewind(job, graph, header.toPositions());
            if (!repeatsOutput && rewind != null) {
                throw OutputGuard.createRefusal(rewind);
            } else if (!repeatsOutput && hasOutputAfterExport(job)) {
                throw OutputGuard.createRefusal("The job has output up to epoch=%d, after the export's checkpoint %s"
                        .formatted(job.lastOutputEpoch(), header.checkpoint()));
            }
            List<Long> pendingEpochs = header.toPendingOutputEpochs();
            if (pendingEpochs != null) {
                requirePublished(destination, Objects.requireNonNullElse(header.jobInstanceId(), ""), pendingEpochs);
            } else if (isFinal && rewind == null) {
                requirePublished(destination, job.instanceId(), job.pendingEpochs());
            }
            if (isFinal && !job.instanceId().isEmpty()) {
                new OutputSuccession(destination, job.instanceId(), job.checkpoint(), job.streamCount())
                        .recordContinuation(instanceId);
            }
        } catch (ConnectorException exception) {
            throw new StartupException(String.valueOf(exception.getMessage()), exception);
        }
    }

    /** Timers have output that moves no offset. An export of release 0.2.0 names no job, and counts as one of this job. */
    private boolean hasOutputAfterExport(OutputResponse job) {
        String checkpoint = header.checkpoint();
        if (checkpoint == null || !checkpoint.matches("\\d+-\\d{1,18}")) {
            return false;
        } else if (header.jobInstanceId() == null || job.instanceId().equals(header.jobInstanceId())) {
            return job.lastOutputEpoch() > Long.parseLong(checkpoint.substring(checkpoint.indexOf('-') + 1));
        }
        // The job may have come from the same export, unless that is of later input.
        return job.lastOutputEpoch() > 0 && sumOffsets(header.toPositions()) <= sumOffsets(job.positions());
    }

    private static long sumOffsets(List<SourcePosition> positions) {
        return positions.stream().mapToLong(SourcePosition::offset).sum();
    }

    /** The coordinators learn of a publication later than the destination, and not at all after a crash. */
    private static void requirePublished(Destination destination, String instanceId, List<Long> pendingEpochs) {
        boolean isPublished = IntStream.range(0, pendingEpochs.size())
                .allMatch(index -> pendingEpochs.get(index) == 0
                        || isPublished(destination, instanceId, index, pendingEpochs.get(index)));
        if (!isPublished) {
            throw new StartupException("The state includes input whose results the job has committed but may not have"
                    + " published, and the import would lose them. Start the job, stop it and export again. To give those"
                    + " results up, set \"pending_output_epochs\":[] in the header");
        }
    }

    /** An inspection also shows the progress of a transaction that never committed. Only a writer, which fences the job's, resolves it. */
    private static boolean isPublished(Destination destination, String instanceId, int streamIndex, long epoch) {
        StreamSnapshot stream = destination.inspectStream(instanceId, streamIndex);
        if (stream == null || !coversEpoch(stream.progress(), epoch)) {
            return false;
        }
        try (StreamWriter writer = destination.openStream(instanceId, streamIndex)) {
            return coversEpoch(writer.readProgress(), epoch);
        }
    }

    private static boolean coversEpoch(byte @Nullable [] progress, long epoch) {
        return progress != null && StreamProgress.decodeProgress(progress).epoch() > epoch;
    }
}
