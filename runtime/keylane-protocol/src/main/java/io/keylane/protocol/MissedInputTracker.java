package io.keylane.protocol;

import io.keylane.api.JobGraph;
import io.keylane.api.function.Timer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records the input that rolling states lack after an upgrade, an import or a lowered watermark.
 *
 * @param watermarks those of the checkpoint from which the job continues, before any lowering
 * @param formerOutOfOrdernessMillis the highest of all earlier versions; null if they have not recorded it
 * @param nowMillis the wall-clock time
 */
public record MissedInputTracker(
        JobWatermarks watermarks, @Nullable Long formerOutOfOrdernessMillis, long nowMillis) {
    /** Returns the highest out-of-orderness with which the job has run, or null if {@code catalog} has none. */
    public static @Nullable Long findMaxOutOfOrderness(StateCatalog catalog) {
        return catalog.schemas().stream()
                .flatMap(schema -> Stream.ofNullable(schema.timing()))
                .flatMap(timing -> Stream.ofNullable(timing.maxOutOfOrdernessMillis()))
                .max(Long::compare)
                .orElse(null);
    }

    /**
     * Marks what each rolling state of {@code catalog} has missed because it is added, or because another source reaches it.
     *
     * @param findStored returns a state's input at the checkpoint, or null if it was not declared
     * @param jobSources the sources of the version that continues
     */
    public StateCatalog markMissedInput(
            StateCatalog catalog,
            Function<StateSchema, @Nullable MissedInput> findStored,
            Collection<String> jobSources) {
        long outOfOrdernessMillis = Math.max(
                Objects.requireNonNullElse(formerOutOfOrdernessMillis, 0L),
                Objects.requireNonNullElse(findMaxOutOfOrderness(catalog), 0L));
        return catalog.mapSchemas(schema -> {
            MissedInput missed = schema.missedInput();
            OperatorTiming timing = schema.timing();
            if (timing != null && timing.maxOutOfOrdernessMillis() != null) {
                // A later version may add a state before its watermark has passed the records of an earlier one.
                return schema.withTiming(timing.withMaxOutOfOrderness(outOfOrdernessMillis));
            } else if (missed == null || schema.isRemoved()) {
                return schema;
            }
            MissedInput stored = findStored.apply(schema);
            return schema.withMissedInput(
                    stored == null
                            ? markAddedState(missed, jobSources, outOfOrdernessMillis)
                            : markAddedSources(missed, stored, jobSources, outOfOrdernessMillis));
        });
    }

    /**
     * Marks all input up to the expiry watermark in each rolling state that release 0.4.0 has stored. It recorded neither a lowered
     * watermark, nor a source that was connected later, nor the TTL before an import, which may have been 1 ms.
     */
    public static StateCatalog markUnrecordedExpiry(StateCatalog catalog, JobWatermarks watermarks) {
        return catalog.mapSchemas(
                schema -> schema.isRemoved() ? schema : markUnrecordedExpiry(schema, schema.missedInput(), watermarks));
    }

    /** Likewise for {@code schema}, which continues a state with {@code stored}. */
    public static StateSchema markUnrecordedExpiry(
            StateSchema schema, @Nullable MissedInput stored, JobWatermarks watermarks) {
        return stored == null || stored.sources() != null
                ? schema
                : schema.withMissedInput(schema.resolveMissedInput()
                        .addTimes(TimeRanges.coverPast(watermarks.computeMaxExpiryWatermark(schema.operator()))));
    }

    /** Marks what may have expired in each rolling state of {@code catalog}, before all watermarks fall to {@code maxWatermark}. */
    public static StateCatalog markExpiredInput(StateCatalog catalog, JobWatermarks watermarks, long maxWatermark) {
        return catalog.mapSchemas(schema -> markExpiredInput(
                catalog, schema, watermarks, watermarks.computeMaxExpiredEventTime(schema), maxWatermark));
    }

    /** Marks the input up to {@code expiredTime}. Beyond {@code maxWatermark}, only the times that the sources have had count. */
    public static StateSchema markExpiredInput(
            StateCatalog catalog, StateSchema schema, JobWatermarks watermarks, long expiredTime, long maxWatermark) {
        MissedInput missed = schema.missedInput();
        if (missed == null || expiredTime == Long.MIN_VALUE) {
            return schema;
        }
        List<String> sources = missed.sources();
        TimeRanges times = TimeRanges.coverPast(maxWatermark);
        boolean areTimesKnown = true;
        for (SourcePosition position : watermarks.positions()) {
            TimeRanges readTimes = watermarks.eventTime().findReadTimes(position.source());
            if (sources == null || sources.contains(position.source())) {
                areTimesKnown &= readTimes != null || position.offset() == 0;
                times = times.addTimes(Objects.requireNonNullElse(readTimes, TimeRanges.EMPTY));
            }
        }
        OperatorTiming timing = catalog.findTiming(schema.operator());
        // The timers of an earlier operator emit records with times that no source has had.
        boolean readsOnlySources = timing != null && timing.predecessors().isEmpty();
        return schema.withMissedInput(missed.addTimes(
                areTimesKnown && readsOnlySources
                        ? times.removeTimesAfter(expiredTime)
                        : TimeRanges.coverPast(expiredTime)));
    }

    private MissedInput markAddedState(MissedInput missed, Collection<String> jobSources, long outOfOrdernessMillis) {
        List<String> sources = new ArrayList<>(Objects.requireNonNull(missed.sources()));
        MissedInput.Backfill backfill = missed.backfill();
        if (backfill != null && backfill.needsEndOffsets()) {
            sources.remove(backfill.liveSource());
            return markSources(missed, sources, outOfOrdernessMillis);
        }
        // The state may follow a source that has replaced a removed one.
        TimeRanges.mergeMaps(watermarks.eventTime().readTimes(), null).keySet().stream()
                .filter(source -> !jobSources.contains(source))
                .forEach(sources::add);
        // Release 0.4.0 recorded no times. The expiry limit also covers sources that an import has dropped.
        long watermark = computeMaxWatermark(
                watermarks.positions(), watermarks.eventTime().expiryLimit());
        long maxEventTime = Math.max(
                invertWatermark(watermark, outOfOrdernessMillis),
                formerOutOfOrdernessMillis == null ? computeClockLimit() : Long.MIN_VALUE);
        return markSources(missed.addTimes(TimeRanges.coverPast(maxEventTime)), sources, outOfOrdernessMillis);
    }

    private MissedInput markAddedSources(
            MissedInput missed, MissedInput stored, Collection<String> jobSources, long outOfOrdernessMillis) {
        List<String> sources = Objects.requireNonNull(missed.sources());
        List<String> storedSources = Objects.requireNonNullElse(stored.sources(), sources);
        List<String> addedSources = sources.stream()
                .filter(source -> !storedSources.contains(source))
                .toList();
        // A removed source continues at its positions if it is declared again.
        Stream<String> removedSources = storedSources.stream().filter(source -> !jobSources.contains(source));
        return markSources(missed, addedSources, outOfOrdernessMillis)
                .withSources(Stream.concat(sources.stream(), removedSources)
                        .distinct()
                        .sorted()
                        .toList());
    }

    private MissedInput markSources(MissedInput missed, List<String> sources, long outOfOrdernessMillis) {
        MissedInput marked = missed;
        for (String source : sources) {
            List<SourcePosition> positions = watermarks.positions().stream()
                    .filter(position -> position.source().equals(source))
                    .toList();
            long maxEventTime = invertWatermark(computeMaxWatermark(positions, Long.MIN_VALUE), outOfOrdernessMillis);
            TimeRanges readTimes = watermarks.eventTime().findReadTimes(source);
            if (readTimes == null
                    && (maxEventTime == Long.MIN_VALUE || formerOutOfOrdernessMillis == null)
                    && positions.stream().anyMatch(position -> position.offset() > 0)) {
                // Release 0.4.0 may have read it without event time.
                maxEventTime = Math.max(maxEventTime, computeClockLimit());
            }
            marked = marked.addTimes(TimeRanges.coverPast(maxEventTime))
                    .addTimes(Objects.requireNonNullElse(readTimes, TimeRanges.EMPTY));
        }
        return marked;
    }

    private long computeClockLimit() {
        return nowMillis + JobGraph.DEFAULT_MAX_EVENT_TIME_LEAD.toMillis();
    }

    /** Returns the event time that causes {@code watermark} in a partition. */
    private static long invertWatermark(long watermark, long outOfOrdernessMillis) {
        return watermark == Long.MIN_VALUE
                ? watermark
                : Math.min(watermark, Long.MAX_VALUE - 2 - outOfOrdernessMillis) + outOfOrdernessMillis + 1;
    }

    private static long computeMaxWatermark(List<SourcePosition> positions, long otherWatermark) {
        return Stream.concat(
                        Stream.of(otherWatermark),
                        positions.stream()
                                .flatMap(position -> Stream.ofNullable(
                                        position.hasEnded()
                                                ? position.finalWatermark()
                                                : Long.valueOf(position.watermark()))))
                .filter(watermark -> watermark < Timer.END_OF_INPUT_MILLIS)
                .reduce(Long.MIN_VALUE, Math::max);
    }
}
