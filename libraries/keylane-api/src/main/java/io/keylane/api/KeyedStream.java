package io.keylane.api;

import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.Either;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.TwoInputFunction;
import io.keylane.api.graph.DeadLetterPolicy;
import io.keylane.api.graph.Operation;
import io.keylane.api.rolling.BackfilledFunction;
import io.keylane.api.rolling.RollingFunction;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.rolling.RollingValues;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.state.State;
import io.keylane.api.temporal.IntervalJoinFunction;
import io.keylane.api.temporal.JoinInterval;
import io.keylane.api.temporal.OrderingFunction;
import io.keylane.api.temporal.PatternFunction;
import io.keylane.api.temporal.SequencePattern;
import io.keylane.api.window.WindowedStream;
import io.keylane.api.window.Windows;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A stream that is partitioned by key. */
public final class KeyedStream<K, T> {
    private final DataStream<T> input;
    private final Function<? super T, ? extends K> keySelector;
    private final Serializer<K> keySerializer;
    private final Serializer<T> recordSerializer;
    private final @Nullable DeadLetterPolicy deadLetters;

    /** Null unless operators receive each key's records in the order of this time. */
    private final @Nullable ToLongFunction<? super T> orderingTime;

    KeyedStream(
            DataStream<T> input,
            Function<? super T, ? extends K> keySelector,
            Serializer<K> keySerializer,
            Serializer<T> recordSerializer,
            @Nullable DeadLetterPolicy deadLetters,
            @Nullable ToLongFunction<? super T> orderingTime) {
        this.input = input;
        this.keySelector = keySelector;
        this.keySerializer = keySerializer;
        this.recordSerializer = recordSerializer;
        this.deadLetters = deadLetters;
        this.orderingTime = orderingTime;
    }

    /**
     * Makes an {@link InvalidRecordException} from the keyed function discard the writes, timer changes and outputs of its record
     * or timer, and emit a dead letter to {@code tag}. Any other exception restarts the job from the last checkpoint. The
     * operator also emits the failures of the steps that lead to it, as {@link DataStream#withDeadLetters(SideOutput)} does.
     */
    public KeyedStream<K, T> withDeadLetters(SideOutput<DeadLetter> tag) {
        return withDeadLetters(tag, exception -> false);
    }

    /**
     * Like {@link #withDeadLetters(SideOutput)}, and also for each exception that {@code isInvalidRecord} accepts. It must
     * not accept the exception of an outage, which would discard a valid record.
     */
    public KeyedStream<K, T> withDeadLetters(SideOutput<DeadLetter> tag, Predicate<? super Exception> isInvalidRecord) {
        return new KeyedStream<>(
                input,
                keySelector,
                keySerializer,
                recordSerializer,
                new DeadLetterPolicy(tag, isInvalidRecord),
                orderingTime);
    }

    /**
     * Returns the records of both streams, for a {@link TwoInputFunction}. Dead letters go to this stream's tag, or else to
     * that of {@code other}.
     */
    public <B> KeyedStream<K, Either<T, B>> connect(KeyedStream<K, B> other) {
        if (!keySerializer.getFormat().equals(other.keySerializer.getFormat())) {
            throw new IllegalArgumentException("Connected streams need one key format, but have '%s' and '%s'"
                    .formatted(keySerializer.getFormat(), other.keySerializer.getFormat()));
        } else if (orderingTime != null || other.orderingTime != null) {
            throw new IllegalArgumentException(
                    "orderByEventTime must follow connect, so that it orders both inputs together");
        }
        return new KeyedStream<>(
                input.<Either<T, B>>map(Either.First::new).union(other.input.<Either<T, B>>map(Either.Second::new)),
                record -> record.<K>map(keySelector, other.keySelector),
                keySerializer,
                new EitherSerializer<>(recordSerializer, other.recordSerializer),
                deadLetters != null ? deadLetters : other.deadLetters,
                null);
    }

