package io.keylane.coordinator.monitoring;

import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.Timer;
import io.keylane.coordinator.state.RecoveryPoint;
import io.keylane.protocol.RecordCount;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the faults of a running job's input and event time that its throughput does not show. */
final class EventTimeDiagnosis {
    private static final Duration REPORTING_PERIOD = Duration.ofMinutes(5);
    private static final long MAX_CLOCK_SKEW_MILLIS = 60_000;

    /** The most severe first. The job's author has provided for the other outcomes. */
    private static final List<RecordOutcome> REPORTED_OUTCOMES =
            List.of(RecordOutcome.DROPPED, RecordOutcome.FUTURE_DATED, RecordOutcome.DEAD_LETTERED);

    private EventTimeDiagnosis() {}

    /** Returns a diagnosis if a stored watermark is further ahead of the clock than a record can move it. */
    static @Nullable String findFutureWatermark(RecoveryPoint point, long nowMillis, long maxLeadMillis) {
        long watermark = point.getEventTime().expiryLimit();
        boolean isWrong = point.finalEpoch() == 0
                && watermark != Timer.END_OF_INPUT_MILLIS
                && watermark > nowMillis
                && watermark - nowMillis - MAX_CLOCK_SKEW_MILLIS > maxLeadMillis;
        return isWrong
                ? "Wrong: a watermark is in the future, at %s, which expires state and closes windows; run \"keylane state lower-watermark\""
                        .formatted(Instant.ofEpochMilli(watermark))
                : null;
    }

    /** Describes the most severe count that has risen recently, or returns null. */
    static @Nullable String findRecentCount(List<RecordCount> counts, long nowMillis) {
        return counts.stream()
                .filter(count -> REPORTED_OUTCOMES.contains(count.outcome())
                        && nowMillis - count.lastEpochMillis() < REPORTING_PERIOD.toMillis())
                .min(Comparator.comparingInt(count -> REPORTED_OUTCOMES.indexOf(count.outcome())))
                .map(count -> "Degraded: " + count.describeCount())
                .orElse(null);
    }
}
