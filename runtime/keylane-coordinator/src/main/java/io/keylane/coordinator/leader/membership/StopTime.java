package io.keylane.coordinator.leader.membership;

import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.message.ControlMessage.WorkerRegistration;
import io.keylane.protocol.runtime.Environment;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Orders the starts of worker processes and a requested stop on the leader's monotonic clock. Workers report only durations, and each
 * rounding or delay makes a process appear newer, so that a new one always resumes the job.
 */
final class StopTime {
    private final Environment environment;
    private long stopEpochMillis;
    /** Null without a stop, or if this leader's wall clock is behind that of the leader which has recorded it. */
    private @Nullable Long stopNanos;

    StopTime(Environment environment) {
        this.environment = environment;
    }

    void recordStart(WorkerSession session, WorkerRegistration registration) {
        session.startNanos = Math.min(session.startNanos, subtractFromNow(registration.uptimeMillis()));
    }

    void markEarlierProcesses(JobRecord job, Collection<WorkerSession> sessions) {
        long recordedMillis = job.getWorkerLifecycle().formerWorkers().stopEpochMillis();
        if (recordedMillis != stopEpochMillis) {
            stopEpochMillis = recordedMillis;
            long ageMillis = environment.getEpochMillis() - recordedMillis;
            stopNanos = recordedMillis == 0 || ageMillis < 0 ? null : Long.valueOf(subtractFromNow(ageMillis + 1));
        }
        for (WorkerSession session : sessions) {
            session.precedesStop = stopNanos != null && !session.isReplayTool && session.startNanos < stopNanos;
        }
    }

    private long subtractFromNow(long millis) {
        return environment.getMainLoop().getNanos() - TimeUnit.MILLISECONDS.toNanos(millis);
    }
}
