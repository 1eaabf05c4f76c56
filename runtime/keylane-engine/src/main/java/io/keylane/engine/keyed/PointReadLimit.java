package io.keylane.engine.keyed;

import java.util.ArrayDeque;

/**
 * Bounds the point reads that the callbacks of a task hold together. A callback requests them after its admission, so above the
 * limit only the invocations that are charged may continue. Those own their keys and wait for nothing but point reads, so
 * they cannot depend on a paused key.
 *
 * <p>Thread ownership: the task's loop.
 */
final class PointReadLimit {
    /** Fewer reads per invocation are bounded by the limit on pending records. */
    private static final int MIN_CHARGED_READ_COUNT = 16;

    private final long maxReadCount;

    /** They remain scheduled, so nothing else makes them ready. */
    private final ArrayDeque<KeyQueue> pausedQueues = new ArrayDeque<>();

    private long chargedReadCount;

    PointReadLimit(long maxReadCount) {
        this.maxReadCount = maxReadCount;
    }

    /** Returns true if {@code invocation}, the next of {@code queue}, must wait for {@link #resumeQueues}. */
    boolean tryPauseQueue(KeyQueue queue, Invocation invocation) {
        if (chargedReadCount <= maxReadCount || invocation.chargedReadCount > 0) {
            return false;
        }
        pausedQueues.addLast(queue);
        return true;
    }

    /** Follows a callback. A scan may need memory that a paused key holds. */
    void chargeReads(Invocation invocation) {
        boolean awaitsScanOrCall = invocation.outstandingReadCount > invocation.outstandingFetchCount;
        releaseReads(invocation);
        if (invocation.pointReadCount >= MIN_CHARGED_READ_COUNT && !awaitsScanOrCall) {
            invocation.chargedReadCount = invocation.pointReadCount;
            chargedReadCount += invocation.pointReadCount;
        }
    }

    void releaseReads(Invocation invocation) {
        chargedReadCount -= invocation.chargedReadCount;
        invocation.chargedReadCount = 0;
    }

    void resumeQueues(ArrayDeque<KeyQueue> readyQueues, int maxQueueCount) {
        for (int count = 0;
                count < maxQueueCount && chargedReadCount <= maxReadCount && !pausedQueues.isEmpty();
                count++) {
            readyQueues.addLast(pausedQueues.removeFirst());
        }
    }
}
