package io.keylane.node.loop;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Interrupt moderation for a socket loop. Under load, the thread sleeps between polls instead of waiting in the
 * selector. Neither packets nor other threads wake it then, and the messages of one interval share their system calls.
 * Timers are not delayed. Nor is the rest of a large message, which would need one interval per socket buffer.
 *
 * <p>Thread ownership: the loop, except {@link #wakeup} and {@link #isCompatible}.
 */
final class ModeratedIoHandler implements IoHandler {
    private static final IoHandlerContext NON_BLOCKING_CONTEXT = new IoHandlerContext() {
        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return 0;
        }
    };

    private final IoHandler delegate;
    private final PollModerator moderator;
    private final BooleanSupplier hasTransfer;

    ModeratedIoHandler(IoHandler delegate, long intervalNanos, BooleanSupplier hasTransfer) {
        this.hasTransfer = hasTransfer;
        this.delegate = delegate;
        moderator = new PollModerator(intervalNanos, System.nanoTime());
    }

    @Override
    public int run(IoHandlerContext context) {
        long nowNanos = System.nanoTime();
        long timerDelayNanos = context.canBlock() ? context.delayNanos(nowNanos) : 0;
        if (timerDelayNanos <= 0) {
            return delegate.run(context);
        }
        if (!moderator.isPolling() || hasTransfer.getAsBoolean()) {
            int channelCount = delegate.run(context);
            moderator.recordWakeUp(System.nanoTime(), true);
            return channelCount;
        }
        long pollDelayNanos = moderator.getPollDelayNanos(nowNanos);
        // A timer that is due just after the poll would otherwise cost a second wake-up.
        boolean isTimerNext = timerDelayNanos <= pollDelayNanos + pollDelayNanos / 4;
        LockSupport.parkNanos(this, isTimerNext ? timerDelayNanos : pollDelayNanos);
        long wakeUpNanos = System.nanoTime();
        int channelCount = delegate.run(NON_BLOCKING_CONTEXT);
        moderator.recordWakeUp(wakeUpNanos, channelCount > 0 || isTimerNext || !context.canBlock());
        return channelCount;
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return delegate.register(handle);
    }

    @Override
    public void wakeup() {
        delegate.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }
}
