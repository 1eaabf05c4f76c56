package io.keylane.protocol;

import io.keylane.api.JobGraph;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How the event time of a keyed operator depends on the operators before it.
 *
 * @param inputDelayMillis by how much its watermark trails that of the sources
 * @param dependsOnTime whether its function handles timers or declares an output delay
 * @param predecessors the keyed operators whose output reaches it, each with the longest sum of the output delays on a
 *     path, in milliseconds
 * @param maxOutOfOrdernessMillis the highest of the job's sources, in a catalog also of earlier versions; null without event time,
 *     and if release 0.3.0 stored the timing
 */
public record OperatorTiming(
        long inputDelayMillis,
        boolean dependsOnTime,
        Map<String, Long> predecessors,
        @Nullable Long maxOutOfOrdernessMillis) {
    public OperatorTiming(long inputDelayMillis, boolean dependsOnTime, Map<String, Long> predecessors) {
        this(inputDelayMillis, dependsOnTime, predecessors, null);
    }

    OperatorTiming withMaxOutOfOrderness(long millis) {
        return new OperatorTiming(inputDelayMillis, dependsOnTime, predecessors, millis);
    }

    static OperatorTiming describeOperator(JobGraph graph, GraphNode operator, KeyedFunction<?, ?, ?> function) {
        return new OperatorTiming(
                operator.inputDelayMillis(),
                function.getOutputDelayMillis() > 0 || handlesTimers(function),
                findPredecessors(graph, operator),
                graph.getOperations(Operation.EventTime.class).stream()
                        .map(eventTime -> eventTime.maxOutOfOrdernessMillis())
                        .max(Long::compare)
                        .orElse(null));
    }

    private static boolean handlesTimers(KeyedFunction<?, ?, ?> function) {
        try {
            return function.getClass()
                            .getMethod("processTimer", Object.class, Timer.class, StateReader.class)
                            .getDeclaringClass()
                    != KeyedFunction.class;
        } catch (NoSuchMethodException | LinkageError exception) {
            // The signature of another method may name a class that the class path lacks.
            return true;
        }
    }

    private static Map<String, Long> findPredecessors(JobGraph graph, GraphNode operator) {
        Map<String, Long> predecessors = new TreeMap<>();
        Map<Integer, Long> delaysByIndex = new HashMap<>();
        operator.inputs().forEach(input -> delaysByIndex.put(input.node().index(), 0L));
        for (int index = operator.index() - 1; index >= 0; index--) {
            Long delayMillis = delaysByIndex.get(index);
            if (delayMillis == null) {
                continue;
            }
            GraphNode node = graph.getNodes().get(index);
            if (node.operation() instanceof Operation.Process<?, ?, ?> process) {
                delayMillis = addDelays(delayMillis, process.function().getOutputDelayMillis());
                predecessors.put(process.name(), delayMillis);
            }
            for (GraphNode.Edge input : node.inputs()) {
                delaysByIndex.merge(input.node().index(), delayMillis, Math::max);
            }
        }
        return predecessors;
    }

    /** Saturates at {@link Long#MIN_VALUE}. {@code delayMillis} is not negative. */
    static long subtractDelay(long watermark, long delayMillis) {
        return Math.max(watermark, Long.MIN_VALUE + delayMillis) - delayMillis;
    }

    /** Saturates at {@link Long#MAX_VALUE}, and ignores a negative {@code addedMillis}. */
    private static long addDelays(long totalMillis, long addedMillis) {
        return totalMillis + Math.min(Math.max(0, addedMillis), Long.MAX_VALUE - totalMillis);
    }
}
