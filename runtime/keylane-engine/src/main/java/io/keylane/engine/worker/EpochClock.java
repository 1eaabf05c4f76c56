package io.keylane.engine.worker;

import io.keylane.protocol.LaneSchedule;
import io.keylane.protocol.runtime.EventLoop;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Closes a lane's epochs while it has a {@link LaneSchedule}: one per interval, and more to catch up with other lanes. Intervals that pass during
 * a stall count as one.
 *
 * <p>Thread ownership: the main loop.
 */
final class EpochClock {
    /** Memory pressure shortens the interval to this fraction while epochs are open. */
    private static final int EARLY_CLOSE_DIVISOR = 4;

    private final EventLoop loop;
    private final LongSupplier getTriggeredEpoch;
    private final LongSupplier getCommittedEpoch;
    private final LongConsumer trigger;
    private @Nullable LaneSchedule schedule;
    private EventLoop.@Nullable ScheduledAction timer;

    /** The lane closes the epochs through this one as soon as the schedule's limits permit it. */
    private long dueEpoch;

    private long deadlineNanos;
    private long lastCloseNanos;
    private boolean isEarly;

    /** {@code trigger} closes all epochs through its argument. */
    EpochClock(EventLoop loop, LongSupplier getTriggeredEpoch, LongSupplier getCommittedEpoch, LongConsumer trigger) {
        this.loop = loop;
        this.getTriggeredEpoch = getTriggeredEpoch;
        this.getCommittedEpoch = getCommittedEpoch;
        this.trigger = trigger;
    }

    boolean isRunning() {
        return schedule != null;
    }

    /** Starts or stops the clock, without closing an epoch. Returns whether the leader waits for a report. */
    boolean setSchedule(@Nullable LaneSchedule next) {
        LaneSchedule previous = schedule;
        schedule = next;
        if (next == null) {
            cancelTimer();
            dueEpoch = 0;
            isEarly = false;
            return previous != null;
        } else if (previous == null) {
            lastCloseNanos = loop.getNanos();
            setDeadline(lastCloseNanos + next.intervalNanos());
        }
        return false;
    }

    /** Another lane has closed {@code epoch}. */
    void catchUpWith(long epoch) {
        if (schedule != null) {
            dueEpoch = Math.max(dueEpoch, epoch);
            closeDueEpochs();
        }
    }

    /** The next epoch closes from the timer, because the caller may be within a commit. */
    void closeEpochEarly() {
        if (schedule != null) {
            isEarly = true;
            boolean hasOpenEpoch = getTriggeredEpoch.getAsLong() > getCommittedEpoch.getAsLong();
            long earlyNanos = lastCloseNanos + (hasOpenEpoch ? schedule.intervalNanos() / EARLY_CLOSE_DIVISOR : 0);
            if (earlyNanos - deadlineNanos < 0) {
                setDeadline(earlyNanos);
            }
        }
    }

    /** Must follow each commit. */
    void closeDueEpochs() {
        if (schedule == null) {
            return;
        }
        long limit = Math.min(schedule.epochLimit(), getCommittedEpoch.getAsLong() + schedule.maxOpenEpochCount());
        long epoch = Math.min(dueEpoch, limit);
        if (epoch > getTriggeredEpoch.getAsLong()) {
            lastCloseNanos = loop.getNanos();
            isEarly = false;
            trigger.accept(epoch);
        } else if (isEarly) {
            closeEpochEarly();
        }
    }

    private void handleDeadline() {
        if (schedule != null) {
            // A slightly late timer must not lengthen the mean interval, and a very late one must not cause a burst.
            long intervalNanos = schedule.intervalNanos();
            boolean isPunctual = loop.getNanos() - deadlineNanos < intervalNanos / 2;
            setDeadline((isPunctual ? deadlineNanos : loop.getNanos()) + intervalNanos);
            isEarly = false;
            catchUpWith(getTriggeredEpoch.getAsLong() + 1);
        }
    }

    private void setDeadline(long nanos) {
        cancelTimer();
        deadlineNanos = nanos;
        timer = loop.schedule(Math.max(0, nanos - loop.getNanos()), this::handleDeadline);
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
