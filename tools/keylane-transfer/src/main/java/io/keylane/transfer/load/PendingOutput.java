package io.keylane.transfer.load;

import io.keylane.api.connector.Destination;
import io.keylane.api.connector.StreamSnapshot;
import io.keylane.api.connector.StreamWriter;
import io.keylane.engine.output.StreamProgress;
import io.keylane.node.StartupException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The committed output of a job instance that its coordinators do not know as published. They learn of a publication later than
 * the destinations, and not at all after a crash.
 *
 * @param epochs for each stream, its last epoch with such output, or 0
 */
record PendingOutput(String instanceId, List<Long> epochs) {
    /** Refuses an import unless {@code destinations} include all of that instance, and each has the output. It may fence the instance. */
    void requirePublished(List<Destination> destinations) {
        for (int streamIndex = 0; streamIndex < epochs.size(); streamIndex++) {
            if (epochs.get(streamIndex) == 0) {
                continue;
            } else if (destinations.isEmpty()) {
                throw createRefusal(", and the importing version has no sink");
            }
            for (Destination destination : destinations) {
                requirePublished(destination, destinations.size(), streamIndex);
            }
        }
    }

    /** An inspection also shows the progress of a transaction that never committed. Only a writer, which fences the job's, resolves it. */
    private void requirePublished(Destination destination, int destinationCount, int streamIndex) {
        StreamSnapshot stream = destination.inspectStream(instanceId, streamIndex);
        requireCoverage(stream == null ? null : stream.progress(), destinationCount, streamIndex);
        try (StreamWriter writer = destination.openStream(instanceId, streamIndex)) {
            writer.setReplayCheck(earlierProgress -> {
                // Only the job knows whether it can replay, so the writer must not store either outcome.
                requireCoverage(earlierProgress, destinationCount, streamIndex);
                return false;
            });
            requireCoverage(writer.readProgress(), destinationCount, streamIndex);
        }
    }

    private void requireCoverage(byte @Nullable [] storedProgress, int destinationCount, int streamIndex) {
        StreamProgress progress = storedProgress == null ? null : StreamProgress.decodeProgress(storedProgress);
        if (progress == null || progress.epoch() <= epochs.get(streamIndex)) {
            throw createRefusal("");
        } else if (progress.tag().destinationCount() > destinationCount) {
            throw createRefusal(", and the importing version has only %d of its %d destinations"
                    .formatted(destinationCount, progress.tag().destinationCount()));
        }
    }

    private static StartupException createRefusal(String detail) {
        return new StartupException(
                "The state includes input whose results the job has committed but may not have published"
                        + detail
                        + ", so the import would lose them. Start the job, stop it and export again. To give those"
                        + " results up, set \"pending_output_epochs\":[] in the header");
    }
}
