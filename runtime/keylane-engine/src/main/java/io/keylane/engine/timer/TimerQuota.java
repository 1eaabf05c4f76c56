package io.keylane.engine.timer;

import io.keylane.protocol.runtime.EventLoop;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Paces the timers that become due, so that a burst does not lengthen the checkpoints that carry the output of records. It
 * is a token bucket over time, and so does not depend on the checkpoint interval.
 *
 * <ul>
 *   <li>A burst fires at the lowest even rate that ends it within {@link #SPREAD_NANOS}, or within {@link
 *       #LOADED_SPREAD_NANOS} if the task is near its input limit.
 *   <li>One that cannot end within {@link #DEADLINE_NANOS} fires at {@code timersPerSecond}, so that records keep their latency.
 *   <li>While the sources have a backlog, the rate is above what a task can run.
 *   <li>Timers always fire at least as fast as they are being set.
 * </ul>
 *
 * <p>Thread ownership: the task's loop.
 */
public final class TimerQuota {
    /** With the latency of input and output, a burst is visible within 1 s. */
    private static final long SPREAD_NANOS = 600_000_000;

    /** With the reads of the last timers, the watermark passes within 300 ms. */
    private static final long LOADED_SPREAD_NANOS = 150_000_000;

    /** A burst that a stall has delayed keeps its rate until then. */
    private static final long DEADLINE_NANOS = 700_000_000;

    private static final long REFILL_INTERVAL_NANOS = 10_000_000;
    private static final long SAMPLE_INTERVAL_NANOS = 100_000_000;
    private static final double NANOS_PER_SECOND = 1e9;

    /** A task that has stalled catches up by at most this time at once. */
    private static final double BUCKET_SECONDS = 0.03;

    // Multiples of timersPerSecond.
    private static final double MIN_RATE_FACTOR = 0.1;
    private static final double MAX_RATE_FACTOR = 6;
    private static final double BACKLOG_RATE_FACTOR = 64;

    /** Sources that are this far behind have no latency that the quota could protect. */
    private static final double BACKLOG_SECONDS = 1;

    /**
     * What determines the rate.
     *
     * @param dueTimerCount the loaded event-time timers that the input watermark has reached
     * @param setTimerCount the total of the timers that functions have set
     * @param sourceRecordCount the total of the records that the sources have read
     * @param sourceLag their unread records
     * @param isNearInputLimit whether any source uses a quarter of its limit at the task
     */
    public record Load(
            LongSupplier dueTimerCount,
            LongSupplier setTimerCount,
            LongSupplier sourceRecordCount,
            LongSupplier sourceLag,
            BooleanSupplier isNearInputLimit) {}

    private final EventLoop loop;
    private final double timersPerSecond;
    private final Load load;
    private final Runnable onRefill;
    private double tokenCount;
    private long refillNanos;
    private boolean isRefillScheduled;
    private boolean isUnlimited;
    private boolean hasUncountedTimers;
    private boolean isInBurst;
    private long burstStartNanos;
    private long spreadNanos;

    // The last sample of the load.
    private long sampleNanos;
    private long sampledSetCount;
    private long sampledRecordCount;
    private double setTimersPerSecond;
    private boolean hasBacklog;

    /** {@code onRefill} runs some time after a timer was refused, and must lead to {@link #refillTokens}. */
    public TimerQuota(EventLoop loop, int timersPerSecond, Load load, Runnable onRefill) {
        this.loop = loop;
        this.timersPerSecond = timersPerSecond;
        this.load = load;
        this.onRefill = onRefill;
        refillNanos = loop.getNanos();
        sampleNanos = refillNanos;
    }

    void refillTokens() {
        long nowNanos = loop.getNanos();
        if (nowNanos - refillNanos < REFILL_INTERVAL_NANOS) {
            return;
        }
        sampleLoad(nowNanos);
        double rate = computeRate(nowNanos);
        double capacity = Math.max(
                1, Math.max(rate * BUCKET_SECONDS, timersPerSecond * REFILL_INTERVAL_NANOS / NANOS_PER_SECOND));
        tokenCount = Math.min(capacity, tokenCount + rate * (double) (nowNanos - refillNanos) / NANOS_PER_SECOND);
        refillNanos = nowNanos;
        hasUncountedTimers = false;
    }

    /** Returns whether another timer may fire now, and otherwise schedules a refill. */
    boolean requestToken() {
        if (isUnlimited || tokenCount >= 1) {
            return true;
        }
        if (!isRefillScheduled) {
            isRefillScheduled = true;
            loop.schedule(Math.max(0, refillNanos + REFILL_INTERVAL_NANOS - loop.getNanos()), () -> {
                isRefillScheduled = false;
                onRefill.run();
            });
        }
        return false;
    }

    /** A timer that is set below the cursor fires without a request, so the bucket can be in debt, for a limited time. */
    void consumeTokens(long count) {
        tokenCount = Math.max(tokenCount - (double) count, -timersPerSecond * SAMPLE_INTERVAL_NANOS / NANOS_PER_SECOND);
    }

    /** Reports that timers wait which {@link Load#dueTimerCount} does not include. */
    void reportUncountedTimers() {
        hasUncountedTimers = true;
    }

    boolean hasBacklog() {
        return hasBacklog;
    }

    /** After the end of the input, no record is left to protect. */
    void removeLimit() {
        isUnlimited = true;
    }

    private double computeRate(long nowNanos) {
        double missingCount = (double) load.dueTimerCount().getAsLong() - tokenCount;
        if (!isInBurst) {
            burstStartNanos = nowNanos;
            spreadNanos = SPREAD_NANOS;
        }
        if (missingCount > 0 && load.isNearInputLimit().getAsBoolean()) {
            spreadNanos = LOADED_SPREAD_NANOS;
        }
        isInBurst = missingCount > 0;
        long remainingNanos = burstStartNanos + spreadNanos - nowNanos;
        double maxRate = MAX_RATE_FACTOR * timersPerSecond;
        if (hasBacklog) {
            return BACKLOG_RATE_FACTOR * timersPerSecond + setTimersPerSecond;
        } else if (missingCount > maxRate * (double) (burstStartNanos + DEADLINE_NANOS - nowNanos) / NANOS_PER_SECOND) {
            return timersPerSecond + setTimersPerSecond;
        }
        double evenRate = missingCount * NANOS_PER_SECOND / (double) Math.max(REFILL_INTERVAL_NANOS, remainingNanos);
        double minRate = (hasUncountedTimers || remainingNanos <= 0 ? 1 : MIN_RATE_FACTOR) * timersPerSecond;
        return Math.max(Math.min(evenRate, maxRate), minRate + setTimersPerSecond);
    }

    private void sampleLoad(long nowNanos) {
        if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
            double seconds = (double) (nowNanos - sampleNanos) / NANOS_PER_SECOND;
            long setCount = load.setTimerCount().getAsLong();
            long recordCount = load.sourceRecordCount().getAsLong();
            double recordsPerSecond = (double) (recordCount - sampledRecordCount) / seconds;
            setTimersPerSecond = (double) (setCount - sampledSetCount) / seconds;
            hasBacklog = (double) load.sourceLag().getAsLong()
                    > BACKLOG_SECONDS * Math.max(timersPerSecond, recordsPerSecond);
            sampleNanos = nowNanos;
            sampledSetCount = setCount;
            sampledRecordCount = recordCount;
        }
    }
}
