package io.keylane.engine.output;

import io.keylane.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a writer that defers its progress stores it, and so which outboxes a takeover can no longer need. The deferral
 * ends after an interval without output and at a stop, so that a restore can tell that nothing follows the stored progress.
 *
 * <p>Thread ownership: the main loop.
 */
final class DeferredProgress {
    /** A takeover reads the output of about this time from storage again. */
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final BiConsumer<Boolean, Runnable> storeProgress;
    private final Runnable onStored;
    private long visibleEpoch;
    private long storedEpoch;
    private boolean isDeferred;
    private boolean isPublishing;
    private boolean hasPublishedSinceStore;
    private boolean isStoring;
    private boolean isStopping;
    private EventLoop.@Nullable ScheduledAction nextStore;

    /** {@code storeProgress} is {@link StreamHandle#storeProgress}. */
    DeferredProgress(EventLoop loop, long parentEpoch, BiConsumer<Boolean, Runnable> storeProgress, Runnable onStored) {
        this.loop = loop;
        this.storeProgress = storeProgress;
        this.onStored = onStored;
        visibleEpoch = parentEpoch;
        storedEpoch = parentEpoch;
    }

    long getVisibleEpoch() {
        return visibleEpoch;
    }

    long getStoredEpoch() {
        return storedEpoch;
    }

    boolean isDeferred() {
        return isDeferred;
    }

    void beginPublication() {
        isPublishing = true;
        hasPublishedSinceStore = true;
    }

    void endPublication(boolean defersProgress, boolean hasOtherPublication) {
        isPublishing = hasOtherPublication;
        isDeferred |= defersProgress;
    }

    void setVisibleEpoch(long epoch) {
        visibleEpoch = epoch;
        scheduleStore();
    }

    void setStopping(boolean isNowStopping) {
        isStopping = isNowStopping;
        scheduleStore();
    }

    private void scheduleStore() {
        if (!isDeferred) {
            storedEpoch = visibleEpoch;
        } else if (!isStoring && isStopping && !isPublishing) {
            beginStore();
        } else if (!isStoring && nextStore == null) {
            nextStore = loop.schedule(INTERVAL_NANOS, this::beginStore);
        }
    }

    private void beginStore() {
        if (nextStore != null) {
            nextStore.cancel();
            nextStore = null;
        }
        long epoch = visibleEpoch;
        boolean isFinal = isStopping || !hasPublishedSinceStore;
        hasPublishedSinceStore = isPublishing;
        isStoring = true;
        storeProgress.accept(isFinal, () -> {
            isStoring = false;
            isDeferred = !isFinal || hasPublishedSinceStore;
            storedEpoch = epoch;
            scheduleStore();
            onStored.run();
        });
    }
}
