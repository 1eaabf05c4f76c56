package io.keylane.api.window;

import io.keylane.api.DataStream;
import io.keylane.api.KeyedStream;
import io.keylane.api.function.Output;
import io.keylane.api.function.SideOutput;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.AggregateFunction;
import io.keylane.api.state.Fold;
import io.keylane.api.state.MergeableFunction;
import java.time.Duration;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;

/**
 * A keyed stream whose records are grouped into event-time windows. A window fires when the watermark reaches its
 * latest time. Until the allowed lateness has passed too, each further record makes it fire again.
 */
public final class WindowedStream<K, T> {
    /** Up to this many windows per record, adding it to each costs no more than merging panes. */
    private static final int MIN_PANE_COUNT = 8;

    /** Bounds the work per record of a function that cannot merge. */
    private static final int MAX_WINDOWS_PER_RECORD = 10_000;

    private final KeyedStream<K, T> input;
    private final Windows windows;
    private final WindowOptions<T> options;

    /** Jobs call {@link KeyedStream#window} instead. */
    public WindowedStream(KeyedStream<K, T> input, Windows windows, ToLongFunction<? super T> eventTimeMillis) {
        this(input, windows, new WindowOptions<>(eventTimeMillis, 0, null));
    }

    private WindowedStream(KeyedStream<K, T> input, Windows windows, WindowOptions<T> options) {
        this.input = input;
        this.windows = windows;
        this.options = options;
    }

    /** Keeps each window for {@code lateness} after it has fired. The default is zero. */
    public WindowedStream<K, T> withAllowedLateness(Duration lateness) {
        if (lateness.isNegative()) {
            throw new IllegalArgumentException("lateness=%s must not be negative".formatted(lateness));
        }
        return new WindowedStream<>(
                input,
                windows,
                new WindowOptions<>(options.eventTimeMillis(), lateness.toMillis(), options.lateRecords()));
    }

    /** Emits to {@code tag} each record that is too late for all of its windows. Otherwise it is dropped. */
    public WindowedStream<K, T> withLateRecords(SideOutput<T> tag) {
        return new WindowedStream<>(
                input, windows, new WindowOptions<>(options.eventTimeMillis(), options.latenessMillis(), tag));
    }

    /** Stores one record per window. {@code reducer} receives that record, then the new one. */
    public DataStream<WindowResult<K, T>> reduce(String name, BinaryOperator<T> reducer) {
        Serializer<T> serializer = input.getRecordSerializer();
        return addOperator(
                name,
                new FoldedContents<>(Fold.fromReducer(reducer, serializer), serializer),
                WindowedStream::emitResult);
    }

    /** Stores the number of records per window. */
    public DataStream<WindowResult<K, Long>> countRecords(String name) {
        return aggregate(name, new RecordCounter<>(), Serializers.LONG);
    }

    /** Stores one accumulator per window, or for a {@link MergeableFunction} one per slide. */
    public <A, R> DataStream<WindowResult<K, R>> aggregate(
            String name, AggregateFunction<T, A, R> function, Serializer<A> accumulatorSerializer) {
        return aggregate(name, function, accumulatorSerializer, WindowedStream::emitResult);
    }

    /** Stores one accumulator per window, and passes its result to {@code windowFunction}. */
    public <A, R, O> DataStream<O> aggregate(
            String name,
            AggregateFunction<T, A, R> function,
            Serializer<A> accumulatorSerializer,
            WindowFunction<K, R, O> windowFunction) {
        var contents = new FoldedContents<>(Fold.fromAggregate(function), accumulatorSerializer);
        if (function instanceof MergeableFunction
                && windows instanceof Windows.Sliding sliding
                && sliding.sizeMillis() / sliding.slideMillis() > MIN_PANE_COUNT) {
            return input.process(name, new PaneWindowOperator<>(sliding, options, contents, windowFunction));
        }
        return addOperator(name, contents, windowFunction);
    }

    /**
     * Stores each record, and passes those of a window to {@code function} in the order of their arrival. Of two merged
     * sessions, the records of the earlier one come first.
     */
    public <O> DataStream<O> process(String name, WindowFunction<K, List<T>, O> function) {
        return addOperator(name, new RecordContents<>(input.getRecordSerializer()), function);
    }

    private <S, C, O> DataStream<O> addOperator(
            String name, WindowContents<T, S, C> contents, WindowFunction<K, C, O> function) {
        if (windows instanceof Windows.Sliding sliding
                && sliding.sizeMillis() / sliding.slideMillis() > MAX_WINDOWS_PER_RECORD) {
            throw new IllegalArgumentException(
                    "size=%d ms must be at most %d times slide=%d ms, unless the aggregate is a MergeableFunction"
                            .formatted(sliding.sizeMillis(), MAX_WINDOWS_PER_RECORD, sliding.slideMillis()));
        }
        return input.process(
                name,
                windows instanceof Windows.Sliding sliding
                        ? new SlidingWindowOperator<>(sliding, options, contents, function)
                        : new SessionWindowOperator<>((Windows.Sessions) windows, options, contents, function));
    }

    private static <K, R> void emitResult(K key, Window window, R value, Output<WindowResult<K, R>> output) {
        output.emit(new WindowResult<>(key, window, value));
    }

    private static final class RecordCounter<T> implements MergeableFunction<T, Long, Long> {
        @Override
        public Long createAccumulator() {
            return 0L;
        }

        @Override
        public Long add(T record, Long count) {
            return count + 1;
        }

        @Override
        public Long getResult(Long count) {
            return count;
        }

        @Override
        public Long merge(Long first, Long second) {
            return first + second;
        }
    }
}
