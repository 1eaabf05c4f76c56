package io.keylane.engine.source;

import io.keylane.api.JobGraph;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.function.Output;
import io.keylane.api.function.SideOutput;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Computes the watermark that a source record will cause. It runs only the stateless steps between the source and its event time, and
 * discards their output. Thread ownership: the task's loop.
 */
final class EventTimePreview {
    private record OutputKey(int nodeIndex, @Nullable SideOutput<?> tag) {}

    private final Map<OutputKey, List<GraphNode>> consumersByOutput = new HashMap<>();
    private final int sourceIndex;
    private final LongPredicate isFutureDated;
    private long watermark;
    private boolean isRunning;

    EventTimePreview(JobGraph graph, int sourceIndex, LongPredicate isFutureDated) {
        this.sourceIndex = sourceIndex;
        this.isFutureDated = isFutureDated;
        graph.getNodes().stream()
                .filter(node -> node.operation() instanceof Operation.EventTime)
                .forEach(this::addConsumer);
    }

    boolean hasEventTime() {
        return consumersByOutput.containsKey(new OutputKey(sourceIndex, null));
    }

    /** Returns {@link Long#MIN_VALUE} if {@code record} moves no watermark. It throws what the job's functions throw, unless that declares the record invalid. */
    long computeWatermark(Object record) {
        watermark = Long.MIN_VALUE;
        isRunning = true;
        try {
            emitRecord(new OutputKey(sourceIndex, null), record);
        } finally {
            isRunning = false;
        }
        return watermark;
    }

    boolean isRunning() {
        return isRunning;
    }

    private void addConsumer(GraphNode node) {
        for (GraphNode.Edge input : node.inputs()) {
            List<GraphNode> consumers = consumersByOutput.computeIfAbsent(
                    new OutputKey(input.node().index(), input.sideOutput()), unused -> new ArrayList<>());
            if (consumers.stream().noneMatch(consumer -> consumer.index() == node.index())) {
                consumers.add(node);
                addConsumer(input.node());
            }
        }
    }

    /** A step that declares its input invalid has no output. */
    private void emitRecord(OutputKey output, Object record) {
        for (GraphNode node : consumersByOutput.getOrDefault(output, List.of())) {
            long formerWatermark = watermark;
            try {
                runStep(node, record);
            } catch (RuntimeException exception) {
                if (!InvalidRecordException.isDeclaredBy(exception, () -> record)) {
                    throw exception;
                }
                watermark = formerWatermark;
            }
        }
    }

    @SuppressWarnings("unchecked") // The engine treats all records as objects.
    private void runStep(GraphNode node, Object record) {
        if (node.operation() instanceof Operation.EventTime<?> eventTime) {
            observeEventTime((Operation.EventTime<Object>) eventTime, record);
        } else if (node.operation() instanceof Operation.FlatMap<?, ?> flatMap) {
            ((Operation.FlatMap<Object, Object>) flatMap).function().processRecord(record, createOutput(node));
        } else {
            emitRecord(new OutputKey(node.index(), null), record);
        }
    }

    /** Keeps the lowest watermark, because none of the records that one source record becomes may be late. */
    private void observeEventTime(Operation.EventTime<Object> eventTime, Object record) {
        long eventTimeMillis = eventTime.eventTimeMillis().applyAsLong(record);
        long delayMillis = eventTime.maxOutOfOrdernessMillis();
        if (!isFutureDated.test(eventTimeMillis)) {
            long candidate =
                    Math.max(Long.MIN_VALUE + 2, WatermarkEncoding.encodeDelayed(eventTimeMillis, delayMillis)) - 1;
            watermark = watermark == Long.MIN_VALUE ? candidate : Math.min(watermark, candidate);
        }
    }

    private Output<Object> createOutput(GraphNode node) {
        return new Output<>() {
            @Override
            public void emit(Object record) {
                emitRecord(new OutputKey(node.index(), null), record);
            }

            @Override
            public <S> void emit(SideOutput<S> tag, S record) {
                emitRecord(new OutputKey(node.index(), tag), record);
            }
        };
    }
}
