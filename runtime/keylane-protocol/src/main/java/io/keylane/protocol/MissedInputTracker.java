package io.keylane.protocol;

import io.keylane.api.JobGraph;
import io.keylane.api.function.Timer;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records what the rolling states that a version adds have missed, in an upgrade or an import.
 *
 * @param watermarks those of the checkpoint from which the version continues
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

    /** Marks each rolling state of {@code catalog} that {@code isAdded} accepts, unless a new backfill supplies its records. */
    public StateCatalog markAddedStates(StateCatalog catalog, Predicate<StateSchema> isAdded) {
        long outOfOrdernessMillis = Math.max(
                Objects.requireNonNullElse(formerOutOfOrdernessMillis, 0L),
                Objects.requireNonNullElse(findMaxOutOfOrderness(catalog), 0L));
        return catalog.mapSchemas(schema -> {
            MissedInput missed = schema.missedInput();
            OperatorTiming timing = schema.timing();
            if (timing != null && timing.maxOutOfOrdernessMillis() != null) {
                // A later version may add a state before its watermark has passed the records of an earlier one.
                return schema.withTiming(timing.withMaxOutOfOrderness(outOfOrdernessMillis));
            } else if (missed == null
                    || schema.isRemoved()
                    || !isAdded.test(schema)
                    || (missed.backfill() != null && missed.backfill().needsEndOffsets())) {
                return schema;
            }
            return schema.withMissedInput(new MissedInput(
                    Math.max(missed.maxEventTime(), computeMaxEventTime(outOfOrdernessMillis)), missed.backfill()));
        });
    }

    /** Inverts the computation of a partition's watermark. Without the former out-of-orderness, only the clock bounds an event time. */
    private long computeMaxEventTime(long outOfOrdernessMillis) {
        long watermark = computeMaxWatermark();
        long maxEventTime = watermark == Long.MIN_VALUE
                ? watermark
                : Math.min(watermark, Long.MAX_VALUE - 2 - outOfOrdernessMillis) + outOfOrdernessMillis + 1;
        return formerOutOfOrdernessMillis != null
                ? maxEventTime
                : Math.max(maxEventTime, nowMillis + JobGraph.DEFAULT_MAX_EVENT_TIME_LEAD.toMillis());
    }

    /** The expiry limit also covers sources that an import has dropped, but an import may lack it. */
    private long computeMaxWatermark() {
        List<SourcePosition> positions = watermarks.positions();
        return Stream.concat(
                        Stream.of(watermarks.eventTime().expiryLimit()),
                        positions.stream()
                                .flatMap(position -> Stream.ofNullable(
                                        position.hasEnded()
                                                ? position.finalWatermark()
                                                : Long.valueOf(position.watermark()))))
                .filter(watermark -> watermark < Timer.END_OF_INPUT_MILLIS)
                .reduce(Long.MIN_VALUE, Math::max);
    }
}
