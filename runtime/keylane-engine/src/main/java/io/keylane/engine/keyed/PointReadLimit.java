package io.keylane.engine.keyed;

import io.keylane.engine.collection.ScanBudget;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.flow.PointReadBudget;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the point reads that the callbacks of a task hold together. A callback requests them after its admission, so above the
 * task's share or the worker's {@link PointReadBudget}, only the oldest charged invocation and those that exceed the share
 * alone may continue. They own their keys, and depend on another key only through the {@link ScanBudget}, whose oldest
 * reservation therefore continues too, unless only the worker's budget is exhausted and none of its holders can depend on it.
 *
 * <p>Thread ownership: the task's loop.
 */
final class PointReadLimit {
    /** Fewer reads per invocation are bounded by the limit on pending records. */
    private static final int MIN_CHARGED_READ_COUNT = 16;

    /** A running callback updates the worker's budget after this many reads. */
    private static final int READS_PER_UPDATE = 256;

    private final long maxReadCount;
    private final PointReadBudget workerBudget;
    private final ScanBudget scanBudget;
    private final KeyedExecutor.Listener listener;
    private final Runnable onRelease;

    /** By {@link #getPauseKey}. They remain scheduled, so nothing else makes them ready. */
    private final Map<Object, KeyQueue> pausedQueues = new LinkedHashMap<>();

    /** The invocations that hold reads in {@code workerBudget}. */
    private final Set<Invocation> largeReaders = new HashSet<>();

    private final Set<Invocation> chargedInvocations = new LinkedHashSet<>();
    private long chargedReadCount;

    PointReadLimit(EffectBudget budget, ScanBudget scanBudget, KeyedExecutor.Listener listener) {
        maxReadCount = Math.max(MIN_CHARGED_READ_COUNT, budget.getTaskReadCount());
        workerBudget = budget.getPointReadBudget();
        this.scanBudget = scanBudget;
        this.listener = listener;
        onRelease = listener::handleReleasedReads;
    }

    /** Returns true if {@code invocation}, the next of {@code queue}, must wait for {@link #resumeQueues}. */
    boolean tryPauseQueue(KeyQueue queue, Invocation invocation) {
        if (invocation.chargedReadCount > maxReadCount || !mustPause()) {
            return false;
        }
        Object pauseKey = getPauseKey(invocation);
        if (pauseKey.equals(findOldestChargedKey()) || pauseKey.equals(findRequiredReservation())) {
            return false;
        }
        pausedQueues.put(pauseKey, queue);
        return true;
    }

    /** Follows each point read of a callback that owns its key. It may block; see {@link PointReadBudget}. */
    void countRead(Invocation invocation) {
        if (invocation.pointReadCount > maxReadCount && invocation.pointReadCount % READS_PER_UPDATE == 0) {
            holdLargeReads(invocation);
            workerBudget.awaitCapacity(scanBudget.isPermitOnCurrentThread());
        }
    }

    /** Follows a callback. */
    void chargeReads(Invocation invocation) {
        if (invocation.pointReadCount >= MIN_CHARGED_READ_COUNT) {
            chargedInvocations.add(invocation);
            chargedReadCount += invocation.pointReadCount - invocation.chargedReadCount;
            invocation.chargedReadCount = invocation.pointReadCount;
        }
        if (invocation.pointReadCount > maxReadCount) {
            holdLargeReads(invocation);
        }
    }

    void releaseReads(Invocation invocation) {
        if (invocation.chargedReadCount == 0) {
            return;
        }
        chargedInvocations.remove(invocation);
        if (invocation.chargedReadCount > maxReadCount) {
            largeReaders.remove(invocation);
            workerBudget.releaseReads(invocation);
        }
        chargedReadCount -= invocation.chargedReadCount;
        invocation.chargedReadCount = 0;
    }

    void resumeQueues(ArrayDeque<KeyQueue> readyQueues, int maxQueueCount) {
        if (pausedQueues.isEmpty()) {
            return;
        }
        if (mustPause()) {
            resumeQueue(findOldestChargedKey(), readyQueues);
            resumeQueue(findRequiredReservation(), readyQueues);
            return;
        }
        Iterator<KeyQueue> iterator = pausedQueues.values().iterator();
        for (int count = 0; count < maxQueueCount && iterator.hasNext(); count++) {
            readyQueues.addLast(iterator.next());
            iterator.remove();
        }
    }

    void close() {
        largeReaders.forEach(workerBudget::releaseReads);
        largeReaders.clear();
    }

    /** Returns the invocation's scan reservation, or else the invocation. */
    private static Object getPauseKey(Invocation invocation) {
        Object reservation = invocation.deferredWork == null ? null : invocation.deferredWork.findReservation();
        return reservation == null ? invocation : reservation;
    }

    /** Returns null while the worker's budget is exhausted, because its holders finish without this invocation. */
    private @Nullable Object findOldestChargedKey() {
        return chargedInvocations.isEmpty() || workerBudget.tryAwaitRelease(onRelease)
                ? null
                : getPauseKey(chargedInvocations.iterator().next());
    }

    /** While the worker's budget is exhausted, a reservation must continue only if a scan of one of its holders may wait for it. */
    private @Nullable Object findRequiredReservation() {
        return !workerBudget.tryAwaitRelease(onRelease)
                        || scanBudget.hasPermit()
                        || largeReaders.stream().anyMatch(PointReadLimit::awaitsScan)
                ? scanBudget.findOldestReservation()
                : null;
    }

    private static boolean awaitsScan(Invocation invocation) {
        return invocation.deferredWork != null && invocation.deferredWork.awaitsScan();
    }

    private void resumeQueue(@Nullable Object pauseKey, ArrayDeque<KeyQueue> readyQueues) {
        KeyQueue queue = pausedQueues.remove(pauseKey);
        if (queue != null) {
            readyQueues.addLast(queue);
        }
    }

    private boolean mustPause() {
        return chargedReadCount > maxReadCount || workerBudget.tryAwaitRelease(onRelease);
    }

    private void holdLargeReads(Invocation invocation) {
        largeReaders.add(invocation);
        workerBudget.holdReads(
                invocation, listener.createOwnershipCheck(), invocation.pointReadCount, awaitsScan(invocation));
    }
}
