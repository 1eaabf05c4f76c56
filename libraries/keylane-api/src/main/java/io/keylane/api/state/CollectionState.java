package io.keylane.api.state;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.Serializer;

/**
 * A state with any number of entries per key, each stored on its own. It is read in pages, in the unsigned order of the
 * entries' serialized keys.
 *
 * @param <V> the stored values
 * @param <E> the elements of a {@link Page}
 */
public abstract sealed class CollectionState<V, E> extends State<V> permits ListState, MapState {
    CollectionState(String name, Serializer<V> valueSerializer, TimeToLive<V> timeToLive) {
        super(name, valueSerializer, timeToLive);
    }

    /** Returns the serializer of the keys that address the entries of one collection. */
    public abstract Serializer<?> getKeySerializer();

    /** Returns the element of a stored entry. The remaining bytes of {@code entryKey} are its serialized key. */
    public abstract E createElement(ByteReader entryKey, V value);
}
