package fraudchecker.lookup;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The input that a shard's state covers at each completed checkpoint. */
public final class CheckpointOffsets {
    /** The state has the effects of all records below {@code min}, and of none from {@code max} on. */
    record Bounds(long min, long max) {}

    record Position(int attempt, long epoch, long partialNumber) {
        static final Comparator<Position> ORDER = Comparator.comparingInt(Position::attempt)
                .thenComparingLong(Position::epoch)
                .thenComparingLong(Position::partialNumber);

        boolean isAfter(Position other) {
            return ORDER.compare(this, other) > 0;
        }

        /** A partial checkpoint has an identifier such as 1-57.3, and a lane's part of it 1-57.3@2. */
        static Position parseIdentifier(String identifier) {
            String[] parts =
                    identifier.replaceFirst("@\\d+$", "").replace('.', '-').split("-", -1);
            return new Position(
                    Integer.parseInt(parts[0]),
                    Long.parseLong(parts[1]),
                    parts.length > 2 ? Long.parseLong(parts[2]) : 0);
        }
    }

    private final TreeMap<Position, Map<Integer, Long>> alignedOffsets = new TreeMap<>(Position.ORDER);

    private final TreeMap<Position, Map<Integer, Long>> allOffsets = new TreeMap<>(Position.ORDER);

    /** {@code checkpoints} is that array of {@code keylane checkpoints --json}, from the job's start. */
    public CheckpointOffsets(JsonNode checkpoints) {
        alignedOffsets.put(new Position(0, 0, 0), Map.of());
        for (JsonNode checkpoint : checkpoints) {
            if (checkpoint.path("outcome").asText().equals("COMPLETED")) {
                addCheckpoint(checkpoint);
            }
        }
    }

    /** Returns equal bounds for an aligned checkpoint, and null if no shard can have completed {@code checkpoint}. */
    @Nullable
    Bounds findBounds(String checkpoint, int partition) {
        Position position = Position.parseIdentifier(checkpoint);
        long min = Objects.requireNonNull(alignedOffsets.floorEntry(position))
                .getValue()
                .getOrDefault(partition, 0L);
        if (alignedOffsets.containsKey(position)) {
            return new Bounds(min, min);
        }
        var listed = allOffsets.floorEntry(position);
        // The commits of a replay are not COMPLETED. They follow an unaligned checkpoint of an earlier attempt, and
        // read no input.
        return listed == null
                        || alignedOffsets.containsKey(listed.getKey())
                        || (!listed.getKey().equals(position) && listed.getKey().attempt() == position.attempt())
                ? null
                : new Bounds(min, listed.getValue().getOrDefault(partition, 0L));
    }

    private void addCheckpoint(JsonNode checkpoint) {
        Map<Integer, Long> offsets = new HashMap<>();
        for (JsonNode offset : checkpoint.path("source_offsets")) {
            if (offset.path("source").asText().equals("payments")) {
                offsets.put(
                        offset.path("partition").asInt(), offset.path("offset").asLong());
            }
        }
        Position position =
                Position.parseIdentifier(checkpoint.path("identifier").asText());
        allOffsets.put(position, offsets);
        if (!checkpoint.path("is_unaligned").asBoolean()) {
            alignedOffsets.put(position, offsets);
        }
    }
}
