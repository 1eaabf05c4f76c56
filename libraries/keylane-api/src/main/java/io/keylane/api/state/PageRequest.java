package io.keylane.api.state;

import java.util.Arrays;

/**
 * Selects up to {@code maxElementCount} elements of the current key's collection.
 *
 * @param fromKey the lowest serialized entry key; empty for the first page
 */
@SuppressWarnings("ArrayRecordComponent") // Requests are never compared.
public record PageRequest<E>(CollectionState<?, E> state, byte[] fromKey, int maxElementCount) {
    public PageRequest {
        if (maxElementCount < 1) {
            throw new IllegalArgumentException("maxElementCount=%d must be at least 1".formatted(maxElementCount));
        }
    }

    /** Returns the request for the elements after the entry with the serialized key {@code lastKey}. */
    public PageRequest<E> continueAfter(byte[] lastKey) {
        // Appending a zero byte gives the next possible key.
        return new PageRequest<>(state, Arrays.copyOf(lastKey, lastKey.length + 1), maxElementCount);
    }
}
