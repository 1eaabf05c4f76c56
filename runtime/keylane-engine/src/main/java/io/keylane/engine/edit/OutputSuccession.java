package io.keylane.engine.edit;

import io.keylane.api.connector.Destination;
import io.keylane.api.connector.StreamSnapshot;
import io.keylane.api.connector.StreamWriter;
import io.keylane.engine.output.StreamProgress;
import io.keylane.protocol.CheckpointId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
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
     * Returns why the restored job would repeat output, or null. It only reads the streams of a predecessor that it
     * does not retire: one with a conflict, or one that writes other output.
     *
     * @param retiresPredecessor whether to mark the streams then, so that neither the predecessor nor another restore
     *     continues them
     */
    public @Nullable String findRepeatedOutput(String successorId, boolean retiresPredecessor) {
        var marker = new StreamProgress(
                RETIRED_ATTEMPT,
                savepoint.epoch() + 1,
                UUID.fromString(successorId).getLeastSignificantBits());
        Map<Integer, StreamSnapshot> streams = inspectStreams();
        if (streams.values().stream().allMatch(stream -> stream.overlap() == StreamSnapshot.Overlap.NONE)) {
            return null;
        }
        String conflict = streams.values().stream()
                .map(stream -> findConflict(stream.progress(), stream.isDeferred(), marker))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        boolean sharesOutput =
                streams.values().stream().anyMatch(stream -> stream.overlap() == StreamSnapshot.Overlap.SHARED);
        return conflict == null && sharesOutput && retiresPredecessor
                ? retireStreams(streams.keySet(), marker)
                : conflict;
    }

    /** Returns the streams that have progress, by index. */
    private Map<Integer, StreamSnapshot> inspectStreams() {
        Map<Integer, StreamSnapshot> streams = new TreeMap<>();
        for (int index = 0; index <= streamCount || streams.containsKey(index - 1); index++) {
            StreamSnapshot stream = destination.inspectStream(predecessorId, index);
            if (stream != null) {
                streams.put(index, stream);
            }
        }
        return streams;
    }

    /** The predecessor can publish until it is fenced, so the streams are checked once more after that. */
    private @Nullable String retireStreams(Set<Integer> streamIndexes, StreamProgress marker) {
        List<StreamWriter> writers = new ArrayList<>();
        try {
            streamIndexes.forEach(index -> writers.add(destination.openStream(predecessorId, index)));
            for (StreamWriter writer : writers) {
                byte[] progress = writer.readProgress();
                String conflict = progress == null ? null : findConflict(progress, writer.defersProgress(), marker);
                if (conflict != null) {
                    return conflict;
                }
            }
            writers.forEach(writer -> writer.publishRecords(consumer -> {}, marker.encodeProgress()));
            return null;
        } finally {
            writers.forEach(StreamWriter::close);
        }
    }

    private @Nullable String findConflict(byte[] storedProgress, boolean isDeferred, StreamProgress marker) {
        StreamProgress progress = StreamProgress.decodeProgress(storedProgress);
        if (progress.attempt() == RETIRED_ATTEMPT) {
            return progress.equals(marker) ? null : "Another restore has already continued the job's output";
        }
        long lastEpoch = progress.recordIndex() > 0 ? progress.epoch() : progress.epoch() - 1;
        if (isDeferred && lastEpoch <= savepoint.epoch()) {
            return "The job was not stopped, and may have published output after the savepoint's checkpoint "
                    + savepoint;
        }
        return lastEpoch <= savepoint.epoch()
                ? null
                : "The job has published output up to epoch=%d, after the savepoint's checkpoint %s"
                        .formatted(lastEpoch, savepoint);
    }
}
