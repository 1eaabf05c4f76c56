package io.keylane.api;

import io.keylane.api.connector.Sink;
import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.FlatMapFunction;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.function.SideOutput;
import io.keylane.api.graph.DeadLetterPolicy;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.Serializer;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A stream of non-null records. Each operator or sink that is attached to a stream receives all of its records. */
public final class DataStream<T> {
    private final JobGraph graph;
    private final GraphNode node;
    private final @Nullable SideOutput<?> sideOutput;

    DataStream(JobGraph graph, GraphNode node, @Nullable SideOutput<?> sideOutput) {
        this.graph = graph;
        this.node = node;
        this.sideOutput = sideOutput;
    }

    public <R> DataStream<R> map(Function<? super T, ? extends R> mapper) {
        return flatMap((record, output) -> output.emit(mapper.apply(record)));
    }

    public DataStream<T> filter(Predicate<? super T> predicate) {
        return flatMap((record, output) -> {
            if (predicate.test(record)) {
                output.emit(record);
            }
        });
    }

    public <R> DataStream<R> flatMap(FlatMapFunction<T, R> function) {
        return addOperation(new Operation.FlatMap<>(function));
    }

    /**
     * Turns an {@link InvalidRecordException} or {@link MalformedBytesException} into a dead letter, which the returned
     * stream emits to {@code tag}. It covers the steps from the preceding sources or keyed operators to the following sinks
     * or keyed operators: decoding, stateless functions, event time, key selection and serialization. Any other exception
     * fails the attempt. The side output must lead to a sink or a keyed operator.
     */
    public DataStream<T> withDeadLetters(SideOutput<DeadLetter> tag) {
        return withDeadLetters(tag, exception -> false);
    }

    /**
     * Like {@link #withDeadLetters(SideOutput)}, and also for each exception that {@code isInvalidRecord} accepts. It must
     * not accept the exception of an outage, which would discard a valid record.
     */
    public DataStream<T> withDeadLetters(SideOutput<DeadLetter> tag, Predicate<? super Exception> isInvalidRecord) {
        return addOperation(new Operation.DeadLetters(new DeadLetterPolicy(tag, isInvalidRecord)));
    }

    /** Returns the records that the operator which produces this stream emits to {@code tag}. */
    public <S> DataStream<S> getSideOutput(SideOutput<S> tag) {
        return new DataStream<>(graph, node, tag);
    }

    /**
     * Derives watermarks from the records of this stream. The watermark of a source partition is its largest event
     * time, minus {@code maxOutOfOrderness}, minus 1 ms. The job's watermark is the minimum over these partitions.
     */
    public DataStream<T> withEventTime(ToLongFunction<? super T> eventTimeMillis, Duration maxOutOfOrderness) {
        return addEventTime(eventTimeMillis, maxOutOfOrderness, null);
    }

    /**
     * Derives watermarks that ignore each partition without a record for {@code idleTimeout}, until its next record. That
     * record may be late. Time under backpressure does not count. If all partitions are idle, the watermark is their maximum.
     */
    public DataStream<T> withEventTime(
            ToLongFunction<? super T> eventTimeMillis, Duration maxOutOfOrderness, Duration idleTimeout) {
        if (idleTimeout.toMillis() < 1) {
            throw new IllegalArgumentException("idleTimeout=%s must be at least 1 ms".formatted(idleTimeout));
        }
        List<String> sourceNames = node.findSourceIndexes().stream()
                .map(index -> ((Operation.Read<?>) graph.getNodes().get(index).operation()).name())
                .toList();
        return addEventTime(
                eventTimeMillis,
                maxOutOfOrderness,
                graph.getInterceptor().interceptIdleTimeout(sourceNames, idleTimeout));
    }

    /** Returns the records of this stream and of {@code other}. */
    public DataStream<T> union(DataStream<? extends T> other) {
        if (other.graph != graph) {
            throw new IllegalArgumentException("union needs two streams of the same JobGraph");
        }
        List<GraphNode.Edge> inputs =
                List.of(new GraphNode.Edge(node, sideOutput), new GraphNode.Edge(other.node, other.sideOutput));
        return new DataStream<>(graph, graph.addNode(inputs, new Operation.Union()), null);
    }

    /**
     * Partitions the stream by key. Two keys are equal if their serialized bytes are equal. After another keyed operator,
     * each key still receives its records in source order.
     */
    public <K> KeyedStream<K, T> keyBy(
            Function<? super T, ? extends K> keySelector, Serializer<K> keySerializer, Serializer<T> recordSerializer) {
        keySerializer.checkUsableForKeys();
        return new KeyedStream<>(this, keySelector, keySerializer, recordSerializer, null, null);
    }

    /** Publishes each record exactly once, when its checkpoint has completed. */
    public void writeTo(Sink<? super T> sink) {
        Sink<? super T> effectiveSink = graph.getInterceptor().interceptSink(sink);
        graph.addDestination(effectiveSink.getDestination());
        addOperation(new Operation.Write<>(effectiveSink));
    }

    GraphNode getNode() {
        return node;
    }

    JobGraph getGraph() {
        return graph;
    }

    <R> DataStream<R> addOperation(Operation operation) {
        return new DataStream<>(graph, graph.addNode(List.of(new GraphNode.Edge(node, sideOutput)), operation), null);
    }

    private DataStream<T> addEventTime(
            ToLongFunction<? super T> eventTimeMillis, Duration maxOutOfOrderness, @Nullable Duration idleTimeout) {
        if (maxOutOfOrderness.isNegative()) {
            throw new IllegalArgumentException(
                    "maxOutOfOrderness=%s must not be negative".formatted(maxOutOfOrderness));
        }
        if (node.keyedDepth() > 0) {
            throw new IllegalArgumentException("withEventTime after a keyed operator is not supported");
        }
        if (node.findSourceIndexes().stream().anyMatch(sourceIndex -> graph.findEventTime(sourceIndex) != null)) {
            throw new IllegalArgumentException("withEventTime may be called only once per source");
        }
        return addOperation(new Operation.EventTime<T>(eventTimeMillis, maxOutOfOrderness.toMillis(), idleTimeout));
    }
}
