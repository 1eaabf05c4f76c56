package io.keylane.engine.worker;

import io.keylane.protocol.LaneSchedule;
import io.keylane.protocol.runtime.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a lane's replicas at its recorded epoch while the job has lookups, because only a record has the watermarks and offsets of a result.
 * A read floor would make them apply more, so the tasks keep their writes until then. Output and remote records do not wait.
 *
 * <p>Thread ownership: the main loop.
 */
final class ApplyLimit {
    /** Tasks that lack memory wait this long for a record. Afterwards, the lane's lookups fail instead. */
    private static final long RECORD_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    private final EventLoop loop;
    private long lookupIntervalNanos;
    private long recordedEpoch;
    private long recordNanos;
    private long reportNanos;
    private boolean isSuspended;

    ApplyLimit(EventLoop loop) {
        this.loop = loop;
        this.recordNanos = loop.getNanos();
        this.reportNanos = recordNanos;
    }

    /** Without a schedule, the leader records each commit at once, so the last rule stays. */
    void setSchedule(@Nullable LaneSchedule schedule) {
        if (schedule != null) {
            lookupIntervalNanos = schedule.lookupIntervalNanos();
        }
    }

    void raiseRecordedEpoch(long epoch) {
        if (epoch > recordedEpoch) {
            recordedEpoch = epoch;
            recordNanos = loop.getNanos();
            isSuspended = false;
        }
    }

    /** A task waits for a commit. Ends the limit until the next record, if that is overdue. */
    void suspendIfOverdue() {
        isSuspended |= loop.getNanos() - recordNanos >= RECORD_TIMEOUT_NANOS;
    }

    boolean isActive() {
        return lookupIntervalNanos > 0 && !isSuspended;
    }

    long limitEpoch(long committedEpoch) {
        return isActive() ? Math.min(committedEpoch, recordedEpoch) : committedEpoch;
    }

    /** Returns true at most once per interval. The caller then reports its commits. */
    boolean tryStartReport() {
        boolean isDue = lookupIntervalNanos > 0 && loop.getNanos() - reportNanos >= lookupIntervalNanos;
        reportNanos = isDue ? loop.getNanos() : reportNanos;
        return isDue;
    }
}
