package io.keylane.protocol;

/**
 * Lets each lane close its epochs without a trigger. A lane also catches up with the directive's {@code triggeredEpoch}, so the epochs of all
 * lanes follow one logical clock.
 *
 * @param maxOpenEpochCount a lane closes no epoch while it has this many uncommitted ones
 * @param epochLimit the last epoch that a lane may close
 * @param cutEpoch the next {@link EpochKind#CUT}, or 0
 * @param cutTimeoutNanos how long that epoch may wait for other lanes
 */
public record LaneSchedule(
        long intervalNanos, int maxOpenEpochCount, long epochLimit, long cutEpoch, long cutTimeoutNanos) {}
