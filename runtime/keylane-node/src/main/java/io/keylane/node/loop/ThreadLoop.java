package io.keylane.node.loop;

import io.keylane.protocol.runtime.EventLoop;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * An event loop on its own thread, without I/O. It alternates between one submitted action and one due timer, so
 * neither kind starves the other, and parks when it has neither.
 *
 * <p>Invariant: the thread sets {@code isParked} and then checks the queue, while a producer appends and then checks
 * {@code isParked}. So a wake-up is never lost, and a busy thread is never signalled.
 */
public final class ThreadLoop implements EventLoop {
    private static final int MIN_PURGE_SIZE = 1024;
    /** Keeps the differences between deadlines from overflowing. */
    private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 4;

    private final Queue<Runnable> actions = new MpscUnboundedAtomicArrayQueue<>(1024);
    private final AtomicBoolean isParked = new AtomicBoolean();
    private final Thread thread;
    private volatile boolean isShutDown;

    // Only the loop's thread uses these.
    private final PriorityQueue<Timer> timers = new PriorityQueue<>();
    private long timerCount;
    private int purgeSize = MIN_PURGE_SIZE;

    private ThreadLoop(String name, Consumer<Throwable> failureHandler) {
        thread = new Thread(this::runLoop, name);
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler((failedThread, failure) -> {
            isShutDown = true;
            failureHandler.accept(failure);
        });
    }

    /** Starts a loop. If an action throws, the loop ends and calls {@code failureHandler}. */
    public static ThreadLoop start(String name, Consumer<Throwable> failureHandler) {
        ThreadLoop loop = new ThreadLoop(name, failureHandler);
        loop.thread.start();
        return loop;
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public void execute(Runnable action) {
        if (!isShutDown) {
            actions.add(action);
            if (isParked.get() && isParked.compareAndSet(true, false)) {
                LockSupport.unpark(thread);
            }
        }
    }

    @Override
    public ScheduledAction schedule(long delayNanos, Runnable action) {
        Timer timer = new Timer(getNanos() + Math.max(0, Math.min(delayNanos, MAX_DELAY_NANOS)), action);
        if (Thread.currentThread() == thread) {
            addTimer(timer);
        } else {
            execute(() -> addTimer(timer));
        }
        return timer;
    }

    @Override
    public void shutDown() {
        isShutDown = true;
        LockSupport.unpark(thread);
    }

    public boolean isTerminated() {
        return !thread.isAlive();
    }

    private void addTimer(Timer timer) {
        // Cancellation only marks a timer. Purging at twice the live count bounds memory at constant amortized cost.
        if (timers.size() >= purgeSize) {
            timers.removeIf(candidate -> candidate.action == null);
            purgeSize = Math.max(MIN_PURGE_SIZE, 2 * timers.size());
        }
        timer.sequenceNumber = timerCount++;
        timers.add(timer);
    }

    private void runLoop() {
        while (!isShutDown) {
            Runnable action = actions.poll();
            if (action != null) {
                action.run();
            }
            long delayNanos = isShutDown ? 0 : runDueTimer();
            if (action == null && delayNanos > 0) {
                parkThread(delayNanos);
            }
        }
        for (Runnable action = actions.poll(); action != null; action = actions.poll()) {
            action.run();
        }
        timers.clear();
    }

    /** Runs the first timer and returns 0 if it is due; otherwise returns the time until it is. */
    private long runDueTimer() {
        for (Timer timer = timers.peek(); timer != null; timer = timers.peek()) {
            Runnable action = timer.action;
            if (action == null) {
                timers.remove();
                continue;
            }
            long delayNanos = timer.deadlineNanos - getNanos();
            if (delayNanos > 0) {
                return delayNanos;
            }
            timers.remove();
            action.run();
            return 0;
        }
        return MAX_DELAY_NANOS;
    }

    private void parkThread(long delayNanos) {
        // An interrupt status that an action left set would make every park return at once.
        Thread.interrupted();
        isParked.set(true);
        if (actions.isEmpty() && !isShutDown) {
            LockSupport.parkNanos(this, delayNanos);
        }
        isParked.set(false);
    }

    private static final class Timer implements ScheduledAction, Comparable<Timer> {
        final long deadlineNanos;
        long sequenceNumber;
        volatile @Nullable Runnable action;

        Timer(long deadlineNanos, Runnable action) {
            this.deadlineNanos = deadlineNanos;
            this.action = action;
        }

        @Override
        public void cancel() {
            action = null;
        }

        @Override
        public int compareTo(Timer other) {
            long difference = deadlineNanos - other.deadlineNanos;
            return difference != 0 ? Long.signum(difference) : Long.compare(sequenceNumber, other.sequenceNumber);
        }
    }
}
