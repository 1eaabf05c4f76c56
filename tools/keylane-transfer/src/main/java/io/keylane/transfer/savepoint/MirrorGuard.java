package io.keylane.transfer.savepoint;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.StreamSnapshot;
import io.keylane.transfer.load.OutputGuard;

/** Adds the checks of a restore with translated offsets, for output that {@code guard} would attribute to another job's topics. */
record MirrorGuard(OutputGuard guard, JobGraph graph, SavepointManifest manifest) implements OutputGuard {
    @Override
    public void checkOutput(String instanceId, boolean isFinal) {
        for (Destination destination : graph.getDestinations()) {
            // A mirror of the progress topic names the ids of the original topics.
            StreamSnapshot stream = destination.inspectStream(manifest.jobInstanceId(), 0);
            if (stream != null
                    && stream.overlap() == StreamSnapshot.Overlap.NONE
                    && destination.mayHaveUntrackedOutput(manifest.jobInstanceId())) {
                throw OutputGuard.createRefusal(
                        "The destination has output, which may be a mirror of what the original job has published after the savepoint");
            }
        }
        guard.checkOutput(instanceId, isFinal);
    }
}
