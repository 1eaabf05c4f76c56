package io.keylane.coordinator.state;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The stored form of the outcomes of a {@link CheckpointHistory}.
 *
 * @param offsets those of each element of {@code summaries}, which has its own only in format version 1
 */
public record StoredHistory(List<StoredCheckpoint> summaries, List<List<PackedOffsets.OffsetRun>> offsets) {
    public static StoredHistory packHistory(CheckpointHistory history) {
        List<StoredCheckpoint> summaries = history.listCheckpoints(null, Integer.MAX_VALUE);
        return new StoredHistory(
                summaries.stream()
                        .map(summary -> summary.withSourceOffsets(List.of()))
                        .toList(),
                summaries.stream()
                        .map(summary -> PackedOffsets.packOffsets(summary.sourceOffsets()))
                        .toList());
    }

    List<StoredCheckpoint> unpackSummaries() {
        return offsets.isEmpty()
                ? summaries
                : IntStream.range(0, summaries.size())
                        .mapToObj(
                                index -> summaries.get(index).withSourceOffsets(new PackedOffsets(offsets.get(index))))
                        .toList();
    }
}
