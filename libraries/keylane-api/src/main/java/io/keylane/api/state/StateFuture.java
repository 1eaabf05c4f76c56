package io.keylane.api.state;

import org.jspecify.annotations.Nullable;

/** The result of a read. It is available in every callback that starts after the read was requested. */
public interface StateFuture<V> {
    /**
     * Returns the value, or null if it is absent or expired. Never blocks.
     *
     * @throws IllegalStateException if called outside a later callback of the record that requested the read
     */
    @Nullable
    V get();

    default V getOrDefault(V defaultValue) {
        V value = get();
        return value == null ? defaultValue : value;
    }
}
