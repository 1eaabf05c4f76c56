package io.keylane.api.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Selects up to {@code maxElementCount} elements of the current key's collection.
 *
 * @param fromKey the lowest serialized entry key; empty for no bound
 * @param toKey the serialized key after the range, at least {@code fromKey}; null for no bound
 */
@SuppressWarnings("ArrayRecordComponent") // Requests are never compared.
public record PageRequest<E>(
        CollectionState<?, E> state,
        byte[] fromKey,
        byte @Nullable [] toKey,
        boolean isDescending,
        int maxElementCount) {
    // Not compact: javac would drop the annotation of toKey.
    public PageRequest(
            CollectionState<?, E> state,
            byte[] fromKey,
            byte @Nullable [] toKey,
            boolean isDescending,
            int maxElementCount) {
        if (maxElementCount < 1) {
            throw new IllegalArgumentException("maxElementCount=%d must be at least 1".formatted(maxElementCount));
        }
        this.state = state;
        this.fromKey = fromKey;
        this.toKey = toKey;
        this.isDescending = isDescending;
        this.maxElementCount = maxElementCount;
    }

    public PageRequest(CollectionState<?, E> state, byte[] fromKey, int maxElementCount) {
        this(state, fromKey, null, false, maxElementCount);
    }

    /** Returns the lowest key above {@code key}. */
    public static byte[] computeNextKey(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    /** Returns the request for the elements that follow the entry with the serialized key {@code lastKey} in this order. */
    public PageRequest<E> continueAfter(byte[] lastKey) {
        return isDescending
                ? new PageRequest<>(state, fromKey, lastKey, true, maxElementCount)
                : new PageRequest<>(state, computeNextKey(lastKey), toKey, false, maxElementCount);
    }
}
