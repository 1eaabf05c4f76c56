package io.keylane.simulation.fault;

import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The periods in which a host denies one node all CPU time. They pause the node, and lengthen the actions that they interrupt. */
public final class MachineStalls {
    private final SimulatedCluster simulation;
    private final SimulatedNode node;
    private final NavigableMap<Long, Long> startNanosByEnd = new TreeMap<>();
    private double costFactor = 1;

    public MachineStalls(SimulatedCluster simulation, SimulatedNode node) {
        this.simulation = simulation;
        this.node = node;
    }

    /** Schedules stalls of exponentially distributed lengths, which fill {@code stolenShare} of the next {@code duration}. */
    public void scheduleRandomStalls(double stolenShare, Duration meanStall, Duration duration) {
        RandomGenerator random = simulation.createRandom();
        double meanRunNanos = meanStall.toNanos() * (1 - stolenShare) / stolenShare;
        long delayNanos = 0;
        while (delayNanos < duration.toNanos()) {
            delayNanos += (long) (meanRunNanos * random.nextExponential());
            long stallNanos = (long) (meanStall.toNanos() * random.nextExponential());
            scheduleStall(delayNanos, stallNanos);
            delayNanos += stallNanos;
        }
    }

    /** Stalls must not overlap. */
    public void scheduleStall(long delayNanos, long stallNanos) {
        long startNanos = simulation.getNanos() + delayNanos;
        startNanosByEnd.put(startNanos + stallNanos, startNanos);
        simulation.schedule(delayNanos, () -> node.setPaused(true));
        simulation.schedule(delayNanos + stallNanos, () -> node.setPaused(false));
    }

    /** Multiplies the CPU time of later actions. */
    public void setCostFactor(double factor) {
        costFactor = factor;
    }

    /** Charges the calling action, which must run on the node. */
    public void consumeCpuTime(long cpuNanos) {
        simulation.extendRunningAction(startNanos -> computeEndNanos(startNanos, cpuNanos));
    }

    /** Returns when work that starts at {@code startNanos} ends. */
    public long computeEndNanos(long startNanos, long cpuNanos) {
        long endNanos = startNanos + (long) (costFactor * cpuNanos);
        Map.Entry<Long, Long> stall = startNanosByEnd.higherEntry(startNanos);
        while (stall != null && stall.getValue() < endNanos) {
            endNanos += stall.getKey() - Math.max(startNanos, stall.getValue());
            stall = startNanosByEnd.higherEntry(stall.getKey());
        }
        return endNanos;
    }
}
