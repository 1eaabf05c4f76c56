package io.keylane.api.function;

/** A {@link KeyedFunction} over two inputs, which share the state and timers of each key. */
public interface TwoInputFunction<K, A, B, O> extends KeyedFunction<K, Either<A, B>, O> {
    Callback<O> processFirst(K key, A record, StateReader reader);

    Callback<O> processSecond(K key, B record, StateReader reader);

    @Override
    default Callback<O> processRecord(K key, Either<A, B> record, StateReader reader) {
        return record.map(first -> processFirst(key, first, reader), second -> processSecond(key, second, reader));
    }
}
