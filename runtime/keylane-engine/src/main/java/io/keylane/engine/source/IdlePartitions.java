package io.keylane.engine.source;

import io.keylane.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the source partitions that have had no record for their idle timeout, and have no unread input. Its clock
 * stops while the task refuses to read, and a pause of the process counts as at most one check interval.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class IdlePartitions {
    private static final int CHECKS_PER_TIMEOUT = 8;

    /** The first response after the timeout may answer a request from before an outage. */
    private static final int CONFIRMING_RESPONSE_COUNT = 2;

    private static final long NO_COUNT = -1;

    /** The activity of one partition. */
    static final class Activity {
        private final LongSupplier offset;
        private final LongSupplier responseCount;
        private final BooleanSupplier hasUnreadInput;
        private final long timeoutNanos;
        private long checkedOffset;
        private long activeNanos;
        private long responseCountAtTimeout = NO_COUNT;
        private boolean hasTimedOut;

        private Activity(
                LongSupplier offset, LongSupplier responseCount, BooleanSupplier hasUnreadInput, long timeoutNanos) {
            this.hasUnreadInput = hasUnreadInput;
            this.responseCount = responseCount;
            this.offset = offset;
            this.timeoutNanos = timeoutNanos;
            checkedOffset = offset.getAsLong();
        }

        /** Input ends the idleness at once, so the watermark that follows it never ignores its partition. */
        boolean isIdle() {
            return hasTimedOut && offset.getAsLong() == checkedOffset && !hasUnreadInput.getAsBoolean();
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
            LongSupplier offset, LongSupplier responseCount, BooleanSupplier hasUnreadInput, Duration timeout) {
        Activity activity = new Activity(offset, responseCount, hasUnreadInput, timeout.toNanos());
        partitions.add(activity);
        intervalNanos = Math.min(intervalNanos, timeout.toNanos() / CHECKS_PER_TIMEOUT);
        return activity;
    }

    /** {@code onIdle} runs when a partition has become idle. */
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
            if (partition.offset.getAsLong() != partition.checkedOffset || partition.hasUnreadInput.getAsBoolean()) {
                partition.checkedOffset = partition.offset.getAsLong();
                partition.activeNanos = readyNanos;
                partition.hasTimedOut = false;
                partition.responseCountAtTimeout = NO_COUNT;
            } else if (!partition.hasTimedOut
                    && readyNanos - partition.activeNanos >= partition.timeoutNanos
                    && !isBackpressured
                    && partition.confirmSilence()) {
                partition.hasTimedOut = true;
                onIdle.run();
            }
        }
        start(onIdle);
    }
}
