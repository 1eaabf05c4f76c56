package io.keylane.engine.output;

import io.keylane.api.connector.Destination;
import io.keylane.api.connector.StreamWriter;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The imports and restores that never ran, so that their markers and claims are void. A cluster knows its own. Those of other clusters
 * have a record in the destination. Thread-safe.
 */
public final class DiscardedImports {
    /** With a marker's record index, it names a stream that no worker writes. */
    private static final String STREAM_SUFFIX = "-discarded";

    private final List<String> ownIds;
    private final Set<Long> recordedIndexes = ConcurrentHashMap.newKeySet();

    DiscardedImports(List<String> ownIds) {
        this.ownIds = ownIds;
    }

    /** Tells other clusters of a discard that the coordinators have committed. It blocks, and may be repeated. */
    public static void recordDiscard(Destination destination, String instanceId) {
        long markerIndex = StreamProgress.toMarkerIndex(instanceId);
        // An older copy of a cluster can discard an import that the newer one has finished.
        if (isRecorded(destination, markerIndex) || destination.inspectStream(instanceId, 0) != null) {
            return;
        }
        destination.acceptExistingOutput(getStreamName(markerIndex));
        try (StreamWriter writer = destination.openStream(getStreamName(markerIndex), 0)) {
            var record = new StreamProgress(StreamProgress.RESERVED_ATTEMPT, 0, markerIndex);
            writer.publishRecords(consumer -> {}, record.encodeProgress());
        }
    }

    /** It blocks. {@code instanceId} may be any text. */
    static boolean isRecorded(Destination destination, String instanceId) {
        long markerIndex;
        try {
            markerIndex = StreamProgress.toMarkerIndex(instanceId);
        } catch (IllegalArgumentException otherId) {
            return false;
        }
        return isRecorded(destination, markerIndex);
    }

    /** If {@code progress} is the marker of an import that is not known as discarded, looks for its record. It blocks. */
    boolean lookUpMarker(Destination destination, StreamProgress progress) {
        if (isMarker(progress) && !containsMarker(progress) && isRecorded(destination, progress.recordIndex())) {
            recordedIndexes.add(progress.recordIndex());
        }
        return containsMarker(progress);
    }

    /** For the imports of other clusters, it requires {@link #lookUpMarker}. */
    boolean containsMarker(StreamProgress progress) {
        return isMarker(progress)
                && (recordedIndexes.contains(progress.recordIndex())
                        || ownIds.stream().anyMatch(id -> StreamProgress.toMarkerIndex(id) == progress.recordIndex()));
    }

    private static boolean isMarker(StreamProgress progress) {
        return progress.attempt() >= StreamProgress.RESERVED_ATTEMPT;
    }

    private static boolean isRecorded(Destination destination, long markerIndex) {
        return destination.inspectStream(getStreamName(markerIndex), 0) != null;
    }

    private static String getStreamName(long markerIndex) {
        return HexFormat.of().toHexDigits(markerIndex) + STREAM_SUFFIX;
    }
}
