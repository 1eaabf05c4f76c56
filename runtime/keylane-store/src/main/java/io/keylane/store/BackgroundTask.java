package io.keylane.store;

/** Work that a store does in steps, beside its callers. No step waits for another task. */
public interface BackgroundTask {
    long NOW = 0;
    long NEVER = Long.MAX_VALUE;

    /** Returns the {@link StoreRuntime#getNanos time} of the next step. Any change to the store may move it. */
    long getDueNanos();

    void runStep();
}
