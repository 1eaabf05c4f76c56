package io.keylane.api.function;

import io.keylane.api.broadcast.BroadcastReadException;
import io.keylane.api.broadcast.BroadcastState;
import io.keylane.api.state.AggregatingState;
import io.keylane.api.state.CollectionFuture;
import io.keylane.api.state.CollectionState;
import io.keylane.api.state.MapRange;
import io.keylane.api.state.MapState;
import io.keylane.api.state.Page;
import io.keylane.api.state.PageRequest;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import java.util.List;
import java.util.Map;

/**
 * Requests state of the current key. A result includes the writes of all earlier records and timers of the key, and
 * the writes that the current one made before the request.
 */
public interface StateReader {
    <V> StateFuture<V> read(ValueState<V> state);

    <M, V> StateFuture<V> read(MapState<M, V> state, M mapKey);

    /** Requests the result of the accumulator; null if nothing was added. */
    <I, A, R> StateFuture<R> read(AggregatingState<I, A, R> state);

    /**
     * Requests the value that {@code key} has at {@code timeMillis}. The next callback waits until the worker has all updates that apply
     * then. The result throws a {@link BroadcastReadException} for a time over 2 s ahead of the clock, or before the compacted history.
     */
    default <K extends Comparable<? super K>, V> StateFuture<V> read(
            BroadcastState<K, V> state, K key, long timeMillis) {
        throw new UnsupportedOperationException(getClass().getName() + " does not implement broadcast state");
    }

    /** Like {@link #read(BroadcastState, Comparable, long)} for all entries, in key order. Each update rebuilds the shared map. */
    default <K extends Comparable<? super K>, V> CollectionFuture<Map<K, V>> readAll(
            BroadcastState<K, V> state, long timeMillis) {
        throw new UnsupportedOperationException(getClass().getName() + " does not implement broadcast state");
    }

    /** Requests a page. {@link Page#next} of the previous page is the usual argument. */
    <E> CollectionFuture<Page<E>> readPage(PageRequest<E> request);

    /** Requests the first elements of a list, or the entries of a map with the lowest serialized keys. */
    default <E> CollectionFuture<Page<E>> readPage(CollectionState<?, E> state, int maxElementCount) {
        return readPage(new PageRequest<>(state, new byte[0], maxElementCount));
    }

    /** Requests the first entries whose serialized keys are at least that of {@code fromMapKey}. */
    default <M, V> CollectionFuture<Page<Map.Entry<M, V>>> readPageFrom(
            MapState<M, V> state, M fromMapKey, int maxElementCount) {
        return readPage(state, MapRange.atLeast(fromMapKey), maxElementCount);
    }

    /** Requests the first entries of {@code range}, in its order. */
    default <M, V> CollectionFuture<Page<Map.Entry<M, V>>> readPage(
            MapState<M, V> state, MapRange<M> range, int maxElementCount) {
        return readPage(range.createRequest(state, state.getKeySerializer(), maxElementCount));
    }

    /** Requests all entries of {@code range}, in its order. They must fit into the heap. */
    default <M, V> CollectionFuture<List<Map.Entry<M, V>>> readRange(MapState<M, V> state, MapRange<M> range) {
        return readPage(state, range, Integer.MAX_VALUE).map(Page::elements);
    }

    /** Requests all elements, which must fit into the heap. */
    default <E> CollectionFuture<List<E>> readAll(CollectionState<?, E> state) {
        return readPage(state, Integer.MAX_VALUE).map(Page::elements);
    }

    default CollectionFuture<Boolean> isEmpty(CollectionState<?, ?> state) {
        return readPage(state, 1).map(page -> page.elements().isEmpty());
    }
}
