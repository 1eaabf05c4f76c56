package io.keylane.api.state;

import io.keylane.api.serialization.Serializer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Consecutive keys of a map, in the unsigned order of their serialized bytes. Immutable. */
public final class MapRange<M> {
    private final @Nullable M lowerKey;
    private final @Nullable M upperKey;
    private final boolean includesUpperKey;
    private final boolean isDescending;

    private MapRange(@Nullable M lowerKey, @Nullable M upperKey, boolean includesUpperKey, boolean isDescending) {
        this.lowerKey = lowerKey;
        this.upperKey = upperKey;
        this.includesUpperKey = includesUpperKey;
        this.isDescending = isDescending;
    }

    public static <M> MapRange<M> all() {
        return new MapRange<>(null, null, false, false);
    }

    public static <M> MapRange<M> atLeast(M firstKey) {
        return new MapRange<>(Objects.requireNonNull(firstKey, "firstKey"), null, false, false);
    }

    public static <M> MapRange<M> atMost(M lastKey) {
        return new MapRange<>(null, Objects.requireNonNull(lastKey, "lastKey"), true, false);
    }

    public static <M> MapRange<M> lessThan(M endKey) {
        return new MapRange<>(null, Objects.requireNonNull(endKey, "endKey"), false, false);
    }

    /** Includes {@code firstKey}, and excludes {@code endKey}. It is empty unless {@code endKey} is the higher one. */
    public static <M> MapRange<M> between(M firstKey, M endKey) {
        return new MapRange<>(
                Objects.requireNonNull(firstKey, "firstKey"), Objects.requireNonNull(endKey, "endKey"), false, false);
    }

    /** Returns the same keys, to be read from the highest to the lowest. */
    public MapRange<M> withDescendingOrder() {
        return new MapRange<>(lowerKey, upperKey, includesUpperKey, true);
    }

    /** For the engine, which passes the serializer of the stored keys. */
    public <E> PageRequest<E> createRequest(
            CollectionState<?, E> state, Serializer<? super M> keySerializer, int maxElementCount) {
        byte[] fromKey = lowerKey == null ? new byte[0] : keySerializer.toBytes(lowerKey);
        byte[] toKey = upperKey == null ? null : keySerializer.toBytes(upperKey);
        if (toKey != null && includesUpperKey) {
            toKey = PageRequest.computeNextKey(toKey);
        }
        boolean isInverted = toKey != null && Arrays.compareUnsigned(fromKey, toKey) > 0;
        return new PageRequest<>(state, fromKey, isInverted ? fromKey : toKey, isDescending, maxElementCount);
    }
}
