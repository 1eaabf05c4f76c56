package io.keylane.coordinator.leader.membership;

import io.keylane.protocol.Failure;
import io.keylane.protocol.message.HealthMessage.HealthReport;
import io.keylane.protocol.message.HealthMessage.ProcessorSample;
import org.jspecify.annotations.Nullable;

/** What {@link WorkerExclusions} knows about one worker process. Times are those of the {@link ObservedClock}. */
public final class WorkerHealth {
    public @Nullable HealthReport report;

    public String connectorOutage = "";

    /** Unlike {@code connectorOutage}, it excludes no worker: a quota may hit any of them. */
    public String writerOutage = "";

    public @Nullable Failure backfillFailure;

    /** The probe targets that were last sent or reported. */
    int targetsId;

    int evaluatedAttempt = -1;

    /** For how long it has had a connectivity symptom, without interruption. */
    long disconnectedNanos;

    /** For how much longer it has recently been slow than not. */
    long slowNanos;

    /** For how much longer it has recently been the bottleneck of a job with a backlog than not. */
    long bottleneckNanos;

    long pauseDeadlineNanos;
    long nextSpeedTestNanos;

    void handleReport(HealthReport newReport) {
        report = newReport;
        targetsId = newReport.targetsId();
    }

    void beginAttempt(int attempt) {
        evaluatedAttempt = attempt;
        disconnectedNanos = 0;
        slowNanos = 0;
        bottleneckNanos = 0;
    }

    public @Nullable ProcessorSample findSample() {
        return report == null ? null : report.processor();
    }
}
