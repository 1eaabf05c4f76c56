package fraudchecker.produce;

import fraudchecker.workload.Workload;
import java.util.List;

/**
 * Describes a phase before its first event is sent, so that {@code watch} can derive send times from event_id.
 *
 * @param endIndex exclusive
 * @param validEventCount the number of valid events in the index range, without closing events
 * @param rate events per second, or 0 if the phase is sent without a schedule
 * @param scoreStartOffsets per partition of {@code scores}, an offset that precedes all output of this phase
 */
public record Manifest(
        Phase phase,
        long startIndex,
        long endIndex,
        long validEventCount,
        long rate,
        long startEpochMicros,
        List<Long> scoreStartOffsets,
        Workload workload) {

    public long getScheduledEpochMicros(long eventIndex) {
        return startEpochMicros + (eventIndex - startIndex) * 1_000_000 / rate;
    }

    public long computeLatencyMicros(long eventIndex, long visibleEpochMicros) {
        return Math.max(0, visibleEpochMicros - getScheduledEpochMicros(eventIndex));
    }

    /** Returns whether the event is in the phase, and in neither its first nor its last 10%. */
    public boolean isInSteadyState(long eventIndex) {
        long trimmedCount = (endIndex - startIndex) / 10;
        return eventIndex >= startIndex + trimmedCount && eventIndex < endIndex - trimmedCount;
    }
}
