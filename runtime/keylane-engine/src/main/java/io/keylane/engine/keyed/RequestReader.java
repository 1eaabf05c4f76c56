package io.keylane.engine.keyed;

import io.keylane.api.function.StateReader;
import io.keylane.api.function.TimeDomain;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.AggregatingState;
import io.keylane.api.state.CollectionFuture;
import io.keylane.api.state.MapState;
import io.keylane.api.state.Page;
import io.keylane.api.state.PageRequest;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.protocol.format.StorageKeys;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The reader that a function's body receives. It is bound to one invocation at a time. */
class RequestReader implements StateReader {
    final StateLoader loader;
    final FunctionServices services;
    final ByteWriter keyWriter = new ByteWriter();
    private @Nullable Invocation invocation;
    private @Nullable WriteSet writeSet;

    RequestReader(StateLoader loader, FunctionServices services) {
        this.services = services;
        this.loader = loader;
    }

    final void bind(@Nullable Invocation boundInvocation, @Nullable WriteSet boundWriteSet) {
        invocation = boundInvocation;
        writeSet = boundWriteSet;
    }

    @Override
    public final <V> StateFuture<V> read(ValueState<V> state) {
        writeStateKey(state);
        return requestEntry(state);
    }

    @Override
    public final <M, V> StateFuture<V> read(MapState<M, V> state, M mapKey) {
        writeMapKey(state, mapKey);
        return requestEntry(state);
    }

    @Override
    public final <I, A, R> StateFuture<R> read(AggregatingState<I, A, R> state) {
        PendingAggregate<I, A, R> pending = findAggregate(state);
        writeStateKey(state);
        StateFuture<A> stored = pending == null ? requestEntry(state) : pending.readAccumulator();
        return () -> {
            A accumulator = stored.get();
            return accumulator == null ? null : state.getFold().getResult(accumulator);
        };
    }

    @Override
    public final <M, V> CollectionFuture<Page<Map.Entry<M, V>>> readPageFrom(
            MapState<M, V> state, M fromMapKey, int maxElementCount) {
        byte[] fromKey = getInvocation().key.operator.getMapKeySerializer(state).toBytes(fromMapKey);
        return readPage(new PageRequest<>(state, fromKey, maxElementCount));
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
                writeSet);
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
        return loader.requestEntry(getInvocation(), writeSet, keyWriter.toByteArray(), Serializers.BYTES);
    }

    final Invocation getInvocation() {
        if (invocation == null) {
            throw new IllegalStateException(
                    "A StateReader or KeyContext is valid only during the call that received it");
        }
        return invocation;
    }

    final WriteSet getWriteSet() {
        return Objects.requireNonNull(writeSet, "A KeyContext is valid only during the call that received it");
    }

    /** Replaces the content of {@code keyWriter} by a storage key. */
    final void writeStateKey(State<?> state) {
        OperatorKey key = getInvocation().key;
        keyWriter.truncate(0);
        StorageKeys.writeStatePrefix(keyWriter, key.operator.getStateId(state), key.bytes);
    }

    final <M> void writeMapKey(MapState<M, ?> state, M mapKey) {
        writeStateKey(state);
        int prefixLength = keyWriter.getSize();
        getInvocation()
                .key
                .operator
                .getMapKeySerializer(state)
                .write(Objects.requireNonNull(mapKey, "mapKey"), keyWriter);
        SizeLimits.checkKeySize("map key", keyWriter.getSize() - prefixLength);
    }

    private <V> StateFuture<V> requestEntry(State<V> state) {
        SizeLimits.checkReadCount(++getInvocation().pointReadCount, services.budget.getMaxReadCount());
        Serializer<V> serializer = getInvocation().key.operator.getValueSerializer(state);
        return loader.requestEntry(getInvocation(), writeSet, keyWriter.toByteArray(), serializer);
    }
}
