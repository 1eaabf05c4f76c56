package io.keylane.engine.flow;

import io.keylane.api.function.UnattributedException;
import io.keylane.protocol.runtime.DeadlockDetector;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Bounds the objects that a worker's functions with dead letters have emitted for their running records. Only one thread at a time may
 * exceed a task's share. A running function can neither pause nor be repeated, so the others block.
 *
 * <p>Thread-safe.
 *
 * <p>Invariant: the engine makes the holder of the permit wait for another thread only while the {@link PointReadBudget} is exhausted, and
 * then no thread waits for the permit. The {@link DeadlockDetector} covers the job's own locks. So all waits end.
 */
public final class OutputBufferBudget {
    private final long maxBytes;
    private final int taskCount;
    private final PointReadBudget pointReads;
    private final ReentrantLock permit = new ReentrantLock();
    private final DeadlockDetector detector = new DeadlockDetector();
    private volatile long holderThreadId = DeadlockDetector.getCurrentThreadId();

    OutputBufferBudget(long maxBytes, int taskCount, PointReadBudget pointReads) {
        this.maxBytes = maxBytes;
        this.taskCount = taskCount;
        this.pointReads = pointReads;
    }

    /** Returns the limit for one record. */
    public long getMaxBytes() {
        return maxBytes;
    }

    /** Returns the most bytes that need no permit. */
    public long getTaskBytes() {
        return maxBytes / 2 / taskCount;
    }

    /** Blocks until this thread has the permit, and returns true; or returns false if it must continue without it. */
    public boolean tryAcquirePermit() {
        try {
            while (!permit.tryLock(DeadlockDetector.POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
                if (pointReads.isExhausted() || detector.mayWaitForCurrentThread(holderThreadId)) {
                    return false;
                }
            }
            holderThreadId = DeadlockDetector.getCurrentThreadId();
            return true;
        } catch (InterruptedException exception) {
            throw new UnattributedException(exception);
        }
    }

    public void releasePermit() {
        permit.unlock();
    }
}
