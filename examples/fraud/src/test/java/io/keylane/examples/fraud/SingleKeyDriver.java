package io.keylane.examples.fraud;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.CallFuture;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.Timer;
import io.keylane.api.state.AggregatingState;
import io.keylane.api.state.CollectionFuture;
import io.keylane.api.state.CollectionState;
import io.keylane.api.state.ListState;
import io.keylane.api.state.MapState;
import io.keylane.api.state.Page;
import io.keylane.api.state.PageRequest;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Runs a keyed function for one key, with serialized state in memory. Main and side outputs share one list. */
final class SingleKeyDriver<I, O> implements KeyContext<O> {
    static final String KEY = "key";

    private final KeyedFunction<String, I, O> function;
    private final Map<List<Object>, byte[]> entries = new HashMap<>();
    final NavigableSet<Timer> timers =
            new TreeSet<>(Comparator.comparingLong(Timer::timeMillis).thenComparing(Timer::tag));
    private final List<Object> outputs = new ArrayList<>();
    private long watermark = Long.MIN_VALUE;

    SingleKeyDriver(KeyedFunction<String, I, O> function) {
        this.function = function;
    }

    List<Object> processRecord(I record) {
        function.processRecord(KEY, record, this).run(this);
        return advanceWatermark(watermark);
    }

    List<Object> advanceWatermark(long newWatermark) {
        watermark = newWatermark;
        while (!timers.isEmpty() && timers.first().timeMillis() <= watermark) {
            function.processTimer(KEY, timers.pollFirst(), this).run(this);
        }
        List<Object> newOutputs = List.copyOf(outputs);
        outputs.clear();
        return newOutputs;
    }

    private <V> StateFuture<V> readEntry(State<V> state, Object mapKey) {
        byte[] bytes = entries.get(List.of(state, mapKey));
        V value = bytes == null ? null : state.getValueSerializer().fromBytes(bytes);
        long expiry = value == null ? State.NO_EXPIRY : state.computeExpiry(value);
        return () -> expiry != State.NO_EXPIRY && expiry <= watermark ? null : value;
    }

    @Override
    public <V> StateFuture<V> read(ValueState<V> state) {
        return readEntry(state, KEY);
    }

    @Override
    public <M, V> StateFuture<V> read(MapState<M, V> state, M mapKey) {
        return readEntry(state, mapKey);
    }

    @Override
    public <V> void put(ValueState<V> state, V value) {
        entries.put(List.of(state, KEY), state.getValueSerializer().toBytes(value));
    }

    @Override
    public <M, V> void put(MapState<M, V> state, M mapKey, V value) {
        entries.put(List.of(state, mapKey), state.getValueSerializer().toBytes(value));
    }

    @Override
    public void remove(ValueState<?> state) {
        entries.remove(List.of(state, KEY));
    }

    @Override
    public <M> void remove(MapState<M, ?> state, M mapKey) {
        entries.remove(List.of(state, mapKey));
    }

    @Override
    public void setTimer(long timeMillis, String tag) {
        timers.add(new Timer(timeMillis, tag));
    }

    @Override
    public void deleteTimer(long timeMillis, String tag) {
        timers.remove(new Timer(timeMillis, tag));
    }

    @Override
    public long getWatermark() {
        return watermark;
    }

    @Override
    public void continueWith(Callback<O> callback) {
        throw new AssertionError("The fraud job must not make dependent reads");
    }

    @Override
    public void emit(O record) {
        outputs.add(record);
    }

    @Override
    public <S> void emit(SideOutput<S> tag, S record) {
        outputs.add(record);
    }

    @Override
    public <T, A, R> StateFuture<R> read(AggregatingState<T, A, R> state) {
        throw createUnusedError();
    }

    @Override
    public <E> CollectionFuture<Page<E>> readPage(PageRequest<E> request) {
        throw createUnusedError();
    }

    @Override
    public <V> void append(ListState<V> state, V value) {
        throw createUnusedError();
    }

    @Override
    public <T, A, R> void add(AggregatingState<T, A, R> state, T value) {
        throw createUnusedError();
    }

    @Override
    public void remove(AggregatingState<?, ?, ?> state) {
        throw createUnusedError();
    }

    @Override
    public void clear(CollectionState<?, ?> state) {
        throw createUnusedError();
    }

    @Override
    public <Q, R> CallFuture<R> callAsync(AsyncCall<Q, R> call, Q request) {
        throw createUnusedError();
    }

    @Override
    public void setProcessingTimer(long timeMillis, String tag) {
        throw createUnusedError();
    }

    @Override
    public void deleteProcessingTimer(long timeMillis, String tag) {
        throw createUnusedError();
    }

    @Override
    public long getProcessingTime() {
        throw createUnusedError();
    }

    private static AssertionError createUnusedError() {
        return new AssertionError("The fraud job must use only values, map entries and event-time timers");
    }
}
