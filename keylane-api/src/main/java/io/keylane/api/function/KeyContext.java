package io.keylane.api.function;

import io.keylane.api.state.MapState;
import io.keylane.api.state.ValueState;

/**
 * The state, timers and outputs of the current key, valid during one callback. All effects of a record or timer are
 * applied together when its last callback returns. Values are serialized when they are passed.
 */
public interface KeyContext<O> extends StateReader, Output<O> {
    <V> void put(ValueState<V> state, V value);

    <M, V> void put(MapState<M, V> state, M mapKey, V value);

    void remove(ValueState<?> state);

    <M> void remove(MapState<M, ?> state, M mapKey);

    /**
     * Sets a timer that fires once the watermark is at least {@code timeMillis}. A key has at most one timer per time
     * and tag. A timer at or below the current watermark fires before the key's next record.
     */
    void setTimer(long timeMillis, String tag);

    default void setTimer(long timeMillis) {
        setTimer(timeMillis, "");
    }

    /** Deletes the timer if it exists. */
    void deleteTimer(long timeMillis, String tag);

    default void deleteTimer(long timeMillis) {
        deleteTimer(timeMillis, "");
    }

    /**
     * Returns the watermark at this record's position in its key's order, or {@link Long#MIN_VALUE} before the first.
     * For a timer it is the timer's time minus 1, or the watermark of the callback that set it if that is later.
     */
    long getWatermark();

    /**
     * Continues with {@code callback} once the reads that this callback requests have completed. The record keeps its
     * key meanwhile. A callback may call this method once.
     *
     * <p>While a key waits for such reads, the function may also run for its blocked records ahead of their turn, on
     * incomplete state and with all effects discarded, to find the entries that they will read.
     */
    void continueWith(Callback<O> callback);
}
