package io.keylane.api.state;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import java.time.Duration;
import java.util.function.ToLongFunction;

/** One list per key, in the order of appending. An append reads nothing and writes only the new element. */
public final class ListState<V> extends CollectionState<V, V> {
    private ListState(String name, Serializer<V> serializer, TimeToLive<V> timeToLive) {
        super(name, serializer, timeToLive);
    }

    public static <V> ListState<V> declare(String name, Serializer<V> serializer) {
        return new ListState<>(name, serializer, TimeToLive.createUnlimited());
    }

    /** Returns a declaration whose elements expire once the watermark reaches their event time plus {@code ttl} - 1 ms. */
    public ListState<V> withTtl(Duration ttl, ToLongFunction<? super V> eventTimeMillis) {
        return new ListState<>(getName(), getValueSerializer(), TimeToLive.fromDuration(ttl, eventTimeMillis));
    }

    /** An element's key is its position: a number that the engine chooses, and that increases with each append. */
    @Override
    public Serializer<Long> getKeySerializer() {
        return Serializers.LONG;
    }

    @Override
    public V createElement(ByteReader entryKey, V value) {
        return value;
    }
}