    /**
     * Makes the following operator store each record until the watermark has reached it, and process a key's records by time, and then
     * by arrival. A record that is behind the watermark is processed at once, and counted as late.
     */
    public KeyedStream<K, T> orderByEventTime(ToLongFunction<? super T> eventTimeMillis) {
        if (Backfill.isBackfilled(input)) {
            throw new IllegalArgumentException(
                    "orderByEventTime cannot order the records of a Backfill, which have no watermark");
        }
        return new KeyedStream<>(input, keySelector, keySerializer, recordSerializer, deadLetters, eventTimeMillis);
    }

    /** Emits what {@code joiner} returns for each pair of a key's records that {@code interval} accepts, when both have arrived. */
    public <B, O> DataStream<O> joinWithin(
            String name,
            KeyedStream<K, B> other,
            JoinInterval<T, B> interval,
            BiFunction<? super T, ? super B, ? extends O> joiner) {
        return connect(other)
                .process(name, new IntervalJoinFunction<>(interval, recordSerializer, other.recordSerializer, joiner));
    }

    /** Emits the records of each match of {@code pattern} in a key's records, which it orders by {@code eventTimeMillis}. */
    public DataStream<List<T>> matchPattern(
            String name, SequencePattern<T> pattern, ToLongFunction<? super T> eventTimeMillis) {
        return new KeyedStream<>(
                        input.filter(pattern::dependsOnRecord),
                        keySelector,
                        keySerializer,
                        recordSerializer,
                        deadLetters,
                        null)
                .process(
                        name,
                        new OrderingFunction<>(
                                new PatternFunction<>(pattern, eventTimeMillis, recordSerializer),
                                eventTimeMillis,
                                recordSerializer,
                                true));
    }

    /** Groups each key's records into windows. {@code eventTimeMillis} must follow the time of the job's watermark. */
    public WindowedStream<K, T> window(Windows windows, ToLongFunction<? super T> eventTimeMillis) {
        return new WindowedStream<>(this, windows, eventTimeMillis);
    }

    /** Adds each record to {@code state}, and emits what {@code mapper} returns for it and the windows that end at its time. */
    public <O> DataStream<O> aggregateRolling(
            String name, RollingState<T> state, BiFunction<? super T, RollingValues, ? extends O> mapper) {
        return process(name, new RollingFunction<K, T, O>(state, mapper));
    }

    /** Also stores {@code missedRecords}, which derive from a {@link Backfill}, and emits nothing until that has finished. */
    public <O> DataStream<O> aggregateRolling(
            String name,
            RollingState<T> state,
            KeyedStream<K, T> missedRecords,
            BiFunction<? super T, RollingValues, ? extends O> mapper) {
        return connect(missedRecords).process(name, new BackfilledFunction<K, T, O>(state, mapper));
    }

    public Serializer<T> getRecordSerializer() {
        return recordSerializer;
    }

    /** Adds a keyed operator. {@code name} identifies its state and timers in storage. */
    public <O> DataStream<O> process(String name, KeyedFunction<K, T, O> function) {
        return addOperator(
                name,
                orderingTime == null
                        ? function
                        : new OrderingFunction<>(function, orderingTime, recordSerializer, false));
    }

    private <O> DataStream<O> addOperator(String name, KeyedFunction<K, T, O> function) {
        input.getGraph().reserveName(name);
        List<State<?>> states = List.copyOf(function.getStates());
        Set<String> stateNames = new HashSet<>();
        for (State<?> state : states) {
            if (!stateNames.add(state.getName())) {
                throw new IllegalArgumentException(
                        "Operator '%s' declares the state '%s' twice".formatted(name, state.getName()));
            }
        }
        return input.addOperation(new Operation.Process<>(
                name,
                keySelector,
                keySerializer,
                recordSerializer,
                input.getGraph().getInterceptor().interceptFunction(name, function),
                states,
                deadLetters));
    }
}
