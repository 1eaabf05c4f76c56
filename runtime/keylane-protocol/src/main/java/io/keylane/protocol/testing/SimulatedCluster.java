package io.keylane.protocol.testing;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs the loops and the network of any number of nodes on the calling thread, in virtual time. The seed and the
 * sequence of calls determine every event, so a run replays exactly.
 *
 * <pre>{@code
 * var cluster = new SimulatedCluster(seed);
 * SimulatedNode node = cluster.startNode("storage-1"); // an Environment
 * cluster.getNetwork().setConditions(NetworkConditions.UNRELIABLE);
 * cluster.runUntil(() -> !responses.isEmpty(), Duration.ofSeconds(10));
 * }</pre>
 */
public final class SimulatedCluster {
    private record Event(long timeNanos, long sequenceNumber, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(sequenceNumber, other.sequenceNumber);
        }
    }

    private final long seed;
    private final SplittableRandom random;
    private final SimulatedNetwork network;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Map<String, SimulatedNode> nodes = new TreeMap<>();
    private long nowNanos;
    private long nextSequenceNumber;
    private long eventCount;
    private long traceHash;
    private long maxActionDelayNanos = 20_000;
    private @Nullable SimulatedLoop runningLoop;
    private boolean defersEffects;

    public SimulatedCluster(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.network = new SimulatedNetwork(this, random.split());
    }

    /** Starts a process. After a crash, the same name restarts the node with a new environment. */
    public SimulatedNode startNode(String name) {
        if (findRunningNode(name) != null) {
            throw new IllegalStateException("Cannot start name=%s: it is running".formatted(name));
        }
        SimulatedNode node = new SimulatedNode(this, name, random.split());
        nodes.put(name, node);
        return node;
    }

    /** Returns the process of {@code name}, paused or not, or null if it has crashed or never started. */
    public @Nullable SimulatedNode findRunningNode(String name) {
        SimulatedNode node = nodes.get(name);
        return node == null || node.isCrashed() ? null : node;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    /** Returns a new generator that derives from the seed. */
    public SplittableRandom createRandom() {
        return random.split();
    }

    /** Sets the upper bound of the random delay before each action, which interleaves the loops. */
    public void setMaxActionDelay(Duration maxActionDelay) {
        maxActionDelayNanos = maxActionDelay.toNanos();
    }

    /** Whether the actions that an action submits to other loops wait until it has spent the time that it has been charged so far. */
    public void setDefersEffects(boolean defers) {
        defersEffects = defers;
    }

    /** Returns the time since the start. Each node's clock has its own origin. */
    public long getNanos() {
        return nowNanos;
    }

    public long getEventCount() {
        return eventCount;
    }

    /** Returns a hash of the time and identity of all events so far. Equal runs have equal hashes. */
    public long getTraceHash() {
        return traceHash;
    }

    /** Runs {@code action} outside all nodes, so that no pause or crash affects it. */
    public void schedule(long delayNanos, Runnable action) {
        long timeNanos = nowNanos + Math.min(Math.max(0, delayNanos), Long.MAX_VALUE - nowNanos);
        events.add(new Event(timeNanos, nextSequenceNumber++, action));
    }

    /**
     * Makes the calling action take time: its loop's clock advances, and its loop's next action waits. Other loops see its effects at once, unless they are {@linkplain #setDefersEffects deferred}.
     *
     * @param computeEndNanos maps the time since the start that the action has reached to a later one
     */
    public void extendRunningAction(LongUnaryOperator computeEndNanos) {
        Objects.requireNonNull(runningLoop).extendAction(computeEndNanos);
    }

    public void runFor(Duration duration) {
        tryRunUntil(() -> false, duration);
    }

    /** Runs until {@code condition}, which is tested after each event. Fails after {@code timeout} of virtual time. */
    public void runUntil(BooleanSupplier condition, Duration timeout) {
        if (!tryRunUntil(condition, timeout)) {
            throw new AssertionError("The condition is false after timeout=%s: seed=%d".formatted(timeout, seed));
        }
    }

    /** Runs until {@code condition} or {@code timeout}, and returns the condition. */
    public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            Event event = events.peek();
            if (event == null || event.timeNanos() > deadlineNanos) {
                nowNanos = deadlineNanos;
                return condition.getAsBoolean();
            }
            events.remove();
            nowNanos = event.timeNanos();
            eventCount++;
            traceHash = (traceHash * 31 + nowNanos) * 31 + event.sequenceNumber();
            event.action().run();
        }
        return true;
    }

    void setRunningLoop(@Nullable SimulatedLoop loop) {
        runningLoop = loop;
    }

    /** Returns by how much the running action is ahead of the cluster's time, if effects are deferred. */
    long getEffectDelayNanos() {
        return defersEffects && runningLoop != null ? runningLoop.getBusyNanos() : 0;
    }

    boolean isRunning(SimulatedLoop loop) {
        return loop == runningLoop;
    }

    /** Returns whether the last process of {@code name} has ended while its machine still answers. */
    boolean refusesConnections(String name) {
        SimulatedNode node = nodes.get(name);
        return node != null && node.refusesConnections();
    }

    /** The delay is positive, so that time advances even while a loop keeps submitting actions to itself. */
    long drawActionDelayNanos() {
        return 1 + random.nextLong(maxActionDelayNanos + 1);
    }
}
