package io.keylane.transfer.load;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.TargetClaim;
import io.keylane.coordinator.admin.OutputResponse;
import io.keylane.engine.output.ClaimPolicy;
import io.keylane.engine.output.OutputSuccession;
import io.keylane.engine.worker.PreparedJob;
import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.SourcePosition;
import io.keylane.transfer.state.ExportHeader;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an import whose job would skip output that is unpublished, or repeat output that is published.
 *
 * @param replacedJob describes the job that has the import's name now
 */
public record ImportGuard(
        Supplier<OutputResponse> replacedJob,
        String jobName,
        JobGraph graph,
        ExportHeader header,
        boolean repeatsOutput)
        implements OutputGuard {

    @Override
    public void checkOutput(String instanceId, boolean isFinal) {
        try {
            PreparedJob.openSinks(graph);
            OutputResponse job = replacedJob.get();
            if (graph.getDestinations().isEmpty()) {
                requirePublishedOutput(job, isFinal);
                return;
            }
            CheckpointId checkpoint = parseCheckpoint();
            String exportedId = header.jobInstanceId();
            OutputGuard destinationGuard = OutputGuard.forDestinations(graph, destination -> {
                OutputSuccession source = checkpoint == null || exportedId == null
                        ? null
                        : new OutputSuccession(destination, exportedId, checkpoint, 0)
                                .withDiscardedIds(job.discardedInstanceIds());
                return (id, isFinalCheck) -> checkProgress(destination, job, source, id, isFinalCheck);
            });
            OutputGuard progressGuard = (id, isFinalCheck) -> {
                destinationGuard.checkOutput(id, false);
                requirePublishedOutput(job, isFinalCheck);
                if (isFinalCheck) {
                    destinationGuard.checkOutput(id, true);
                }
            };
            new ClaimGuard(
                            progressGuard,
                            () -> job,
                            jobName,
                            graph,
                            checkpoint == null || exportedId == null ? "" : exportedId,
                            repeatsOutput)
                    .checkOutput(instanceId, isFinal);
        } catch (ConnectorException exception) {
            throw new StartupException(String.valueOf(exception.getMessage()), exception);
        }
    }

    /** {@code source} is the exported job, or null if the header does not name it and its checkpoint. */
    private void checkProgress(
            Destination destination,
            OutputResponse job,
            @Nullable OutputSuccession source,
            String instanceId,
            boolean isFinal) {
        String rewind = OutputGuard.findRewind(job, graph, header.toPositions());
        String repetition =
                repeatsOutput || rewind != null ? rewind : findRepeatedOutput(job, parseCheckpoint(), destination);
        if (!repeatsOutput && repetition != null) {
            throw OutputGuard.createRefusal(repetition);
        }
        OutputSuccession predecessor =
                !repeatsOutput && source != null && isDirectPredecessor(source, job, instanceId) ? source : null;
        if (predecessor != null) {
            OutputGuard.requireExactContinuation(predecessor, instanceId, false);
        }
        boolean acceptsOutput = isFinal && (repeatsOutput || inheritsOutput(job, destination));
        if (isFinal && predecessor != null) {
            acceptsOutput |= predecessor.hasProgress() && destination.isAdmitted(predecessor.predecessorId());
            OutputGuard.requireExactContinuation(predecessor, instanceId, true);
        }
        if (isFinal && (repeatsOutput || !job.instanceId().isEmpty())) {
            OutputGuard.recordSuccessor(destination, source, job, instanceId);
        }
        if (acceptsOutput) {
            destination.acceptExistingOutput(instanceId);
        }
    }

    /** Returns whether the import continues the exported job instead of {@code job}, so that only the destination knows its progress. */
    private boolean isDirectPredecessor(OutputSuccession source, OutputResponse job, String instanceId) {
        if (source.predecessorId().equals(job.instanceId())) {
            return false;
        } else if (job.checkpoint().equals(CheckpointId.INITIAL)) {
            return true;
        }
        List<TargetClaim> claims = source.destination().listClaims(jobName);
        return new ClaimPolicy(jobName, List.of(instanceId), job.discardedInstanceIds())
                .lookUpDiscards(source.destination(), claims)
                .listConflictingIds(claims)
                .contains(source.predecessorId());
    }

    /**
     * Returns whether the destination has only output that {@code job} has written or continues, which the other checks
     * cover. Refuses the import if another job than the exported one, or a newer copy of {@code job}, has continued it.
     */
    private boolean inheritsOutput(OutputResponse job, Destination destination) {
        if (job.instanceId().isEmpty()) {
            return false;
        }
        var succession = new OutputSuccession(destination, job.instanceId(), job.checkpoint(), 0)
                .withDiscardedIds(job.discardedInstanceIds());
        long publishedEpoch = succession.findLastPublishedEpoch();
        if (publishedEpoch > Math.max(job.checkpoint().epoch(), job.lastOutputEpoch())) {
            throw OutputGuard.createRefusal(
                    "The job's data is an older copy: its output reaches epoch=%d, after its checkpoint %s"
                            .formatted(publishedEpoch, job.checkpoint()));
        } else if (!succession.isContinued(null)) {
            return destination.isAdmitted(job.instanceId());
        } else if (succession.isContinued(header.jobInstanceId())) {
            throw OutputGuard.createRefusal("A restore or import has continued the replaced job's output");
        }
        return false;
    }

    private @Nullable CheckpointId parseCheckpoint() {
        String text = header.checkpoint();
        if (text == null || !text.matches("\\d{1,9}-\\d{1,18}")) {
            return null;
        }
        int separatorIndex = text.indexOf('-');
        return new CheckpointId(
                Integer.parseInt(text.substring(0, separatorIndex)),
                Long.parseLong(text.substring(separatorIndex + 1)));
    }

    /** Describes output that moved no offset, as that of timers, and that may follow the export; or returns null. */
    private @Nullable String findRepeatedOutput(
            OutputResponse job, @Nullable CheckpointId checkpoint, Destination destination) {
        String exportedId = header.jobInstanceId();
        if (job.isLogLost()) {
            return "The coordinators do not know how far the job has run";
        } else if (checkpoint == null || job.instanceId().isEmpty()) {
            return null;
        } else if (exportedId == null ? !job.isImported() : exportedId.equals(job.instanceId())) {
            // An export of release 0.2.0 names no job.
            return job.lastOutputEpoch() > checkpoint.epoch()
                    ? "The job has output up to epoch=%d, after the export's checkpoint %s"
                            .formatted(job.lastOutputEpoch(), checkpoint)
                    : null;
        } else if (sumOffsets(header.toPositions()) > sumOffsets(job.positions())) {
            return null;
        } else if (job.lastOutputEpoch() > 0) {
            return "The job is not the exported one, and has output up to the export's offsets";
        }
        // The job has no output of its own, but the state that it was given may have.
        return exportedId == null || !job.isImported()
                ? null
                : new OutputSuccession(destination, exportedId, checkpoint, job.streamCount())
                        .withDiscardedIds(job.discardedInstanceIds())
                        .findRepeatedOutput(job.instanceId(), false);
    }

    private static long sumOffsets(List<SourcePosition> positions) {
        return positions.stream().mapToLong(SourcePosition::offset).sum();
    }

    /** Checks the exported job or, if the header does not describe its output, the replaced one. */
    private void requirePublishedOutput(OutputResponse job, boolean isFinal) {
        List<Long> pendingEpochs = header.toPendingOutputEpochs();
        if (pendingEpochs != null) {
            new PendingOutput(Objects.requireNonNullElse(header.jobInstanceId(), ""), pendingEpochs)
                    .requirePublished(graph.getDestinations());
        } else if (isFinal && (!repeatsOutput || OutputGuard.findRewind(job, graph, header.toPositions()) == null)) {
            new PendingOutput(job.instanceId(), job.pendingEpochs()).requirePublished(graph.getDestinations());
        }
    }
}
