package io.keylane.engine.edit;

import io.keylane.api.connector.Destination;
import io.keylane.api.connector.StreamWriter;
import io.keylane.engine.output.StreamProgress;
import io.keylane.protocol.CheckpointId;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Lets a restored job continue the output of the job instance that its savepoint came from, exactly once. That is
 * possible only if this predecessor has published nothing after the savepoint, and never will. Its methods block.
 *
 * @param streamCount the predecessor's output streams at the savepoint; it may have added more since
 */
public record OutputSuccession(Destination destination, String predecessorId, CheckpointId savepoint, int streamCount) {
    /** A worker that finds this attempt in its stream stops the job. */
    private static final int RETIRED_ATTEMPT = Integer.MAX_VALUE;

    /**
     * Fences the predecessor's writers, and returns why the restored job would repeat output, or null.
     *
     * @param retiresPredecessor whether to mark the streams then, so that neither the predecessor nor another restore
     *     continues them
     */
    public @Nullable String findRepeatedOutput(String successorId, boolean retiresPredecessor) {
        var marker = new StreamProgress(
                RETIRED_ATTEMPT,
                savepoint.epoch() + 1,
                UUID.fromString(successorId).getLeastSignificantBits());
        List<StreamWriter> writers = new ArrayList<>();
        try {
            // Reading one stream may wait for the open transactions of the others.
            while (writers.size() <= streamCount) {
                writers.add(destination.openStream(predecessorId, writers.size()));
            }
            List<StreamWriter> usedWriters = new ArrayList<>();
            for (int streamIndex = 0; streamIndex < writers.size(); streamIndex++) {
                byte[] progress = writers.get(streamIndex).readProgress();
                if (progress != null) {
                    String conflict = findConflict(StreamProgress.decodeProgress(progress), marker);
                    if (conflict != null) {
                        return conflict;
                    }
                    usedWriters.add(writers.get(streamIndex));
                    if (streamIndex == writers.size() - 1) {
                        writers.add(destination.openStream(predecessorId, writers.size()));
                    }
                }
            }
            if (retiresPredecessor) {
                usedWriters.forEach(writer -> writer.publishRecords(consumer -> {}, marker.encodeProgress()));
            }
            return null;
        } finally {
            writers.forEach(StreamWriter::close);
        }
    }

    private @Nullable String findConflict(StreamProgress progress, StreamProgress marker) {
        if (progress.attempt() == RETIRED_ATTEMPT) {
            return progress.equals(marker) ? null : "Another restore has already continued the job's output";
        }
        long lastEpoch = progress.recordIndex() > 0 ? progress.epoch() : progress.epoch() - 1;
        return lastEpoch <= savepoint.epoch()
                ? null
                : "The job has published output up to epoch=%d, after the savepoint's checkpoint %s"
                        .formatted(lastEpoch, savepoint);
    }
}
