package io.keylane.engine.source;

import io.keylane.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the source partitions that have had no event time for their idle timeout, and whose source answers. Its clock
 * stops while the task refuses to read, and a pause of the process counts as at most one check interval.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class IdlePartitions {
    private static final int CHECKS_PER_TIMEOUT = 8;
    private static final long MAX_INTERVAL_NANOS = 100_000_000;

    /** The first response after the timeout may answer a request from before an outage. */
    private static final int CONFIRMING_RESPONSE_COUNT = 2;

    private static final long NO_COUNT = -1;

    /** The activity of one partition. */
    static final class Activity {
        private final LongSupplier eventCount;
        private final LongSupplier responseCount;
        private final BooleanSupplier hasUnreadInput;
        private final long timeoutNanos;
        private long checkedEventCount;
        private long activeNanos;
        private long responseCountAtTimeout = NO_COUNT;
        private boolean hasTimedOut;
        private boolean wasIdle;

        private Activity(
                LongSupplier eventCount,
                LongSupplier responseCount,
                BooleanSupplier hasUnreadInput,
                long timeoutNanos) {
            this.hasUnreadInput = hasUnreadInput;
            this.responseCount = responseCount;
            this.eventCount = eventCount;
            this.timeoutNanos = timeoutNanos;
            checkedEventCount = eventCount.getAsLong();
        }

        /** Input ends the idleness at once, so the watermark that follows it never ignores its partition. */
        boolean isIdle() {
            return hasTimedOut && eventCount.getAsLong() == checkedEventCount && !hasUnreadInput.getAsBoolean();
        }

        /** Returns whether the source has answered since the timeout, so that the silence is not an outage. */
        private boolean confirmSilence() {
            long count = responseCount.getAsLong();
            if (responseCountAtTimeout == NO_COUNT) {
                responseCountAtTimeout = count;
            }
            return count == NO_COUNT || count - responseCountAtTimeout >= CONFIRMING_RESPONSE_COUNT;
        }
    }

    private final EventLoop loop;
    private final List<Activity> partitions = new ArrayList<>();
    private long intervalNanos = Long.MAX_VALUE;

    /** The time for which the task was ready to read. */
    private long readyNanos;

    private long lastUpdateNanos;
    private boolean isBackpressured;
    private EventLoop.@Nullable ScheduledAction nextCheck;

    public IdlePartitions(EventLoop loop) {
        this.loop = loop;
    }

    Activity addPartition(
            LongSupplier eventCount, LongSupplier responseCount, BooleanSupplier hasUnreadInput, Duration timeout) {
        Activity activity = new Activity(eventCount, responseCount, hasUnreadInput, timeout.toNanos());
        partitions.add(activity);
        intervalNanos = Math.min(intervalNanos, Math.min(MAX_INTERVAL_NANOS, timeout.toNanos() / CHECKS_PER_TIMEOUT));
        return activity;
    }

    /** {@code onIdle} runs when a partition has become idle, or has ceased to be. */
    public void start(Runnable onIdle) {
        if (!partitions.isEmpty()) {
            lastUpdateNanos = loop.getNanos();
            nextCheck = loop.schedule(intervalNanos, () -> checkPartitions(onIdle));
        }
    }

    public void setBackpressured(boolean backpressured) {
        if (backpressured != isBackpressured && !partitions.isEmpty()) {
            updateClock();
            isBackpressured = backpressured;
        }
    }

    public void close() {
        if (nextCheck != null) {
            nextCheck.cancel();
        }
    }

    private void updateClock() {
        long nowNanos = loop.getNanos();
        readyNanos += isBackpressured ? 0 : Math.min(nowNanos - lastUpdateNanos, intervalNanos);
        lastUpdateNanos = nowNanos;
    }

    private void checkPartitions(Runnable onIdle) {
        updateClock();
        for (Activity partition : partitions) {
            if (partition.eventCount.getAsLong() != partition.checkedEventCount
                    || partition.hasUnreadInput.getAsBoolean()) {
                partition.checkedEventCount = partition.eventCount.getAsLong();
                partition.activeNanos = readyNanos;
                partition.hasTimedOut = false;
                partition.responseCountAtTimeout = NO_COUNT;
            } else if (!partition.hasTimedOut
                    && readyNanos - partition.activeNanos >= partition.timeoutNanos
                    && !isBackpressured
                    && partition.confirmSilence()) {
                partition.hasTimedOut = true;
            }
            if (partition.wasIdle != partition.isIdle()) {
                partition.wasIdle = !partition.wasIdle;
                onIdle.run();
            }
        }
        start(onIdle);
    }
}
