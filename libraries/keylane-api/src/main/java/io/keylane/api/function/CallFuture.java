package io.keylane.api.function;

/** The result of an {@link AsyncCall}. It is available in every callback that starts after the call was requested. */
public interface CallFuture<R> {
    /**
     * Returns the response. Never blocks.
     *
     * @throws AsyncCallException if the call failed, timed out or completed with null
     * @throws IllegalStateException if called before the requesting callback has returned
     */
    R get();

    /** Returns the response, or {@code fallback} where {@link #get} throws an {@link AsyncCallException}. */
    default R getOrDefault(R fallback) {
        try {
            return get();
        } catch (AsyncCallException exception) {
            return fallback;
        }
    }
}
