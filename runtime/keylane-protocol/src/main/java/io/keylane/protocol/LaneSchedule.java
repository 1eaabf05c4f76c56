package io.keylane.protocol;

/**
 * Lets each lane close its epochs without a trigger. A lane also catches up with the directive's {@code triggeredEpoch}, so the epochs of all
 * lanes follow one logical clock.
 *
 * @param maxOpenEpochCount a lane closes no epoch while it has this many uncommitted ones
 * @param epochLimit the last epoch that a lane may close
 * @param cutEpoch the next {@link EpochKind#CUT}, or 0
 * @param cutTimeoutNanos how long that epoch may wait for other lanes
 * @param lookupIntervalNanos 0 unless the job has lookups. A lane then reports at this interval, and its replicas apply only recorded epochs
 */
public record LaneSchedule(
        long intervalNanos,
        int maxOpenEpochCount,
        long epochLimit,
        long cutEpoch,
        long cutTimeoutNanos,
        long lookupIntervalNanos) {}
