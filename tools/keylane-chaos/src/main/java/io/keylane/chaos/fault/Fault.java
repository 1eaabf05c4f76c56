package io.keylane.chaos.fault;

import java.time.Duration;
import java.util.List;

/**
 * One planned fault.
 *
 * @param nodeNames the nodes that it acts on; no concurrent fault acts on them
 * @param peerNames the nodes from which a partition cuts them off
 * @param delay the time from the start of its episode
 * @param seed determines the remaining details, such as the corrupted bytes
 */
public record Fault(
        FaultType type, List<String> nodeNames, List<String> peerNames, Duration delay, Duration duration, long seed) {
    /** The target of an operation that acts on no particular node. */
    public static final String JOB = "job";

    /** Creates a fault that starts at once. */
    public static Fault createFault(FaultType type, String nodeName, Duration duration) {
        return new Fault(type, List.of(nodeName), List.of(), Duration.ZERO, duration, 0);
    }

    @Override
    public String toString() {
        return "%s %s%s for %d ms"
                .formatted(type, nodeNames, peerNames.isEmpty() ? "" : " from " + peerNames, duration.toMillis());
    }
}
