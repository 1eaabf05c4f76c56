package io.keylane.engine.keyed;

import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.protocol.format.StorageKeys;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The reader that a function's body receives. It is bound to one invocation at a time. */
class RequestReader implements StateReader {
    final StateLoader loader;
    final ByteWriter keyWriter = new ByteWriter();
    private @Nullable Invocation invocation;
    private @Nullable WriteSet writeSet;

    RequestReader(StateLoader loader) {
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
        state.getKeySerializer().write(Objects.requireNonNull(mapKey, "mapKey"), keyWriter);
        SizeLimits.checkKeySize("map key", keyWriter.getSize() - prefixLength);
    }

    private <V> StateFuture<V> requestEntry(State<V> state) {
        Serializer<V> serializer = getInvocation().key.operator.getValueSerializer(state);
        return loader.requestEntry(getInvocation(), writeSet, keyWriter.toByteArray(), serializer);
    }
}
