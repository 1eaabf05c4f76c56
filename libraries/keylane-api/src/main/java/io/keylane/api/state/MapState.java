package io.keylane.api.state;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.Codecs;
import io.keylane.api.serialization.Serializer;
import java.time.Duration;
import java.util.Map;
import java.util.function.ToLongFunction;

/** One map per key. Each entry is read, written and cached on its own, so a map may be of any size. */
public final class MapState<M, V> extends CollectionState<V, Map.Entry<M, V>> {
    private final Serializer<M> keySerializer;

    private MapState(
            String name, Serializer<M> keySerializer, Serializer<V> valueSerializer, TimeToLive<V> timeToLive) {
        super(name, valueSerializer, timeToLive);
        this.keySerializer = keySerializer;
    }

    public static <M, V> MapState<M, V> declare(
            String name, Serializer<M> keySerializer, Serializer<V> valueSerializer) {
        keySerializer.checkUsableForKeys();
        return new MapState<>(name, keySerializer, valueSerializer, TimeToLive.createUnlimited());
    }

    /** Returns a declaration whose entries expire once the watermark reaches their event time plus {@code ttl} - 1 ms. */
    public MapState<M, V> withTtl(Duration ttl, ToLongFunction<? super V> eventTimeMillis) {
        return new MapState<>(
                getName(), keySerializer, getValueSerializer(), TimeToLive.fromDuration(ttl, eventTimeMillis));
    }

    /** For joins and patterns; see {@link #hasDeferredExpiry}. */
    public MapState<M, V> withDeferredExpiry() {
        return new MapState<>(getName(), keySerializer, getValueSerializer(), timeToLive.deferExpiry());
    }

    @Override
    public Serializer<M> getKeySerializer() {
        return keySerializer;
    }

    @Override
    public Map.Entry<M, V> createElement(ByteReader entryKey, V value) {
        return Map.entry(Codecs.readStoredValue(keySerializer, entryKey), value);
    }
}
