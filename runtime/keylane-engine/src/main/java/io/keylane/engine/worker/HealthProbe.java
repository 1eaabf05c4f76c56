package io.keylane.engine.worker;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.HealthMessage;
import io.keylane.protocol.message.HealthMessage.HealthReport;
import io.keylane.protocol.message.HealthMessage.ProbeTargets;
import io.keylane.protocol.message.HealthMessage.ProcessorSample;
import io.keylane.protocol.message.HealthMessage.SpeedTest;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.ProcessorMeter;
import io.keylane.protocol.runtime.Transport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reports which nodes this worker cannot hear, and how much CPU time it gets. The leader draws the conclusions.
 *
 * <p>Thread ownership: a loop of its own, so that a late tick means a paused process and not a busy thread. Any thread
 * may call the methods that are not private.
 */
final class HealthProbe {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** A tick that is less late has only waited for its turn on a core. */
    private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long CONNECTION_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The time for the first connection to a target. It is below the leader's delay for a joining worker. */
    private static final long CONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    private record Target(TrafficClass trafficClass, long addedNanos) {}

    private final EventLoop loop;
    private final Transport transport;
    private final ProcessorMeter meter;
    private final List<NodeEndpoint> coordinators;
    private final String jobName;
    private final long incarnation;

    private Map<String, Target> targets = Map.of();
    private int targetsId;
    private List<String> unreachableNodes = List.of();
    private @Nullable ProcessorSample sample;
    private CompletableFuture<Double> speedTest = CompletableFuture.completedFuture(0.0);
    private long tickNanos;
    private long connectionCheckNanos;
    private long sampleStartNanos;
    private long pausedNanos;

    HealthProbe(Environment environment, List<NodeEndpoint> coordinators, String jobName, long incarnation) {
        this.loop = environment.createLoop("health");
        this.transport = environment.getTransport();
        this.meter = environment.createProcessorMeter();
        this.coordinators = coordinators;
        this.jobName = jobName;
        this.incarnation = incarnation;
    }

    void start() {
        loop.execute(() -> {
            setTargets(new ProbeTargets(0, List.of(), List.of()));
            meter.takeUsage();
            sampleStartNanos = loop.getNanos();
            connectionCheckNanos = sampleStartNanos;
            scheduleTick();
        });
    }

    void handleMessage(HealthMessage message) {
        loop.execute(() -> {
            if (message instanceof ProbeTargets newTargets) {
                setTargets(newTargets);
            } else if (message instanceof SpeedTest test && speedTest.isDone()) {
                speedTest = meter.measureCores(test.threadCount());
            }
        });
    }

    void discardSpeedTest() {
        loop.execute(() -> speedTest = CompletableFuture.completedFuture(0.0));
    }

    void close() {
        loop.shutDown();
    }

    private void setTargets(ProbeTargets message) {
        Map<String, Target> previous = targets;
        targets = new TreeMap<>();
        targetsId = message.targetsId();
        addTargets(coordinators, TrafficClass.CONTROL, previous);
        addTargets(message.workers(), TrafficClass.EXCHANGE, previous);
        addTargets(message.storageNodes(), TrafficClass.REQUEST, previous);
    }

    private void addTargets(List<NodeEndpoint> endpoints, TrafficClass trafficClass, Map<String, Target> previous) {
        for (NodeEndpoint endpoint : endpoints) {
            transport.registerEndpoint(endpoint);
            targets.put(
                    endpoint.name(), previous.getOrDefault(endpoint.name(), new Target(trafficClass, loop.getNanos())));
        }
    }

    private void scheduleTick() {
        tickNanos = loop.getNanos() + TICK_NANOS;
        loop.schedule(TICK_NANOS, this::handleTick);
    }

    private void handleTick() {
        long nowNanos = loop.getNanos();
        if (nowNanos - tickNanos >= MIN_PAUSE_NANOS) {
            // On average, the pause began in the middle of the tick.
            pausedNanos += nowNanos - tickNanos + TICK_NANOS / 2;
        }
        boolean hasChanged = nowNanos - connectionCheckNanos >= CONNECTION_CHECK_NANOS && checkConnections(nowNanos);
        if (nowNanos - sampleStartNanos >= SAMPLE_NANOS) {
            takeSample(nowNanos);
            hasChanged = true;
        }
        if (hasChanged) {
            var report =
                    new HealthReport(jobName, incarnation, targetsId, unreachableNodes, sample, speedTest.getNow(0.0));
            coordinators.forEach(coordinator -> transport.sendMessage(coordinator.name(), report));
        }
        scheduleTick();
    }

    /** Returns whether {@code unreachableNodes} has changed. */
    private boolean checkConnections(long nowNanos) {
        connectionCheckNanos = nowNanos;
        List<String> previous = unreachableNodes;
        unreachableNodes = targets.entrySet().stream()
                .filter(target ->
                        !isReachable(target.getKey(), target.getValue().trafficClass())
                                && nowNanos - target.getValue().addedNanos() >= CONNECT_NANOS)
                .map(Map.Entry::getKey)
                .toList();
        return !unreachableNodes.equals(previous);
    }

    /** Opens no connection for segments to a node that gets none. */
    private boolean isReachable(String nodeName, TrafficClass trafficClass) {
        return transport.isConnected(nodeName, trafficClass)
                && (trafficClass != TrafficClass.REQUEST
                        || transport.getBacklogBytes(nodeName, TrafficClass.BULK) == 0
                        || transport.isConnected(nodeName, TrafficClass.BULK));
    }

    private void takeSample(long nowNanos) {
        double periodNanos = (double) (nowNanos - sampleStartNanos);
        ProcessorMeter.Usage usage = meter.takeUsage();
        sample = new ProcessorSample(
                Math.max(pausedNanos / periodNanos, usage.stolenFraction()),
                usage.cpuNanos() / periodNanos,
                usage.waitNanos() / periodNanos,
                usage.coreCount());
        sampleStartNanos = nowNanos;
        pausedNanos = 0;
    }
}
