package io.keylane.engine.keyed;

import io.keylane.api.broadcast.BroadcastState;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.TimeDomain;
import io.keylane.api.function.Timer;
import io.keylane.api.function.UnattributedException;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.AggregatingState;
import io.keylane.api.state.CollectionFuture;
import io.keylane.api.state.MapRange;
import io.keylane.api.state.MapState;
import io.keylane.api.state.Page;
import io.keylane.api.state.PageRequest;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.engine.cache.StateCache;
import io.keylane.engine.keyed.KeyedOperator.BoundState;
import io.keylane.protocol.MissedInput;
import io.keylane.protocol.TtlHistory;
import io.keylane.protocol.format.StorageKeys;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The reader that a function's body receives. It is bound to one invocation at a time. */
class RequestReader implements StateReader {
    /** Stands for the entries of processing-time timers, which belong to no state. */
    private static final BoundState<byte[]> TIMER_STATE = new BoundState<>(
            ValueState.declare("timers", Serializers.BYTES),
            -1,
            Serializers.BYTES,
            null,
            TtlHistory.UNCHANGED,
            MissedInput.NONE,
            null);

    final StateLoader loader;
    final FunctionServices services;
    final ByteWriter keyWriter = new ByteWriter();
    private final PointReadLimit readLimit;
    private final ActiveCall activeCall;

    /** See {@link AsyncEmission}. */
    boolean isHandlerRunning;

    RequestReader(StateLoader loader, FunctionServices services, PointReadLimit readLimit, ActiveCall activeCall) {
        this.readLimit = readLimit;
        this.activeCall = activeCall;
        this.services = services;
        this.loader = loader;
    }

    @Override
    public final <V> StateFuture<V> read(ValueState<V> state) {
        OperatorKey key = getInvocation().key;
        BoundState<V> bound = key.findValueState(state);
        if (bound == null) {
            bound = writeStateKey(state);
            key.valueState = bound;
            key.valueKey = keyWriter.toByteArray();
            key.valueKeyHash = StateCache.hashKey(keyWriter.getArray(), 0, keyWriter.getSize());
        } else {
            key.isHot = true;
        }
        return requestEntry(bound, key.valueKey, key.valueKeyHash);
    }

    @Override
    public final <M, V> StateFuture<V> read(MapState<M, V> state, M mapKey) {
        return requestEntry(writeMapKey(state, mapKey));
    }

    @Override
    public final <I, A, R> StateFuture<R> read(AggregatingState<I, A, R> state) {
        PendingAggregate<I, A, R> pending = findAggregate(state);
        StateFuture<A> stored = pending == null ? requestEntry(writeStateKey(state)) : pending.readAccumulator();
        return () -> {
            A accumulator = stored.get();
            return accumulator == null ? null : state.getFold().getResult(accumulator);
        };
    }

    @Override
    public final <K extends Comparable<? super K>, V> StateFuture<V> read(
            BroadcastState<K, V> state, K key, long timeMillis) {
        return new BroadcastRead<>(
                getInvocation(), loader, services.broadcasts, state, Objects.requireNonNull(key, "key"), timeMillis);
    }

    @Override
    public final <K extends Comparable<? super K>, V> CollectionFuture<Map<K, V>> readAll(
            BroadcastState<K, V> state, long timeMillis) {
        var read = new BroadcastRead<Map<K, V>>(getInvocation(), loader, services.broadcasts, state, null, timeMillis);
        return () -> Objects.requireNonNull(read.get());
    }

    @Override
    public final <M, V> CollectionFuture<Page<Map.Entry<M, V>>> readPage(
            MapState<M, V> state, MapRange<M> range, int maxElementCount) {
        return readPage(createRequest(state, range, maxElementCount));
    }

    final <M, V> PageRequest<Map.Entry<M, V>> createRequest(
            MapState<M, V> state, MapRange<M> range, int maxElementCount) {
        return range.createRequest(
                state, getInvocation().key.operator.getBoundState(state).getMapKeySerializer(), maxElementCount);
    }

