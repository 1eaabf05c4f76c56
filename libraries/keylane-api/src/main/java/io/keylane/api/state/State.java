package io.keylane.api.state;

import io.keylane.api.serialization.Serializer;

/** Declares one state of a keyed operator. Instances are immutable and hold no data. */
public abstract sealed class State<V> permits ValueState, CollectionState, AggregatingState {
    /** The expiry time of a value without a time to live. */
    public static final long NO_EXPIRY = Long.MAX_VALUE;

    private final String name;
    private final Serializer<V> valueSerializer;
    final TimeToLive<V> timeToLive;

    State(String name, Serializer<V> valueSerializer, TimeToLive<V> timeToLive) {
        if (name.isEmpty()) {
            throw new IllegalArgumentException("A state name must not be empty");
        }
        this.name = name;
        this.valueSerializer = valueSerializer;
        this.timeToLive = timeToLive;
    }

    public final String getName() {
        return name;
    }

    public final Serializer<V> getValueSerializer() {
        return valueSerializer;
    }

    /** Returns the lowest watermark at which {@code value} is expired, or {@link #NO_EXPIRY}. */
    public final long computeExpiry(V value) {
        return timeToLive.expiryFunction().applyAsLong(value);
    }

    /** Returns the time to live, or {@link #NO_EXPIRY}. */
    public final long getTtlMillis() {
        return timeToLive.millis();
    }

    /**
     * Returns whether storage learns an entry's expiry only from a timer at that time. Such an entry outlasts the removal of its operator,
     * whose timers wait. It costs a timer per write, and a second write.
     */
    public final boolean hasDeferredExpiry() {
        return timeToLive.isDeferred();
    }
}
