package io.keylane.api.function;

import io.keylane.api.state.State;
import java.util.List;

/**
 * Processes the records and timers of each key in order, with per-key state.
 *
 * <p>Each method runs as soon as its record or timer arrives, possibly before earlier records of the key have
 * finished. It must depend on its arguments only: it requests the state that it needs and returns a callback. The
 * callback runs when that state is available and all earlier records and timers of the key have finished.
 */
public interface KeyedFunction<K, I, O> extends FunctionLifecycle {
    /** Returns every state that this function uses. */
    List<State<?>> getStates();

    Callback<O> processRecord(K key, I record, StateReader reader);

    default Callback<O> processTimer(K key, Timer timer, StateReader reader) {
        throw new UnsupportedOperationException(getClass().getName() + " sets timers but has no processTimer method");
    }

    /**
     * For a function that implements windows or patterns: returns the latest time whose records it no longer accepts at {@code watermark}. The
     * job stores the highest result for {@link KeyContext#getRestoredCleanupWatermark}.
     */
    default long getCleanupWatermark(long watermark) {
        return Long.MIN_VALUE;
    }

    /** Returns whether a record that is too late has no effect. Such an operator gets no further input once its input has ended. */
    default boolean dropsLateRecords() {
        return getCleanupWatermark(Timer.END_OF_INPUT_MILLIS) != Long.MIN_VALUE;
    }

    /**
     * Returns by how much the event time of an output may precede its timer, or the watermark that its record sees. The watermark of the following
     * operators trails by this delay, so that the output is not late.
     */
    default long getOutputDelayMillis() {
        return 0;
    }
}