    @Override
    public final <E> CollectionFuture<Page<E>> readPage(PageRequest<E> request) {
        writeStateKey(request.state());
        PageRead<?, E> read = new PageRead<>(
                getInvocation(),
                loader,
                services.collections,
                getDeferredWork().getReservation(),
                request.state(),
                request,
                keyWriter.toByteArray(),
                activeCall.findWriteSet());
        getDeferredWork().addPageRead(read);
        return read;
    }

    final DeferredWork getDeferredWork() {
        Invocation current = getInvocation();
        if (current.deferredWork == null) {
            current.deferredWork = new DeferredWork(current, loader, services);
        }
        return current.deferredWork;
    }

    final <I, A, R> @Nullable PendingAggregate<I, A, R> findAggregate(AggregatingState<I, A, R> state) {
        DeferredWork work = getInvocation().deferredWork;
        return work == null ? null : work.findAggregate(state);
    }

    /** Replaces the content of {@code keyWriter} by the storage key of a timer. */
    final void writeTimerKey(long timeMillis, String tag, TimeDomain domain) {
        OperatorKey key = getInvocation().key;
        long limitedMillis = Math.min(timeMillis, Timer.END_OF_INPUT_MILLIS);
        keyWriter.truncate(0);
        if (domain == TimeDomain.EVENT_TIME) {
            StorageKeys.writeTimerPrefix(keyWriter, limitedMillis, key.operator.id, key.bytes);
        } else {
            StorageKeys.writeProcessingTimerPrefix(keyWriter, limitedMillis, key.operator.id, key.bytes);
        }
        int prefixLength = keyWriter.getSize();
        keyWriter.writeUtf8(tag);
        SizeLimits.checkKeySize("timer tag", keyWriter.getSize() - prefixLength);
    }

    /** Requests the entry of a processing-time timer, which is absent if the timer has fired or was deleted. */
    final StateFuture<byte[]> readProcessingTimer(Timer timer) {
        writeTimerKey(timer.timeMillis(), timer.tag(), TimeDomain.PROCESSING_TIME);
        return loader.requestEntry(getInvocation(), activeCall.findWriteSet(), keyWriter.toByteArray(), TIMER_STATE);
    }

    final Invocation getInvocation() {
        checkOutsideHandler();
        Invocation invocation = activeCall.findInvocation();
        if (invocation == null) {
            throw new IllegalStateException(
                    "A StateReader or KeyContext is valid only during the call that received it");
        }
        return invocation;
    }

    final WriteSet getWriteSet() {
        checkOutsideHandler();
        return Objects.requireNonNull(
                activeCall.findWriteSet(), "A KeyContext is valid only during the call that received it");
    }

    /** Replaces the content of {@code keyWriter} by a storage key. */
    final <V> BoundState<V> writeStateKey(State<V> state) {
        OperatorKey key = getInvocation().key;
        keyWriter.truncate(0);
        BoundState<V> bound = key.operator.getBoundState(state);
        StorageKeys.writeStatePrefix(keyWriter, bound.id(), key.bytes);
        return bound;
    }

    final <M, V> BoundState<V> writeMapKey(MapState<M, V> state, M mapKey) {
        BoundState<V> bound = writeStateKey(state);
        int prefixLength = keyWriter.getSize();
        bound.getMapKeySerializer().write(Objects.requireNonNull(mapKey, "mapKey"), keyWriter);
        SizeLimits.checkKeySize("map key", keyWriter.getSize() - prefixLength);
        return bound;
    }

    private <V> StateFuture<V> requestEntry(BoundState<V> state) {
        byte[] storageKey = keyWriter.toByteArray();
        return requestEntry(state, storageKey, StateCache.hashKey(storageKey, 0, storageKey.length));
    }

    private <V> StateFuture<V> requestEntry(BoundState<V> state, byte[] storageKey, int hash) {
        Invocation invocation = getInvocation();
        SizeLimits.checkReadCount(++invocation.pointReadCount, services.budget.getMaxReadCount());
        if (invocation.isCallbackRunning && !invocation.isShadow) {
            readLimit.countRead(invocation);
        }
        return loader.requestEntry(invocation, activeCall.findWriteSet(), storageKey, hash, state);
    }

    private void checkOutsideHandler() {
        if (isHandlerRunning) {
            throw new UnattributedException(
                    new IllegalStateException(
                            "The handler of emitAsync must use its own Output, and no KeyContext: its record has released the key"));
        }
    }
}
