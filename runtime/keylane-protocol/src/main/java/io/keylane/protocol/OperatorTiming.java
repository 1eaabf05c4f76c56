package io.keylane.protocol;

import io.keylane.api.JobGraph;
import io.keylane.api.graph.GraphNode;

/**
 * How the event time of a keyed operator depends on the operators before it.
 *
 * @param inputDelayMillis by how much its watermark trails that of the sources
 */
public record OperatorTiming(long inputDelayMillis) {
    static OperatorTiming describeOperator(JobGraph graph, GraphNode operator) {
        long inputDelayMillis = 0;
        for (int keyedDepth = 1; keyedDepth < operator.keyedDepth(); keyedDepth++) {
            inputDelayMillis = addDelays(inputDelayMillis, graph.getOutputDelayMillis(keyedDepth));
        }
        return new OperatorTiming(inputDelayMillis);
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
