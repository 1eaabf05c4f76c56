package io.keylane.transfer.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import io.keylane.api.JobGraph;
import io.keylane.node.StartupException;
import io.keylane.protocol.JobWatermarks;
import io.keylane.protocol.MissedInput;
import io.keylane.protocol.MissedInput.Backfill;
import io.keylane.protocol.MissedInputTracker;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.TimeRanges;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The header's {@code rolling_states}: by {@code OPERATOR/STATE}, the input that each has missed. */
public final class ExportedRollingStates {
    /**
     * See {@link MissedInput}.
     *
     * @param maxExpiredEventTime the export may omit the records up to this time; absent before format version 5
     */
    @JsonInclude(Include.NON_NULL)
    public record Entry(
            @Nullable Long maxMissedEventTime,
            @Nullable Backfill backfill,
            @Nullable TimeRanges laterMissedTimes,
            @Nullable List<String> sources,
            @Nullable Long maxExpiredEventTime) {
        private MissedInput toMissedInput() {
            return new MissedInput(
                    Objects.requireNonNullElse(maxMissedEventTime, Long.MIN_VALUE),
                    backfill,
                    laterMissedTimes,
                    sources,
                    null);
        }
    }

    private ExportedRollingStates() {}

    static Map<String, Entry> listStates(StateCatalog catalog, JobWatermarks watermarks) {
        Map<String, Entry> entries = new TreeMap<>();
        for (StateSchema schema : catalog.schemas()) {
            MissedInput missed = schema.missedInput();
            if (missed != null && !schema.isRemoved()) {
                entries.put(
                        formatName(schema),
                        new Entry(
                                omitLowestTime(missed.maxEventTime()),
                                missed.backfill(),
                                missed.laterTimes(),
                                missed.sources(),
                                omitLowestTime(watermarks.computeMaxExpiredEventTime(schema))));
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
        } else if (entry.laterMissedTimes != null) {
            checkTimes("later_missed_times of '%s'".formatted(name), entry.laterMissedTimes);
        }
    }

    /** @throws IllegalArgumentException unless {@code times} is valid */
    static void checkTimes(String description, @Nullable TimeRanges times) {
        if (times == null
                || times.ranges() == null
                || times.ranges().stream().anyMatch(range -> range == null || range.startMillis() > range.endMillis())
                || !TimeRanges.EMPTY.addTimes(times).equals(times)) {
            throw new IllegalArgumentException(
                    description + " must have ascending ranges, each with start_millis and end_millis");
        }
    }

    /**
     * Returns {@code catalog} with the exported marks. A rolling state that an export does not list has missed all its input. A
     * header that an application has written has no checkpoint, and declares its states complete.
     */
    public static StateCatalog markMissedInput(
            ExportHeader header, JobGraph graph, StateCatalog catalog, ImportOptions options, long nowMillis) {
        Map<String, Entry> entries = Objects.requireNonNullElse(header.rollingStates(), Map.of());
        var watermarks = new JobWatermarks(
                header.toPositions(),
                ExportedWatermarks.readKeyGroupWatermarks(header),
                ExportedWatermarks.readEventTime(header));
        long maxWatermark = Objects.requireNonNullElse(options.maxWatermark(), Long.MAX_VALUE);
        StateCatalog continued = catalog.mapSchemas(schema -> {
            Entry entry = entries.get(formatName(schema));
            if (entry == null || schema.missedInput() == null) {
                return schema;
            }
            return MissedInputTracker.markExpiredInput(
                    catalog,
                    MissedInputTracker.markUnrecordedExpiry(
                            applyEntry(schema, entry), entry.toMissedInput(), watermarks),
                    watermarks,
                    Objects.requireNonNullElse(entry.maxExpiredEventTime, Long.MIN_VALUE),
                    maxWatermark);
        });
        return new MissedInputTracker(watermarks, header.maxOutOfOrderness(), nowMillis)
                .markMissedInput(
                        continued,
                        schema -> {
                            Entry entry = entries.get(formatName(schema));
                            if (entry != null) {
                                return entry.toMissedInput();
                            }
                            return header.checkpoint() == null ? MissedInput.NONE : null;
                        },
                        graph.listSourceNames());
    }

    private static StateSchema applyEntry(StateSchema schema, Entry entry) {
        MissedInput declared = schema.resolveMissedInput();
        String conflict = declared.findConflict(entry.toMissedInput());
        if (conflict != null) {
            throw new StartupException("Cannot import '%s': %s".formatted(formatName(schema), conflict));
        }
        return schema.withMissedInput(declared.continueFrom(entry.toMissedInput()));
    }

    private static @Nullable Long omitLowestTime(long timeMillis) {
        return timeMillis == Long.MIN_VALUE ? null : timeMillis;
    }

    private static String formatName(StateSchema schema) {
        return schema.operator() + "/" + schema.state();
    }
}
