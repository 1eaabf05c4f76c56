package io.keylane.engine.worker;

import io.keylane.engine.exchange.Exchange;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.LaneSchedule;
import io.keylane.protocol.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Makes a lane's part of the {@link EpochKind#CUT} that its schedule names. The barriers of that epoch and of the one before it have one trigger,
 * so no source reads between them. A lane that learns of a cut too late, or waits too long for another lane, closes an ordinary epoch.
 *
 * <p>Thread ownership: the main loop.
 */
final class CutTrigger {
    private final EventLoop loop;
    private final Exchange exchange;
    private @Nullable LaneSchedule schedule;
    private EventLoop.@Nullable ScheduledAction timeout;

    CutTrigger(EventLoop loop, Exchange exchange) {
        this.loop = loop;
        this.exchange = exchange;
    }

    void setSchedule(@Nullable LaneSchedule next, long triggeredEpoch) {
        long formerCutEpoch = getCutEpoch();
        schedule = next;
        if (getCutEpoch() != formerCutEpoch) {
            cancelTimeout();
            exchange.prepareCut(triggeredEpoch < getCutEpoch() - 1 ? getCutEpoch() : 0);
        }
    }

    /** Returns the epoch through which to trigger, instead of {@code dueEpoch}, after {@code triggeredEpoch}. */
    long extendTrigger(long triggeredEpoch, long dueEpoch) {
        long cutEpoch = getCutEpoch();
        if (schedule == null || triggeredEpoch >= cutEpoch - 1 || dueEpoch < cutEpoch - 1) {
            return dueEpoch;
        } else if (cutEpoch > schedule.epochLimit()) {
            exchange.prepareCut(0);
            return dueEpoch;
        }
        timeout = loop.schedule(schedule.cutTimeoutNanos(), () -> exchange.prepareCut(0));
        return Math.max(dueEpoch, cutEpoch);
    }

    void cancelTimeout() {
        if (timeout != null) {
            timeout.cancel();
            timeout = null;
        }
    }

    private long getCutEpoch() {
        return schedule == null ? 0 : schedule.cutEpoch();
    }
}
