package io.keylane.coordinator.monitoring;

import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.Timer;
import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.admin.Finding.Cause;
import io.keylane.coordinator.state.RecoveryPoint;
import io.keylane.protocol.RecordCount;
import io.keylane.protocol.SourcePosition;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the faults of a running job's input and event time that its throughput does not show. */
final class EventTimeDiagnosis {
    private static final Duration REPORTING_PERIOD = Duration.ofMinutes(5);
    private static final Duration MAX_WATERMARK_DELAY = Duration.ofSeconds(30);
    private static final long MAX_CLOCK_SKEW_MILLIS = 60_000;

    /** The most severe first. The job's author has provided for the other outcomes. */
    private static final List<RecordOutcome> REPORTED_OUTCOMES =
            List.of(RecordOutcome.DROPPED, RecordOutcome.FUTURE_DATED, RecordOutcome.DEAD_LETTERED);

    private EventTimeDiagnosis() {}

    /** Returns a diagnosis if a stored watermark is further ahead of the clock than a record can move it. */
    static @Nullable Finding findFutureWatermark(RecoveryPoint point, long nowMillis, long maxLeadMillis) {
        long watermark = point.getEventTime().expiryLimit();
        boolean isWrong = point.finalEpoch() == 0
                && watermark != Timer.END_OF_INPUT_MILLIS
                && watermark > nowMillis
                && watermark - nowMillis - MAX_CLOCK_SKEW_MILLIS > maxLeadMillis;
        return isWrong
                ? Cause.WATERMARK_IN_FUTURE.createFinding(
                        List.of(),
                        "a watermark is in the future, at %s, which expires state and closes windows; run \"keylane state lower-watermark\"",
                        Instant.ofEpochMilli(watermark))
                : null;
    }

    /** {@code delay} is the time for which records have run without the watermark advancing. */
    static @Nullable Finding findStuckWatermark(
            List<SourcePosition> positions, Set<String> eventTimeSources, Duration delay) {
        if (eventTimeSources.isEmpty() || delay.compareTo(MAX_WATERMARK_DELAY) < 0) {
            return null;
        }
        return positions.stream()
                .filter(position -> !position.hasEnded())
                // A source without event time holds back the watermark once the others have ended.
                .min(Comparator.comparingLong(position ->
                        eventTimeSources.contains(position.source()) ? position.watermark() : Long.MAX_VALUE))
                .map(position -> Cause.WATERMARK_STUCK.createFinding(
                        List.of(),
                        "no timer has become due for %d s, because partition %d of source '%s' holds back the watermark",
                        delay.toSeconds(),
                        position.partition(),
                        position.source()))
                .orElse(null);
    }

    /** Describes the most severe count that has risen recently, or returns null. */
    static @Nullable Finding findRecentCount(List<RecordCount> counts, long nowMillis) {
        return counts.stream()
                .filter(count -> REPORTED_OUTCOMES.contains(count.outcome())
                        && nowMillis - count.lastEpochMillis() < REPORTING_PERIOD.toMillis())
                .min(Comparator.comparingInt(count -> REPORTED_OUTCOMES.indexOf(count.outcome())))
                .map(count -> new Finding(Cause.IRREGULAR_RECORDS, List.of(), count.describeCount()))
                .orElse(null);
    }
}
