package io.keylane.api.rolling;

import io.keylane.api.function.Callback;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.TwoInputFunction;
import io.keylane.api.state.State;
import java.util.List;
import java.util.function.BiFunction;

/** Like {@link RollingFunction}, but also stores the records of a backfill, and emits nothing until that has finished. */
public record BackfilledFunction<K, T, O>(
        RollingState<T> state, BiFunction<? super T, RollingValues, ? extends O> mapper)
        implements TwoInputFunction<K, T, T, O> {
    @Override
    public List<State<?>> getStates() {
        return state.getStates();
    }

    @Override
    public Callback<O> processFirst(K key, T record, StateReader reader) {
        RollingAccess<T> access = state.read(reader);
        return context -> {
            if (access.isBackfilling(context)) {
                access.storeRecord(record, context, next -> {});
            } else {
                access.addRecord(record, context, (values, next) -> next.emit(mapper.apply(record, values)));
            }
        };
    }

    @Override
    public Callback<O> processSecond(K key, T record, StateReader reader) {
        RollingAccess<T> access = state.read(reader);
        return context -> access.storeMissedRecord(record, context);
    }
}
