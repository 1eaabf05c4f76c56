package io.keylane.api.rolling;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.state.State;
import java.util.List;
import java.util.function.BiFunction;

/** Adds each record to a rolling state, and emits one result for it. Jobs call {@code KeyedStream.aggregateRolling}. */
public record RollingFunction<K, T, O>(RollingState<T> state, BiFunction<? super T, RollingValues, ? extends O> mapper)
        implements KeyedFunction<K, T, O> {
    @Override
    public List<State<?>> getStates() {
        return state.getStates();
    }

    @Override
    public Callback<O> processRecord(K key, T record, StateReader reader) {
        RollingAccess<T> access = state.read(reader);
        return context -> access.addRecord(record, context, (values, next) -> next.emit(mapper.apply(record, values)));
    }
}
