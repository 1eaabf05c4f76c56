package io.keylane.coordinator.state;

import io.keylane.coordinator.state.PackedOffsets.OffsetRun;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The stored form of the outcomes of a {@link CheckpointHistory}.
 *
 * @param offsets those of each element of {@code summaries}, which has its own only in format version 1. An empty source name
 *     stands for that of the last earlier run with the same index
 */
public record StoredHistory(List<StoredCheckpoint> summaries, List<List<OffsetRun>> offsets) {
    public static StoredHistory packHistory(CheckpointHistory history) {
        return packSummaries(history.listCheckpoints(null, Integer.MAX_VALUE));
    }

    static StoredHistory packSummaries(List<StoredCheckpoint> summaries) {
        Map<Integer, String> sourcesByIndex = new HashMap<>();
        List<List<OffsetRun>> offsets = new ArrayList<>();
        for (StoredCheckpoint summary : summaries) {
            List<OffsetRun> runs = new ArrayList<>();
            for (OffsetRun run : PackedOffsets.packOffsets(summary.sourceOffsets())) {
                boolean isRepeated = run.source().equals(sourcesByIndex.put(runs.size(), run.source()));
                runs.add(isRepeated ? run.withSource("") : run);
            }
            offsets.add(runs);
        }
        return new StoredHistory(
                summaries.stream()
                        .map(summary -> summary.withSourceOffsets(List.of()))
                        .toList(),
                offsets);
    }

    List<StoredCheckpoint> unpackSummaries() {
        if (offsets.isEmpty()) {
            return summaries;
        }
        Map<Integer, String> sourcesByIndex = new HashMap<>();
        List<StoredCheckpoint> unpacked = new ArrayList<>();
        for (int index = 0; index < summaries.size(); index++) {
            List<OffsetRun> runs = new ArrayList<>();
            for (OffsetRun run : offsets.get(index)) {
                String source = run.source().isEmpty() ? sourcesByIndex.getOrDefault(runs.size(), "") : run.source();
                sourcesByIndex.put(runs.size(), source);
                runs.add(run.withSource(source));
            }
            unpacked.add(summaries.get(index).withSourceOffsets(new PackedOffsets(runs)));
        }
        return unpacked;
    }
}
