package io.keylane.transfer.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import io.keylane.node.StartupException;
import io.keylane.protocol.JobWatermarks;
import io.keylane.protocol.MissedInput;
import io.keylane.protocol.MissedInput.Backfill;
import io.keylane.protocol.MissedInputTracker;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The header's {@code rolling_states}: by {@code OPERATOR/STATE}, the input that each has missed. */
public final class ExportedRollingStates {
    /** See {@link MissedInput}. */
    @JsonInclude(Include.NON_NULL)
    public record Entry(
            @Nullable Long maxMissedEventTime, @Nullable Backfill backfill) {}

    private ExportedRollingStates() {}

    static Map<String, Entry> listStates(StateCatalog catalog) {
        Map<String, Entry> entries = new TreeMap<>();
        for (StateSchema schema : catalog.schemas()) {
            MissedInput missed = schema.missedInput();
            if (missed != null && !schema.isRemoved()) {
                Long maxEventTime = missed.maxEventTime() == Long.MIN_VALUE ? null : missed.maxEventTime();
                entries.put(formatName(schema), new Entry(maxEventTime, missed.backfill()));
            }
        }
        return entries;
    }

    /** @throws IllegalArgumentException if an entry lacks a field */
    static void checkEntry(String name, @Nullable Entry entry) {
        Backfill backfill = entry == null ? null : entry.backfill;
        if (entry == null
                || (backfill != null
                        && (Stream.of(backfill.sources(), backfill.liveSource(), backfill.endOffsets())
                                        .anyMatch(Objects::isNull)
                                || backfill.endOffsets().stream()
                                        .anyMatch(end -> end == null || end.identity() == null)))) {
            throw new IllegalArgumentException(
                    "'%s' in rolling_states must be an object, and its backfill needs sources, live_source and end_offsets with identities"
                            .formatted(name));
        }
    }

    /**
     * Returns {@code catalog} with the exported marks. A rolling state that an export does not list has missed all its input. A
     * header that an application has written has no checkpoint, and declares its states complete.
     */
    public static StateCatalog markMissedInput(ExportHeader header, StateCatalog catalog, long nowMillis) {
        Map<String, Entry> entries = Objects.requireNonNullElse(header.rollingStates(), Map.of());
        var watermarks = new JobWatermarks(
                header.toPositions(),
                ExportedWatermarks.readKeyGroupWatermarks(header),
                ExportedWatermarks.readEventTime(header));
        return new MissedInputTracker(watermarks, header.maxOutOfOrderness(), nowMillis)
                .markAddedStates(
                        catalog.mapSchemas(schema -> applyEntry(schema, entries.get(formatName(schema)))),
                        schema -> header.checkpoint() != null && !entries.containsKey(formatName(schema)));
    }

    private static StateSchema applyEntry(StateSchema schema, @Nullable Entry entry) {
        MissedInput declared = schema.missedInput();
        if (declared == null || entry == null) {
            return schema;
        }
        var exported =
                new MissedInput(Objects.requireNonNullElse(entry.maxMissedEventTime, Long.MIN_VALUE), entry.backfill);
        String conflict = declared.findConflict(exported);
        if (conflict != null) {
            throw new StartupException("Cannot import '%s': %s".formatted(formatName(schema), conflict));
        }
        return schema.withMissedInput(exported);
    }

    private static String formatName(StateSchema schema) {
        return schema.operator() + "/" + schema.state();
    }
}
