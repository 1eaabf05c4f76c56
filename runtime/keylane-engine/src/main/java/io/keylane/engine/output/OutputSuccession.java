package io.keylane.engine.output;

import io.keylane.api.connector.Destination;
import io.keylane.api.connector.StreamSnapshot;
import io.keylane.api.connector.StreamWriter;
import io.keylane.protocol.CheckpointId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a restored or imported job continue the output of the job instance that its state came from, exactly once. That is
 * possible only if this predecessor has published nothing after the savepoint, and never will. Its methods block.
 *
 * @param savepoint the checkpoint of the savepoint or export
 * @param streamCount the predecessor's output streams at the savepoint; it may have added more since
 * @param discardedIds the instances of imports that were discarded. They never ran, so their markers continue nothing.
 * @param idleThroughEpoch the predecessor is known to have no output between the savepoint and this epoch
 */
public record OutputSuccession(
        Destination destination,
        String predecessorId,
        CheckpointId savepoint,
        int streamCount,
        List<String> discardedIds,
        long idleThroughEpoch) {
    /** With the predecessor's id, it names a stream that no worker reads, for the restores that do not retire that job. */
    private static final String CONTINUATION_SUFFIX = "-continued";

    /** Likewise, for the imports and restores that delete that job. */
    private static final String REPLACEMENT_SUFFIX = "-replaced";

    private static final String ALREADY_CONTINUED = "Another restore or import has already continued the job's output";

    private static final String UNKNOWN_TOPICS =
            "The job's progress is of release 0.1.0, and no remaining output shows whether it writes the same topics."
                    + " Unless it is first started and stopped with this release, it cannot be blocked and could resume";

    private static final String FORMER_TOPICS =
            "The restored job shares only topics that an earlier version of the original job wrote."
                    + " Blocking that job would stop its other output, and otherwise it could return to those topics";

    private static final String UNTRACKED_OUTPUT =
            "The destination has output, but no progress of the original job, as with another or a deleted progress topic,"
                    + " or an output directory without its .keylane subdirectory. That job may have published there after the savepoint";

    public OutputSuccession(Destination destination, String predecessorId, CheckpointId savepoint, int streamCount) {
        this(destination, predecessorId, savepoint, streamCount, List.of(), 0);
    }

    public OutputSuccession withDiscardedIds(List<String> newDiscardedIds) {
        return new OutputSuccession(
                destination, predecessorId, savepoint, streamCount, newDiscardedIds, idleThroughEpoch);
    }

    /**
     * Adds what the coordinators know of a job. The start of an attempt advances a stream's progress without any output.
     *
     * @param lastOutputEpoch the job's last epoch that may have output, up to {@code checkpoint}
     */
    public OutputSuccession withJobOutput(String instanceId, long lastOutputEpoch, CheckpointId checkpoint) {
        return instanceId.equals(predecessorId) && lastOutputEpoch <= savepoint.epoch()
                ? new OutputSuccession(
                        destination, predecessorId, savepoint, streamCount, discardedIds, checkpoint.epoch())
                : this;
    }

    /**
     * Returns why the restored job would repeat output, or null. It only reads the streams of a predecessor that it
     * does not retire: one with a conflict, or one that writes other output.
     *
     * @param retiresPredecessor whether to mark the streams then, so that neither the predecessor nor another restore
     *     continues them
     */
    public @Nullable String findRepeatedOutput(String successorId, boolean retiresPredecessor) {
        StreamProgress marker = createMarker(StreamProgress.RETIRED_ATTEMPT, successorId);
        StreamProgress reservation = createMarker(StreamProgress.RESERVED_ATTEMPT, successorId);
        if (isContinuedByOther(destination.inspectStream(predecessorId + CONTINUATION_SUFFIX, 0), reservation)
                || isReplacedByOther(reservation)) {
            return ALREADY_CONTINUED;
        }
        Map<Integer, StreamSnapshot> streams = inspectStreams();
        StreamSnapshot first = streams.get(0);
        if (first == null || isReservation(first.progress())) {
            if (isContinuedByOther(first, reservation)) {
                return ALREADY_CONTINUED;
            } else if (retiresPredecessor && !storeReservation(predecessorId, reservation)) {
                return findRepeatedOutput(successorId, true);
            }
            streams.remove(0);
        }
        Set<StreamSnapshot.Overlap> overlaps =
                streams.values().stream().map(StreamSnapshot::overlap).collect(Collectors.toSet());
        if (overlaps.equals(Set.of(StreamSnapshot.Overlap.NO_OUTPUT))) {
            return UNKNOWN_TOPICS;
        } else if (Set.of(StreamSnapshot.Overlap.NONE, StreamSnapshot.Overlap.NO_OUTPUT)
                .containsAll(overlaps)) {
            return null;
        }
        String conflict = streams.values().stream()
                .map(stream -> findConflict(stream.progress(), stream.isDeferred(), marker))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        if (conflict != null) {
            return conflict;
        } else if (first != null && first.overlap() == StreamSnapshot.Overlap.FORMER && idleThroughEpoch == 0) {
            // A predecessor that the coordinators know is replaced by this restore, so retiring it stops no other
            // output.
            return FORMER_TOPICS;
        } else if (overlaps.contains(StreamSnapshot.Overlap.SHARED)
                || overlaps.contains(StreamSnapshot.Overlap.FORMER)) {
            return retiresPredecessor ? retireStreams(streams.keySet(), marker) : null;
        }
        // Each attempt writes stream 0, so it shows what the predecessor would write now.
        boolean isFirstUnknown = first != null
                && (first.overlap() == StreamSnapshot.Overlap.UNKNOWN
                        || first.overlap() == StreamSnapshot.Overlap.NO_OUTPUT);
        return isFirstUnknown ? UNKNOWN_TOPICS : null;
    }

    /** Returns why {@link #findRepeatedOutput} cannot see the output of the predecessor, or null. It only reads. */
    public @Nullable String findUntrackedOutput() {
        // A predecessor without streams at the savepoint may have run since, unless the coordinators know it as idle.
        boolean isUntracked = (streamCount > 0 || idleThroughEpoch == 0)
                && !hasProgress()
                && destination.mayHaveUntrackedOutput(predecessorId);
        return isUntracked ? UNTRACKED_OUTPUT : null;
    }

    /** Returns whether the predecessor has run with this destination. It only reads. */
    public boolean hasProgress() {
        return inspectStreams().values().stream().anyMatch(stream -> !isReservation(stream.progress()));
    }

    /** Returns the last epoch that the predecessor's workers may have published to this destination's targets, or 0. It only reads. */
    public long findLastPublishedEpoch() {
        return inspectStreams().values().stream()
                .filter(stream -> stream.overlap() != StreamSnapshot.Overlap.NONE)
                .map(stream -> StreamProgress.decodeProgress(stream.progress()))
                .filter(progress -> progress.attempt() < StreamProgress.RESERVED_ATTEMPT)
                .mapToLong(StreamProgress::getLastPublishedEpoch)
                .max()
                .orElse(0);
    }

    /** Returns whether a restore or import has continued the predecessor's output, other than {@code exemptId}. It only reads. */
    public boolean isContinued(@Nullable String exemptId) {
        return Stream.of(predecessorId, predecessorId + CONTINUATION_SUFFIX)
                .map(instanceId -> destination.inspectStream(instanceId, 0))
                .filter(stream -> stream != null && stream.overlap() != StreamSnapshot.Overlap.NONE)
                .map(stream -> StreamProgress.decodeProgress(stream.progress()))
                .filter(progress -> progress.attempt() >= StreamProgress.RESERVED_ATTEMPT && !isDiscarded(progress))
                .anyMatch(marker -> exemptId == null || !isSameInstance(marker, exemptId));
    }

    /** Records a restore that leaves the predecessor untouched, so that a later one does not repeat its output unasked. */
    public void recordContinuation(String successorId) {
        storeReservation(
                predecessorId + CONTINUATION_SUFFIX, createMarker(StreamProgress.RESERVED_ATTEMPT, successorId));
    }

    /**
     * Records an import that is about to delete the predecessor, whose last checkpoint is {@code savepoint}. A later
     * checkpoint proves that the import has failed, so the record does not apply to that.
     */
    public void recordReplacement(String successorId) {
        storeReservation(
                predecessorId + REPLACEMENT_SUFFIX, createMarker(StreamProgress.RESERVED_ATTEMPT, successorId));
    }

    private boolean isReplacedByOther(StreamProgress reservation) {
        StreamSnapshot stream = destination.inspectStream(predecessorId + REPLACEMENT_SUFFIX, 0);
        if (stream == null || stream.overlap() == StreamSnapshot.Overlap.NONE) {
            return false;
        }
        StreamProgress replacement = StreamProgress.decodeProgress(stream.progress());
        return replacement.epoch() >= reservation.epoch()
                && !hasSameSuccessor(replacement, reservation)
                && !isDiscarded(replacement);
    }

    private static boolean hasSameSuccessor(StreamProgress stored, StreamProgress reservation) {
        return stored.recordIndex() == reservation.recordIndex() || stored.recordIndex() == ~reservation.recordIndex();
    }

    private boolean isDiscarded(StreamProgress marker) {
        return new DiscardedImports(discardedIds).lookUpMarker(destination, marker);
    }

    /** {@code instanceId} may come from an edited header. */
    private static boolean isSameInstance(StreamProgress marker, String instanceId) {
        try {
            return marker.recordIndex() == StreamProgress.toMarkerIndex(instanceId);
        } catch (IllegalArgumentException otherId) {
            return false;
        }
    }

    private StreamProgress createMarker(int attempt, String successorId) {
        return new StreamProgress(attempt, savepoint.epoch() + 1, StreamProgress.toMarkerIndex(successorId));
    }

    private static boolean isReservation(byte[] progress) {
        return StreamProgress.decodeProgress(progress).attempt() == StreamProgress.RESERVED_ATTEMPT;
    }

    private boolean isContinuedByOther(@Nullable StreamSnapshot stream, StreamProgress reservation) {
        if (stream == null || stream.overlap() == StreamSnapshot.Overlap.NONE) {
            return false;
        }
        StreamProgress stored = StreamProgress.decodeProgress(stream.progress());
        return !(stored.epoch() == reservation.epoch() && hasSameSuccessor(stored, reservation))
                && !isDiscarded(stored);
    }

    /**
     * Returns false if a worker has stored progress in stream 0 of {@code instanceId}. The destination adds the successor's
     * targets. A reservation that replaces that of a job which may have run has its record index inverted, so that it
     * still counts after its own import is discarded.
     */
    private boolean storeReservation(String instanceId, StreamProgress reservation) {
        destination.acceptExistingOutput(instanceId);
        try (StreamWriter writer = destination.openStream(instanceId, 0)) {
            byte[] progress = writer.readProgress();
            if (progress != null && !isReservation(progress)) {
                return false;
            }
            StreamProgress former = progress == null ? reservation : StreamProgress.decodeProgress(progress);
            StreamProgress stored = (former.recordIndex() == reservation.recordIndex() || isDiscarded(former))
                    ? reservation
                    : new StreamProgress(reservation.attempt(), reservation.epoch(), ~reservation.recordIndex());
            writer.publishRecords(consumer -> {}, stored.encodeProgress());
            return true;
        }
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
        if (progress.attempt() == StreamProgress.RETIRED_ATTEMPT) {
            if (!isDiscarded(progress)) {
                return progress.equals(marker) ? null : ALREADY_CONTINUED;
            }
            // The marker has replaced a progress that was not after its savepoint.
            return progress.epoch() <= marker.epoch()
                    ? null
                    : "The job may have published output up to epoch=%d, after the savepoint's or export's checkpoint %s"
                            .formatted(progress.epoch() - 1, savepoint);
        }
        long lastEpoch = progress.getLastPublishedEpoch();
        boolean isCovered = lastEpoch <= Math.max(savepoint.epoch(), idleThroughEpoch);
        if (isDeferred && isCovered) {
            return "The job was not stopped, and may have published output after the savepoint's or export's checkpoint "
                    + savepoint;
        }
        return isCovered
                ? null
                : "The job has published output up to epoch=%d, after the savepoint's or export's checkpoint %s"
                        .formatted(lastEpoch, savepoint);
    }
}
