package fraudchecker.lookup;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The input that a shard's state covers at each completed checkpoint. */
public final class CheckpointOffsets {
    /** The state has the effects of all records below {@code min}, and of none from {@code max} on. */
    record Bounds(long min, long max) {}

    private final Map<String, Map<Integer, Long>> offsetsByCheckpoint = new HashMap<>();

    /** {@code checkpoints} is that array of {@code keylane checkpoints --json}. */
    public CheckpointOffsets(JsonNode checkpoints) {
        for (JsonNode checkpoint : checkpoints) {
            Map<Integer, Long> offsets = new HashMap<>();
            for (JsonNode position : checkpoint.path("source_offsets")) {
                if (position.path("source").asText().equals("payments")) {
                    offsets.put(position.path("partition").asInt(), position.path("offset").asLong());
                }
            }
            if (checkpoint.path("outcome").asText().equals("COMPLETED")) {
                offsetsByCheckpoint.put(checkpoint.path("identifier").asText(), offsets);
            }
        }
    }

    /** Returns null if {@code checkpoint} has not completed. */
    @Nullable Bounds findBounds(String checkpoint, int partition) {
        Map<Integer, Long> offsets = offsetsByCheckpoint.get(checkpoint);
        return offsets == null ? null : new Bounds(offsets.getOrDefault(partition, 0L), offsets.getOrDefault(partition, 0L));
    }
}
