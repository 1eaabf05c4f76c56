package io.keylane.store.lsm.core;

import io.keylane.store.StoreException;
import io.keylane.store.StoreRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The one lock under which a store's structure changes. No thread does I/O while it holds it. Releasing the lock wakes
 * exactly the threads whose conditions have become true, so no change needs to signal, and no thread wakes in vain.
 */
public final class StoreLock {
    /** Releases the lock when it is closed. */
    public interface Guard extends AutoCloseable {
        @Override
        void close();
    }

    private record Waiter(BooleanSupplier condition, Condition signal) {}

    private final ReentrantLock lock = new ReentrantLock();
    private final Guard guard = this::release;
    private final Guard guardWithoutSignal = lock::unlock;
    private final List<Waiter> waiters = new ArrayList<>();
    private final StoreRuntime.@Nullable Scheduler scheduler;
    private volatile @Nullable StoreException stopCause;

    StoreLock(StoreRuntime runtime) {
        scheduler = runtime.getScheduler().orElse(null);
    }

    /** The lock is reentrant. */
    public Guard acquire() {
        lock.lock();
        return guard;
    }

    /** As {@link #acquire}, for a change on which no thread's condition depends. The release evaluates none of them. */
    public Guard acquireWithoutSignal() {
        lock.lock();
        return guardWithoutSignal;
    }

    private void release() {
        try {
            signalWaiters();
        } finally {
            lock.unlock();
        }
    }

    private void signalWaiters() {
        if (scheduler != null) {
            scheduler.handleChange();
        }
        for (Waiter waiter : waiters) {
            if (isStopped() || waiter.condition().getAsBoolean()) {
                waiter.signal().signal();
            }
        }
    }

    /** Makes all further changes and waits fail, which also ends the background threads. The first cause holds. */
    public void stop(StoreException cause) {
        try (var unused = acquire()) {
            if (stopCause == null) {
                stopCause = cause;
            }
        }
    }

    public boolean isStopped() {
        return stopCause != null;
    }

    public void checkRunning() {
        StoreException cause = stopCause;
        if (cause != null) {
            throw new StoreException("The store has stopped: " + cause.getMessage(), cause.isCorruption(), cause);
        }
    }

    /** Waits until {@code condition} is true, which any thread may evaluate under the lock. Throws if the store stops. */
    public void waitUntil(BooleanSupplier condition) {
        if (scheduler == null) {
            waitUntil(condition, Long.MAX_VALUE);
        } else {
            scheduler.runUntil(() -> isStopped() || condition.getAsBoolean());
            checkRunning();
        }
    }

    /**
     * Blocks the thread, so a store with a scheduler must not call it. Returns false after {@code timeoutNanos}. An
     * interrupt does not end the wait, and is preserved.
     */
    public boolean waitUntil(BooleanSupplier condition, long timeoutNanos) {
        boolean isInterrupted = false;
        try (var unused = acquire()) {
            checkRunning();
            for (long remainingNanos = timeoutNanos; remainingNanos > 0 && !condition.getAsBoolean(); checkRunning()) {
                signalWaiters();
                Waiter waiter = new Waiter(condition, lock.newCondition());
                waiters.add(waiter);
                try {
                    remainingNanos = waiter.signal().awaitNanos(remainingNanos);
                } catch (InterruptedException e) {
                    isInterrupted = true;
                } finally {
                    waiters.remove(waiter);
                }
            }
            return condition.getAsBoolean();
        } finally {
            if (isInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
