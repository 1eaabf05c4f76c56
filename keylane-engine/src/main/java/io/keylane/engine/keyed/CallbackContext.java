package io.keylane.engine.keyed;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.ValueState;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.StorageKeys;
import java.util.Objects;

/** The context that a callback receives. It collects the callback's effects in a {@link WriteSet}. */
final class CallbackContext extends RequestReader implements KeyContext<Object> {
    private final ByteWriter valueWriter = new ByteWriter();

    CallbackContext(StateLoader loader) {
        super(loader);
    }

    @Override
    public <V> void put(ValueState<V> state, V value) {
        writeStateKey(state);
        putValue(state, value);
    }

    @Override
    public <M, V> void put(MapState<M, V> state, M mapKey, V value) {
        writeMapKey(state, mapKey);
        putValue(state, value);
    }

    @Override
    public void remove(ValueState<?> state) {
        writeStateKey(state);
        Entries.writeAbsentCell(beginEntry());
    }

    @Override
    public <M> void remove(MapState<M, ?> state, M mapKey) {
        writeMapKey(state, mapKey);
        Entries.writeAbsentCell(beginEntry());
    }

    @Override
    public void setTimer(long timeMillis, String tag) {
        changeTimer(timeMillis, tag, true);
    }

    @Override
    public void deleteTimer(long timeMillis, String tag) {
        changeTimer(timeMillis, tag, false);
    }

    @Override
    public long getWatermark() {
        return getInvocation().watermark;
    }

    @Override
    public void continueWith(Callback<Object> callback) {
        Invocation invocation = getInvocation();
        if (invocation.callback != null) {
            throw new IllegalStateException("A callback may call continueWith only once");
        }
        invocation.callback = Objects.requireNonNull(callback, "callback");
    }

    @Override
    public void emit(Object record) {
        if (!getInvocation().isShadow) {
            getInvocation().key.operator.output.emit(record);
        }
    }

    @Override
    public <S> void emit(SideOutput<S> tag, S record) {
        if (!getInvocation().isShadow) {
            getInvocation().key.operator.output.emit(tag, record);
        }
    }

    private <V> void putValue(State<V> state, V value) {
        valueWriter.truncate(0);
        Serializer<V> serializer = getInvocation().key.operator.getValueSerializer(state);
        serializer.write(Objects.requireNonNull(value, "value"), valueWriter);
        SizeLimits.checkValueSize("state value", valueWriter.getSize());
        long expiry = state.computeExpiry(value);
        Entries.writeCell(beginEntry(), valueWriter.getArray(), 0, valueWriter.getSize(), expiry);
    }

    private ByteWriter beginEntry() {
        ByteWriter entries = getWriteSet().entries;
        Entries.writeKey(entries, keyWriter.getArray(), 0, keyWriter.getSize());
        return entries;
    }

    private void changeTimer(long timeMillis, String tag, boolean isSet) {
        OperatorKey key = getInvocation().key;
        keyWriter.truncate(0);
        StorageKeys.writeTimerPrefix(
                keyWriter, Math.min(timeMillis, Timer.END_OF_INPUT_MILLIS), key.operator.id, key.bytes);
        int prefixLength = keyWriter.getSize();
        keyWriter.writeUtf8(tag);
        SizeLimits.checkKeySize("timer tag", keyWriter.getSize() - prefixLength);
        getWriteSet().timerChanges.add(new WriteSet.TimerChange(keyWriter.toByteArray(), isSet));
    }
}
