package io.keylane.engine.worker;

import java.time.Duration;

/**
 * How a worker joins and leaves a running job.
 *
 * @param warmUpNanos the time for which a new process executes input without effect before it joins a loaded job
 * @param leaveTimeoutNanos the longest wait for the handover of its tasks
 * @param loadReportIntervalNanos the time between two load reports
 */
public record MembershipSettings(long warmUpNanos, long leaveTimeoutNanos, long loadReportIntervalNanos) {
    public static final MembershipSettings DEFAULT = new MembershipSettings(
            Duration.ofSeconds(5).toNanos(),
            Duration.ofSeconds(10).toNanos(),
            Duration.ofMillis(500).toNanos());

    public MembershipSettings withWarmUp(Duration warmUp) {
        return new MembershipSettings(warmUp.toNanos(), leaveTimeoutNanos, loadReportIntervalNanos);
    }
}
