package io.keylane.api.function;

import io.keylane.api.state.AggregatingState;
import io.keylane.api.state.CollectionFuture;
import io.keylane.api.state.CollectionState;
import io.keylane.api.state.ListState;
import io.keylane.api.state.MapRange;
import io.keylane.api.state.MapState;
import io.keylane.api.state.Page;
import io.keylane.api.state.State;
import io.keylane.api.state.ValueState;
import java.util.function.Supplier;

/**
 * The state, timers and outputs of the current key, valid during one callback. All effects of a record or timer are
 * applied together when its last callback returns. Values are serialized when they are passed.
 */
public interface KeyContext<O> extends StateReader, Output<O> {
    <V> void put(ValueState<V> state, V value);

    <M, V> void put(MapState<M, V> state, M mapKey, V value);

    void remove(ValueState<?> state);

    <M> void remove(MapState<M, ?> state, M mapKey);

    /** Removes the entries of {@code range}. Each counts as a write of this record, and those that are not cached cost a scan. */
    default <M> void removeRange(MapState<M, ?> state, MapRange<M> range) {
        throw new UnsupportedOperationException(getClass().getName() + " does not implement removeRange");
    }

    /** Adds {@code value} to the end of the list, without reading it. */
    <V> void append(ListState<V> state, V value);

    /**
     * Adds {@code value} to the accumulator after this callback has returned. Unless the
     * function's body has read {@code state}, the key waits for a round trip if the accumulator is not cached.
     */
    <I, A, R> void add(AggregatingState<I, A, R> state, I value);

    void remove(AggregatingState<?, ?, ?> state);

    /** Removes all elements. It costs one delete per element, and a scan for those that are not cached. */
    void clear(CollectionState<?, ?> state);

    /**
     * Passes the elements of {@code page} and of the following pages to {@code visitor} until that returns false, and then
     * runs {@code next}. It counts as this callback's {@link #continueWith}.
     */
    default <E> void forEachElement(Page<E> page, ElementVisitor<E, O> visitor, Callback<O> next) {
        for (E element : page.elements()) {
            if (!visitor.visitElement(element, this)) {
                continueWith(next);
                return;
            }
        }
        if (page.next() == null) {
            continueWith(next);
        } else {
            CollectionFuture<Page<E>> nextPage = readPage(page.next());
            continueWith(context -> context.forEachElement(nextPage.get(), visitor, next));
        }
    }

    /**
     * Calls an external service after this callback has returned; {@code request} must not change meanwhile. The record
     * keeps its key until the call has ended, and the result is available in {@link #continueWith}.
     */
    <Q, R> CallFuture<R> callAsync(AsyncCall<Q, R> call, Q request);

    /**
     * Calls an external service after the record has released its key, so that the calls of one key overlap; {@code request} must
     * not change meanwhile. What {@code handler} emits takes the position of this call in the key's output, and belongs to the
     * record's checkpoint. If the handler's exception becomes a dead letter, only the handler's own output is discarded.
     */
    default <Q, R> void emitAsync(AsyncCall<Q, R> call, Q request, CallResultHandler<R, O> handler) {
        throw new UnsupportedOperationException(getClass().getName() + " does not implement emitAsync");
    }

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
     * Sets a timer that fires once {@link #getProcessingTime} is at least {@code timeMillis}, behind the records that the
     * key has by then. A key has at most one such timer per time and tag. When bounded input has ended, these timers fire
     * early, and cannot set further ones.
     */
    void setProcessingTimer(long timeMillis, String tag);

    /** Deletes the processing-time timer if it exists. */
    void deleteProcessingTimer(long timeMillis, String tag);

    /**
     * Returns the worker's wall-clock time in milliseconds since 1970, or the time of the current processing-time timer if
     * that is later. It differs when a record runs again after a recovery.
     */
    long getProcessingTime();

    /**
     * Returns the watermark at this record's position in its key's order, or {@link Long#MIN_VALUE} before the first.
     * For a timer it is the timer's time minus 1, or the watermark of the callback that set it if that is later.
     */
    long getWatermark();

    /**
     * Returns the watermark up to which the entries of {@code state} have expired. It is {@link #getWatermark}, except that the end of
     * bounded input does not raise it, and that it is higher until a longer TTL has taken full effect.
     */
    default long getExpiryWatermark(State<?> state) {
        return getWatermark();
    }

    /**
     * Bounds the event times of the records up to {@code endTimeMillis} that the rolling state whose head is {@code state} lacks, apart from
     * those that {@link #getExpiryWatermark} covers. It is {@link Long#MIN_VALUE} if there are none, and {@link Long#MAX_VALUE} only until the
     * state's backfill has finished.
     */
    default long getMaxMissedEventTime(State<?> state, long endTimeMillis) {
        return Long.MIN_VALUE;
    }

    /**
     * Returns the highest {@link KeyedFunction#getCleanupWatermark} of this operator before the last restart, in any version
     * of the job. The windows that end at or before it may be gone, even if this version would keep them. For an event-time timer it is
     * at most the timer's time, because no later timer of its key has fired.
     */
    default long getRestoredCleanupWatermark() {
        return Long.MIN_VALUE;
    }

    /** Returns whether the current timer fires only because bounded input has ended. False for a record. */
    default boolean isEndOfInput() {
        return false;
    }

    /**
     * Returns whether this run's effects are discarded, because it only prefetches state or warms up a worker. A function
     * should then skip its logging and metrics. A run that is not speculative is still repeated after a recovery.
     */
    default boolean isSpeculative() {
        return false;
    }

    /** For a function that processes a stored record in a timer: makes {@code record} the input of the timer's dead letter. */
    default void setDeadLetterInput(Object record) {}

    /** For a function that stores a record: returns its source location for {@link #resumeRecord}, or an empty text if it has none. */
    default String getRecordLocation() {
        return "";
    }

    /**
     * For a function that processes a stored record in a timer: attributes the timer's failures, dead letters and counts to {@code
     * location}. Returns false if a command has skipped that record.
     */
    default boolean resumeRecord(String location) {
        return true;
    }

    /** For a function that processes a stored record in a timer: runs {@code writes} now, and again if a dead letter discards them. */
    default void runDespiteDeadLetter(Runnable writes) {
        writes.run();
    }

    /** Counts the current record in the job's status and metrics. */
    default void countRecord(RecordOutcome outcome) {}

    /**
     * For a function that implements windows: runs {@code step}, which only emits. If its exception becomes a dead letter,
     * that has the result of {@code deadLetterInput}, only the step's output is discarded, and this method returns.
     */
    default void runOutputStep(Runnable step, Supplier<Object> deadLetterInput) {
        step.run();
    }

    /**
     * Continues with {@code callback} once the reads that this callback requests have completed. The record keeps its
     * key meanwhile. A callback may call this method once.
     *
     * <p>While a key waits for such reads, the function may also run for its blocked records ahead of their turn, on
     * incomplete state and with all effects discarded, to find the entries that they will read.
     */
    void continueWith(Callback<O> callback);
}
