package io.keylane.api.function;

import io.keylane.api.state.MapState;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;

/**
 * Requests state of the current key. A result includes the writes of all earlier records and timers of the key, and
 * the writes that the current one made before the request.
 */
public interface StateReader {
    <V> StateFuture<V> read(ValueState<V> state);

    <M, V> StateFuture<V> read(MapState<M, V> state, M mapKey);
}
