package io.keylane.engine.keyed;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import java.util.Base64;
import java.util.function.BiConsumer;

/**
 * Implements {@link State#hasDeferredExpiry}. Storage reclaims all states by one watermark, which passes that of a removed operator.
 *
 * <p>Invariant: an entry that lacks its expiry has a timer at that time, which writes it again with the expiry. The timer does not
 * delete it, so that a lowered watermark can restore it.
 *
 * <pre>
 * tag: prefix, Base64 of the serialized map key, ':', name of the state
 * </pre>
 */
final class ExpiryTimers {
    /** The tags of an ordering begin with the next code point. */
    private static final String TAG_PREFIX = Character.toString(Character.MAX_CODE_POINT - 1);

    private ExpiryTimers() {}

    static boolean isExpiryTimer(Timer timer) {
        return timer.tag().startsWith(TAG_PREFIX);
    }

    /** Returns whether an entry with {@code expiry} that {@code writer} puts needs a timer. */
    static boolean needsTimer(Invocation writer, long expiry) {
        return expiry < Timer.END_OF_INPUT_MILLIS
                && expiry > (writer.timerKey == null ? writer.expiryWatermark : ((Timer) writer.input).timeMillis());
    }

    static String formatTag(State<?> state, byte[] mapKey) {
        return TAG_PREFIX + Base64.getEncoder().encodeToString(mapKey) + ":" + state.getName();
    }

    @SuppressWarnings("unchecked") // The engine treats all keys and values as objects.
    static Callback<Object> processTimer(KeyedOperator operator, Timer timer, StateReader reader) {
        String[] parts = timer.tag().substring(TAG_PREFIX.length()).split(":", 2);
        for (State<?> state : operator.operation.states()) {
            if (!state.hasDeferredExpiry() || !state.getName().equals(parts[1])) {
                continue;
            } else if (state instanceof MapState<?, ?>) {
                var map = (MapState<Object, Object>) state;
                Serializer<Object> keySerializer = operator.getBoundState(map).getMapKeySerializer();
                Object mapKey = keySerializer.fromBytes(Base64.getDecoder().decode(parts[0]));
                return expireEntry(
                        map, timer, reader.read(map, mapKey), (context, value) -> context.put(map, mapKey, value));
            }
            var single = (ValueState<Object>) state;
            return expireEntry(single, timer, reader.read(single), (context, value) -> context.put(single, value));
        }
        // An upgrade has removed the state.
        return context -> {};
    }

    private static Callback<Object> expireEntry(
            State<Object> state,
            Timer timer,
            StateFuture<Object> stored,
            BiConsumer<KeyContext<Object>, Object> writer) {
        return context -> {
            Object value = stored.get();
            if (value == null) {
                return;
            }
            // A later write or a longer TTL has raised the expiry.
            long expiry = state.computeExpiry(value);
            if (expiry > timer.timeMillis() && expiry < Timer.END_OF_INPUT_MILLIS) {
                context.setTimer(expiry, timer.tag());
            } else {
                writer.accept(context, value);
            }
        };
    }
}
