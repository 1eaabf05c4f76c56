package io.keylane.stateclient;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.keylane.protocol.message.NodeLoad;

/**
 * Decides whether requests avoid one storage node. A dead, paused, slow or lagging node all look the same: most of its
 * recent requests miss the hedge delay. An avoided node gets one request per probe interval, and is used again when it
 * answers in time. A saturated node is late too, but says why. It keeps its requests, and the job slows down.
 */
final class NodeHealth {
    /** Fewer misses than this are explained by the latency tail of a healthy node. */
    private static final int MIN_MISS_COUNT = 3;

    /** Where avoidance is expensive, it needs this many hedge delays without an answer, or probe intervals of mostly misses. */
    private static final int MIN_SILENT_DELAY_COUNT = 8;

    private static final int MIN_SLOW_INTERVAL_COUNT = 10;

    private static final int FAULT_INTERVAL_COUNT = 100;

    private final String name;
    private final long probeIntervalNanos;
    private final long retryTimeoutNanos;
    private NodeLoad load = NodeLoad.IN_MEMORY;
    private int hitCount;
    private int missCount;
    private long decayNanos;
    private long answerNanos;
    private long faultNanos;
    private long missNanos;
    private long answeredStartNanos;
    /** The last time at which most requests were answered in time. */
    private long healthyNanos;

    private boolean isAvoided;
    private boolean isProbed;
    private long nextProbeNanos;

    NodeHealth(String name, ClientSettings settings, long nowNanos) {
        this.name = name;
        this.probeIntervalNanos = settings.probeIntervalNanos();
        this.retryTimeoutNanos = settings.retryTimeoutNanos();
        this.decayNanos = nowNanos;
        this.answerNanos = nowNanos;
        this.answeredStartNanos = nowNanos;
        this.healthyNanos = nowNanos;
        this.missNanos = nowNanos;
    }

    String getName() {
        return name;
    }

    boolean isAvoided() {
        return isAvoided;
    }

    boolean isDegraded() {
        return load.isDegraded();
    }

    /** A thread may have no reads for this node, so it does not rely on an old observation. */
    boolean hasRecentFault(long nowNanos) {
        return (isAvoided || load.isDegraded()) && nowNanos - faultNanos < FAULT_INTERVAL_COUNT * probeIntervalNanos;
    }

    /** Returns whether most of the latest requests were answered in time, so that a late one is an exception. */
    boolean isResponsive() {
        return !isAvoided && hitCount > missCount;
    }

    /** Returns whether a request that started at {@code startNanos} or later has been answered. */
    boolean hasAnsweredSince(long startNanos) {
        return answeredStartNanos - startNanos >= 0;
    }

    void recordLoad(NodeLoad newLoad, long nowNanos) {
        load = newLoad;
        faultNanos = load.isDegraded() ? nowNanos : faultNanos;
        answerNanos = nowNanos;
        healthyNanos = load.isSaturated() ? nowNanos : healthyNanos;
    }

    /** Returns 0 if the node is avoided, or has been silent for longer than its queue explains. */
    long getQueueDelayNanos(long nowNanos) {
        long delayNanos = MILLISECONDS.toNanos(load.queueDelayMillis());
        return !isAvoided && nowNanos - answerNanos < retryTimeoutNanos + 2 * delayNanos ? delayNanos : 0;
    }

    boolean isSaturated(long nowNanos) {
        return load.isSaturated() && getQueueDelayNanos(nowNanos) > 0;
    }

    /** Returns whether an unanswered request of {@code ageNanos} is still in the queue of a saturated node. */
    boolean isQueued(long ageNanos, long nowNanos) {
        return isSaturated(nowNanos) && ageNanos < load.getDeadlineNanos();
    }

    /** Returns whether a new request may go to this node, which makes it the probe if the node is avoided or {@code isReplaced}. */
    boolean admitRequest(boolean isReplaced, long nowNanos) {
        if (!isAvoided && !isReplaced) {
            return true;
        }
        if (nowNanos - nextProbeNanos < 0) {
            return false;
        }
        nextProbeNanos = nowNanos + probeIntervalNanos;
        isProbed = isAvoided;
        return true;
    }

    /** Counts an answer within the hedge delay. */
    void recordHit(long nowNanos, long hedgeDelayNanos) {
        decayCounts(nowNanos, hedgeDelayNanos);
        hitCount++;
        if (isProbed) {
            isAvoided = false;
            isProbed = false;
            missCount = 0;
        }
        if (hitCount >= missCount) {
            healthyNanos = nowNanos;
        }
    }

    /** Records any answer to a first transmission. */
    void recordAnswer(long startNanos, long nowNanos) {
        answeredStartNanos = startNanos - answeredStartNanos > 0 ? startNanos : answeredStartNanos;
        answerNanos = nowNanos;
    }

    /**
     * Counts a request that was refused, or not answered within the hedge delay.
     *
     * @param ageNanos of the request, or 0 if a silence is no reason to avoid the node
     */
    void recordMiss(long nowNanos, long hedgeDelayNanos, long ageNanos, boolean isAvoidanceExpensive) {
        decayCounts(nowNanos, hedgeDelayNanos);
        missCount++;
        long slowNanos = MIN_SLOW_INTERVAL_COUNT * probeIntervalNanos;
        // A node that has had no requests was not slow meanwhile.
        healthyNanos = nowNanos - missNanos >= slowNanos ? nowNanos : healthyNanos;
        missNanos = nowNanos;
        boolean isPersistent = Math.min(ageNanos, nowNanos - answerNanos) >= MIN_SILENT_DELAY_COUNT * hedgeDelayNanos
                || nowNanos - healthyNanos >= slowNanos;
        if (missCount >= MIN_MISS_COUNT && missCount > hitCount && (isPersistent || !isAvoidanceExpensive)) {
            avoidNode(nowNanos);
        }
    }

    /** Starts a new probe interval. Otherwise a timeout above that interval makes each request of a sequence a probe. */
    void postponeProbe(long nowNanos) {
        nextProbeNanos = nowNanos + probeIntervalNanos;
    }

    void avoidNode(long nowNanos) {
        faultNanos = nowNanos;
        if (!isAvoided) {
            isAvoided = true;
            nextProbeNanos = nowNanos + probeIntervalNanos;
        }
    }

    /** Halves both counts once per elapsed {@code halfLifeNanos}. Misses without hits add up at any request rate. */
    private void decayCounts(long nowNanos, long halfLifeNanos) {
        long elapsedNanos = nowNanos - decayNanos;
        if (elapsedNanos >= halfLifeNanos) {
            int shift = (int) Math.min(Integer.SIZE - 1, elapsedNanos / halfLifeNanos);
            missCount >>= hitCount > 0 ? shift : 0;
            hitCount >>= shift;
            decayNanos = nowNanos;
        }
    }
}
