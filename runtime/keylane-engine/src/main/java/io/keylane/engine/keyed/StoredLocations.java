package io.keylane.engine.keyed;

import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The locations that one task's operators store with their records. An offset belongs to one input, which a restore, import or upgrade
 * can replace while the record waits. So a stored location names its source as {@code SOURCE@HASH}, with a hash of the partition's
 * identity. Failures and skips keep that name unless the source still has that input.
 */
public final class StoredLocations {
    private record Partition(String source, int index) {}

    private final List<AssignedPartition> partitions;
    private final Set<RecordLocation> skippedLocations;

    /** Null until a location is stored or resumed. */
    private @Nullable Map<Partition, String> qualifiedNames;

    /** {@code partitions} are those of the whole job. */
    public StoredLocations(List<AssignedPartition> partitions, List<SkippedRecord> skippedRecords) {
        this.partitions = partitions;
        skippedLocations = RecordLocation.collectLocations(skippedRecords);
    }

    String formatLocation(RecordLocation location) {
        return qualifyLocation(location).formatLocation();
    }

    /** {@code text} is a result of {@link #formatLocation} in any attempt. */
    RecordLocation resolveLocation(String text) {
        RecordLocation stored = RecordLocation.parseLocation(text);
        String source = stored.source().substring(0, Math.max(0, stored.source().lastIndexOf('@')));
        var current = new RecordLocation(source, stored.partition(), stored.offset());
        return qualifyLocation(current).equals(stored) ? current : stored;
    }

    /** A command may have named the record while the job lacked its source. */
    boolean isSkipped(RecordLocation location) {
        return !skippedLocations.isEmpty()
                && (skippedLocations.contains(location) || skippedLocations.contains(qualifyLocation(location)));
    }

    /** Does not change a location of other input. */
    private RecordLocation qualifyLocation(RecordLocation location) {
        if (qualifiedNames == null) {
            qualifiedNames = new HashMap<>();
            for (AssignedPartition assigned : partitions) {
                SourcePosition position = assigned.position();
                qualifiedNames.put(
                        new Partition(position.source(), position.partition()),
                        position.source() + "@"
                                + Integer.toHexString(position.identity().hashCode()));
            }
        }
        String name = qualifiedNames.get(new Partition(location.source(), location.partition()));
        return name == null ? location : new RecordLocation(name, location.partition(), location.offset());
    }
}
