package io.keylane.stateclient;

/**
 * The delays of repeated transmissions. The hedge delay is a multiple of the 90th percentile of the latency.
 *
 * <p>A thread reads mostly from one node, so that percentile follows the node if it slows down. The delay is therefore also
 * limited to a multiple of the time that hedges take. One hedge at a time is timed, even if it loses.
 */
public final class HedgePolicy {
    private static final double QUANTILE = 0.9;
    private static final double STEP = 1.0 / 64;
    private static final double DELAY_FACTOR = 1.2;
    private static final double MAX_LATENCY_NANOS = 10e9;
    private static final double HEDGE_LATENCY_FACTOR = 3;
    private static final double MAX_LIMIT_STEP = 1.3;
    private static final double MIN_LIMIT_STEP = 0.9;
    private static final long NO_REQUEST = -1;
    private static final int RETRY_TIMEOUT_FACTOR = 4;

    private final ClientSettings settings;
    private final double minLatencyNanos;
    private double latencyQuantileNanos;
    private double maxQuantileNanos;
    private long timedHedgeId = NO_REQUEST;
    private long timedHedgeNanos;

    public HedgePolicy(ClientSettings settings) {
        this.settings = settings;
        this.minLatencyNanos = Math.max(1, settings.minHedgeDelayNanos() / DELAY_FACTOR);
        this.latencyQuantileNanos = 1.5 * minLatencyNanos;
        this.maxQuantileNanos = HEDGE_LATENCY_FACTOR * latencyQuantileNanos;
    }

    public long getHedgeDelayNanos() {
        return (long) Math.ceil(Math.min(latencyQuantileNanos, maxQuantileNanos) * DELAY_FACTOR);
    }

    /** Returns how long a request waits after {@code timeoutCount} timeouts. The first two waits are equal. */
    public long getTimeoutNanos(int timeoutCount) {
        long hedgeDelayNanos = getHedgeDelayNanos();
        long backOffNanos = hedgeDelayNanos << Math.max(0, timeoutCount - 1);
        return Math.max(hedgeDelayNanos, Math.min(backOffNanos, settings.maxRetryDelayNanos()));
    }

    /** Returns the age from which a request is also repeated on avoided nodes, and without hedging. */
    public long getRetryTimeoutNanos() {
        return Math.max(
                settings.retryTimeoutNanos(), (long) (RETRY_TIMEOUT_FACTOR * DELAY_FACTOR * latencyQuantileNanos));
    }

    /** Moves the estimate by a stochastic approximation step, which is at rest where a tenth of the samples is above. */
    public void recordLatency(long latencyNanos) {
        if (latencyNanos > latencyQuantileNanos) {
            latencyQuantileNanos = Math.min(MAX_LATENCY_NANOS, latencyQuantileNanos * (1 + STEP * QUANTILE));
        } else {
            latencyQuantileNanos = Math.max(minLatencyNanos, latencyQuantileNanos * (1 - STEP * (1 - QUANTILE)));
            maxQuantileNanos = Math.min(maxQuantileNanos, HEDGE_LATENCY_FACTOR * latencyQuantileNanos);
        }
    }

    /** Returns whether no hedge was timed recently. */
    boolean needsTimedHedge(long nowNanos) {
        return (double) (nowNanos - timedHedgeNanos) > maxQuantileNanos / 2;
    }

    /** Starts to time the repeated transmission {@code requestId}, unless a recent one is still unanswered. */
    public void recordRepetition(long requestId, long nowNanos) {
        if (needsTimedHedge(nowNanos)) {
            recordResponse(timedHedgeId, nowNanos);
        }
        if (timedHedgeId == NO_REQUEST) {
            timedHedgeId = requestId;
            timedHedgeNanos = nowNanos;
        }
    }

    /** Receives each answer, also those of ended requests. */
    public void recordResponse(long requestId, long nowNanos) {
        if (requestId == timedHedgeId && requestId != NO_REQUEST) {
            timedHedgeId = NO_REQUEST;
            double sampleNanos = Math.max(minLatencyNanos, HEDGE_LATENCY_FACTOR * (nowNanos - timedHedgeNanos));
            maxQuantileNanos = Math.max(
                    maxQuantileNanos * MIN_LIMIT_STEP, Math.min(maxQuantileNanos * MAX_LIMIT_STEP, sampleNanos));
        }
    }
}
