package io.keylane.api.state;

import java.util.function.Function;

/** The result of a read of a list or map, which is never null. */
public interface CollectionFuture<V> extends StateFuture<V> {
    @Override
    V get();

    /** Returns a future that applies {@code mapper} to this one's result. */
    default <R> CollectionFuture<R> map(Function<? super V, ? extends R> mapper) {
        return () -> mapper.apply(get());
    }
}
