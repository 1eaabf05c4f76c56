package io.keylane.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.runtime.DeadlockDetector;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PointReadBudgetTest {
    private final PointReadBudget budget = new PointReadBudget(100);

    @Test
    void blocksSmallerHolderOfOtherThreadUntilRelease() throws InterruptedException {
        holdReads("large", 90, false);
        Thread thread = startBlockedHolder(false);

        holdReads("large", 1000, false);
        budget.awaitCapacity(false);
        budget.releaseReads("large");

        assertThreadEnds(thread);
    }

    @Test
    void blocksThreadWithoutPermitWhileLargestHolderAwaitsScan() throws InterruptedException {
        holdReads("large", 90, true);
        Thread thread = startBlockedHolder(false);

        budget.releaseReads("large");

        assertThreadEnds(thread);
    }

    @Test
    void unblocksThreadWithPermitIfLargestHolderAwaitsScan() throws InterruptedException {
        holdReads("large", 90, false);
        Thread thread = startBlockedHolder(true);

        holdReads("large", 90, true);

        assertThreadEnds(thread);
        assertThat(budget.tryAwaitRelease(() -> {})).isTrue();
    }

    @Test
    void unblocksThreadWhoseLockLargestHolderNeeds() throws InterruptedException {
        var lock = new ReentrantLock();
        holdReads("large", 90, false);
        Thread thread = startBlockedThread(() -> {
            lock.lock();
            try {
                holdReads("small", 20, false);
                budget.awaitCapacity(false);
            } finally {
                lock.unlock();
            }
        });

        lock.lockInterruptibly();

        assertThreadEnds(thread);
        assertThat(budget.tryAwaitRelease(() -> {})).isTrue();
    }

    @Test
    void notifiesWaiterOnceBudgetIsNoLongerExhausted() {
        AtomicInteger notificationCount = new AtomicInteger();
        Runnable waiter = notificationCount::incrementAndGet;
        holdReads("first", 60, false);
        assertThat(budget.tryAwaitRelease(waiter)).isFalse();
        holdReads("second", 200, false);
        assertThat(budget.tryAwaitRelease(waiter)).isTrue();

        budget.releaseReads("first");
        assertThat(notificationCount).hasValue(0);
        budget.releaseReads("second");
        assertThat(notificationCount).hasValue(1);
    }

    private Thread startBlockedHolder(boolean hasPermit) throws InterruptedException {
        return startBlockedThread(() -> {
            holdReads("small", 20, false);
            budget.awaitCapacity(hasPermit);
        });
    }

    private static Thread startBlockedThread(Runnable action) throws InterruptedException {
        Thread thread = new Thread(action);
        thread.setDaemon(true);
        thread.start();
        while (thread.isAlive()
                && !Set.of(Thread.State.WAITING, Thread.State.TIMED_WAITING).contains(thread.getState())) {
            Thread.sleep(1);
        }
        thread.join(10 * DeadlockDetector.POLL_INTERVAL_MILLIS);
        assertThat(thread.isAlive()).isTrue();
        return thread;
    }

    /** Without a timeout, the {@link DeadlockDetector} would unblock {@code thread}, since the test's thread is the largest holder. */
    private static void assertThreadEnds(Thread thread) throws InterruptedException {
        thread.join(30_000);
        assertThat(thread.isAlive()).isFalse();
    }

    private void holdReads(String holder, long readCount, boolean awaitsScan) {
        Thread owner = Thread.currentThread();
        budget.holdReads(holder, () -> Thread.currentThread().equals(owner), readCount, awaitsScan);
    }
}
