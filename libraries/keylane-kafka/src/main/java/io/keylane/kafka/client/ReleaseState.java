package io.keylane.kafka.client;

/** The state of one response in its {@link GrowthMonitor}. It can outlive the response's bytes. Thread-safe. */
public final class ReleaseState {
    private volatile boolean isReleased;
    private volatile boolean isCheckDeferred;

    public boolean isReleased() {
        return isReleased;
    }

    public void markReleased() {
        isReleased = true;
    }

    /** Declares that nothing waits for the release yet, so that one check can cover further responses. */
    public void deferCheck() {
        isCheckDeferred = true;
    }

    public boolean isCheckDeferred() {
        return isCheckDeferred;
    }

    /** {@link BatchConsumer#wakeUp} must follow. */
    public void requireCheck() {
        isCheckDeferred = false;
    }
}
