package io.keylane.engine.flow;

import io.keylane.api.function.UnattributedException;
import io.keylane.protocol.runtime.DeadlockDetector;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the point reads of those invocations of a worker that each exceed a task's share. While the budget is exhausted, no other
 * invocation starts a callback. A callback that is already running can neither pause nor be repeated, so it blocks its thread.
 *
 * <p>Thread-safe. While the budget is not exhausted, {@link #tryAwaitRelease} costs one volatile read.
 *
 * <p>Invariant: the thread of the largest holder never blocks. While that holder waits for a scan, neither does the thread with the
 * {@code LargeReadPermit}, which is all that a scan can need from another thread. The {@link DeadlockDetector} covers the job's own locks.
 * So all waits end.
 */
public final class PointReadBudget {
    private record Holding(long threadId, BooleanSupplier isOwnThread, long readCount, boolean awaitsScan) {}

    private final long maxReadCount;
    private final Map<Object, Holding> holdingsByHolder = new LinkedHashMap<>();
    private final Set<Runnable> waiters = new LinkedHashSet<>();
    private final DeadlockDetector detector = new DeadlockDetector();
    private volatile long heldReadCount;

    PointReadBudget(long maxReadCount) {
        this.maxReadCount = maxReadCount;
    }

    /** Returns whether the budget is exhausted. If so, {@code onRelease} runs later, on any thread. */
    public boolean tryAwaitRelease(Runnable onRelease) {
        if (!isExhausted()) {
            return false;
        }
        synchronized (this) {
            if (isExhausted()) {
                waiters.add(onRelease);
            }
            return isExhausted();
        }
    }

    /** Sets the reads of {@code holder}. {@code isOwnThread} is the ownership check of its loop, on which this must run. */
    public synchronized void holdReads(Object holder, BooleanSupplier isOwnThread, long readCount, boolean awaitsScan) {
        Holding previous = holdingsByHolder.put(
                holder, new Holding(DeadlockDetector.getCurrentThreadId(), isOwnThread, readCount, awaitsScan));
        heldReadCount = heldReadCount + readCount - (previous == null ? 0 : previous.readCount());
        if (awaitsScan) {
            notifyAll();
        }
    }

    /** Blocks while the budget is exhausted and the largest holder belongs to another thread. {@code hasPermit} concerns the calling thread. */
    public void awaitCapacity(boolean hasPermit) {
        Holding awaited = findAwaitedHolding(hasPermit);
        while (awaited != null && !detector.mayWaitForCurrentThread(awaited.threadId())) {
            awaitChange(hasPermit);
            awaited = findAwaitedHolding(hasPermit);
        }
    }

    @SuppressWarnings("WaitNotInLoop") // The caller has the loop.
    private synchronized void awaitChange(boolean hasPermit) {
        try {
            if (findAwaitedHolding(hasPermit) != null) {
                wait(DeadlockDetector.POLL_INTERVAL_MILLIS);
            }
        } catch (InterruptedException exception) {
            throw new UnattributedException(exception);
        }
    }

    public synchronized void releaseReads(Object holder) {
        Holding holding = holdingsByHolder.remove(holder);
        if (holding != null) {
            heldReadCount = heldReadCount - holding.readCount();
            notifyAll();
            if (!isExhausted()) {
                waiters.forEach(Runnable::run);
                waiters.clear();
            }
        }
    }

    private synchronized @Nullable Holding findAwaitedHolding(boolean hasPermit) {
        if (!isExhausted()) {
            return null;
        }
        return holdingsByHolder.values().stream()
                .max(Comparator.comparingLong(Holding::readCount))
                .filter(holding -> !holding.isOwnThread().getAsBoolean() && !(hasPermit && holding.awaitsScan()))
                .orElse(null);
    }

    boolean isExhausted() {
        return heldReadCount > maxReadCount;
    }
}
