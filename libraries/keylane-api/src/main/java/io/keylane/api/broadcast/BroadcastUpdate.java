package io.keylane.api.broadcast;

import org.jspecify.annotations.Nullable;

/**
 * One record of a {@link BroadcastSource}.
 *
 * @param key null only if {@code failure} is set
 * @param value null to remove {@code key}
 * @param timeMillis the update applies to reads from this time plus the source's activation delay
 * @param failure why the record is invalid, or null. An invalid record is logged and counted, and changes no value
 * @param keyVariant distinguishes the encodings of {@code key} that the log compacts separately
 * @param isUntimed whether a log with an activation delay has not assigned {@code timeMillis}, so that the append time is unknown
 */
public record BroadcastUpdate<K, V>(
        @Nullable K key,
        @Nullable V value,
        long timeMillis,
        @Nullable RuntimeException failure,
        int keyVariant,
        boolean isUntimed) {
    public BroadcastUpdate {
        if (key == null && failure == null) {
            throw new IllegalArgumentException("The key of a broadcast update must not be null");
        }
    }

    public BroadcastUpdate(@Nullable K key, @Nullable V value, long timeMillis, @Nullable RuntimeException failure) {
        this(key, value, timeMillis, failure, 0, false);
    }

    public BroadcastUpdate(K key, @Nullable V value, long timeMillis) {
        this(key, value, timeMillis, null);
    }
}
