package io.keylane.simulation.cluster;

import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The machine of one node. It outlives its processes. */
public abstract class Host {
    private record LoopDelay(String prefix, long maxNanos) {}

    final RandomGenerator random;

    private final SimulatedCluster simulation;
    private final String name;
    private final List<LoopDelay> loopDelays = new ArrayList<>();
    private final Map<String, Long> stallEndNanosByPrefix = new TreeMap<>();
    private boolean isRetired;

    Host(SimulatedCluster simulation, String name) {
        this.simulation = simulation;
        this.name = name;
        this.random = simulation.createRandom();
    }

    public final String getName() {
        return name;
    }

    /** Starts a process, unless one runs or the host is retired. */
    public final void start() {
        if (!isRunning() && !isRetired && canStart()) {
            SimulatedNode node = simulation.startNode(name);
            node.setLoopDelay(this::drawLoopDelayNanos);
            startProcess(node);
        }
    }

    /** Ends the process. Its peers get disconnect hints, and the operating system keeps its unsynced writes. */
    public final void kill() {
        SimulatedNode node = findNode();
        if (node != null) {
            node.crash();
        }
        handleProcessEnd(false);
    }

    /** Ends the process without a hint to its peers, and drops unsynced writes. */
    public final void losePower() {
        SimulatedNode node = findNode();
        if (node != null) {
            node.crashSilently();
        }
        handleProcessEnd(true);
    }

    /** Kills the process for good. */
    public final void retire() {
        kill();
        isRetired = true;
    }

    public final void setPaused(boolean isPaused) {
        SimulatedNode node = findNode();
        if (node != null) {
            node.setPaused(isPaused);
        }
    }

    /** Delays each action of the loops whose names start with {@code prefix}, until the result is run. */
    public final Runnable addLoopDelay(String prefix, Duration maxDelay) {
        LoopDelay delay = new LoopDelay(prefix, maxDelay.toNanos());
        loopDelays.add(delay);
        return () -> loopDelays.remove(delay);
    }

    /** Runs no action of the loops whose names start with {@code prefix} before {@code endNanos}, also in later processes. */
    public final void stallLoops(String prefix, long endNanos) {
        stallEndNanosByPrefix.merge(prefix, endNanos, Math::max);
    }

    public final boolean isRunning() {
        return findNode() != null;
    }

    public final boolean isRetired() {
        return isRetired;
    }

    final @Nullable SimulatedNode findNode() {
        return simulation.findRunningNode(name);
    }

    abstract void startProcess(SimulatedNode node);

    boolean canStart() {
        return true;
    }

    void handleProcessEnd(boolean isPowerLoss) {}

    private long drawLoopDelayNanos(String loopName) {
        long delayNanos = 0;
        for (LoopDelay delay : loopDelays) {
            if (loopName.startsWith(delay.prefix())) {
                delayNanos += random.nextLong(delay.maxNanos() / 4, delay.maxNanos() + 1);
            }
        }
        for (Map.Entry<String, Long> stall : stallEndNanosByPrefix.entrySet()) {
            if (loopName.startsWith(stall.getKey())) {
                delayNanos = Math.max(delayNanos, stall.getValue() - simulation.getNanos());
            }
        }
        return delayNanos;
    }
}
