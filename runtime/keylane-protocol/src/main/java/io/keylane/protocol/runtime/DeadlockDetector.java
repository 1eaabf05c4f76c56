package io.keylane.protocol.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;

/**
 * Ends the wait of a thread that a budget blocks inside a job's function. That function may hold a lock which the awaited thread needs.
 *
 * <p>Thread-safe. A simulation has one thread, so it never waits.
 */
public final class DeadlockDetector {
    public static final long POLL_INTERVAL_MILLIS = 10;

    /** The JVM knows no owner of a read lock, a semaphore or a pooled object, so such a wait counts as a deadlock after this time. */
    private static final long UNKNOWN_OWNER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Other threads' locks may form a cycle. */
    private static final int MAX_OWNER_COUNT = 16;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private long waitingThreadId = -1;
    private long waitedCount;
    private long waitStartNanos;

    public static long getCurrentThreadId() {
        return Thread.currentThread().getId();
    }

    /** The caller must hold none of the engine's locks. An idle loop has a timeout, so it does not count as waiting. */
    public boolean mayWaitForCurrentThread(long awaitedThreadId) {
        long threadId = awaitedThreadId;
        for (int ownerCount = 0; ownerCount < MAX_OWNER_COUNT; ownerCount++) {
            ThreadInfo info = THREADS.getThreadInfo(threadId);
            if (info == null
                    || (info.getThreadState() != Thread.State.BLOCKED
                            && info.getThreadState() != Thread.State.WAITING)) {
                return false;
            }
            threadId = info.getLockOwnerId();
            if (threadId == getCurrentThreadId()) {
                return true;
            } else if (threadId < 0) {
                return info.getThreadState() == Thread.State.WAITING && hasWaitTimedOut(info);
            }
        }
        return false;
    }

    private synchronized boolean hasWaitTimedOut(ThreadInfo info) {
        if (info.getThreadId() != waitingThreadId || info.getWaitedCount() != waitedCount) {
            waitingThreadId = info.getThreadId();
            waitedCount = info.getWaitedCount();
            waitStartNanos = System.nanoTime();
        }
        return System.nanoTime() - waitStartNanos >= UNKNOWN_OWNER_TIMEOUT_NANOS;
    }
}
