package io.keylane.simulation.fullsize;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.protocol.runtime.Transport;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.simulation.fault.MachineStalls;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A simulated node whose loops share a few cores, and whose main loop pays for each message that it writes or reads. */
final class Machine implements Environment, Transport {
    /** The kernel's and the tunnel's time per packet in either direction, outside the process. */
    private static final long PACKET_NANOS = 75_000;

    private static final long PACKET_PERIOD_NANOS = 20_000_000;
    private static final long SPEED_PERIOD_NANOS = 500_000_000;
    private static final long WAKE_UP_NANOS_PER_STOLEN_CORE = 3_000_000;
    private static final long MIN_IDLE_NANOS = 200_000;
    private static final long LOG_ACTION_NANOS = 4_000_000;
    private static final long READ_ACTION_NANOS = 200_000;

    /** A message that shares its packet with the previous one costs this part of a single one. */
    private static final int BATCH_DIVISOR = 3;

    private record Connection(String peerName, TrafficClass trafficClass) {}

    final SimulatedNode node;
    final MachineRole role;
    final MachineStalls stalls;
    final Map<String, Long> sentCountsByKind = new TreeMap<>();
    long receivedCount;
    long messageCpuNanos;
    private final SimulatedCluster simulation;
    private final long messageNanos;
    private final Map<Connection, List<Message>> unwrittenMessages = new HashMap<>();
    private final Map<String, Long> activeNanosByLoop = new HashMap<>();
    private final RandomGenerator random;
    private double stolenCores;
    private long packetCount;
    private double kernelCores;

    Machine(SimulatedCluster simulation, MachineRole role, String name, double messageCostFactor) {
        messageNanos = (long) (messageCostFactor * role.messageNanos);
        this.simulation = simulation;
        this.role = role;
        node = simulation.startNode(name);
        stalls = new MachineStalls(simulation, node);
        random = simulation.createRandom();
        node.setLoopDelay(this::drawActionDelayNanos);
        updateKernelCores();
        updateSpeed();
    }

    /** Sets what the hypervisor takes from the machine after {@code delayNanos}. */
    void scheduleStolenCores(long delayNanos, double cores) {
        simulation.schedule(delayNanos, () -> stolenCores = cores);
    }

    /** Returns the time until the hypervisor runs the core of a thread that wakes. */
    long drawWakeUpNanos() {
        return stolenCores == 0 ? 0 : (long) (WAKE_UP_NANOS_PER_STOLEN_CORE * stolenCores * random.nextExponential());
    }

    /** Charges the calling action. It takes longer while more threads run than the machine has cores. */
    void consumeCpuTime(long cpuNanos) {
        // The output's loops wait for the brokers.
        double busyCores =
                1 + node.countOtherBusyLoops(name -> !name.startsWith("output")) + kernelCores + role.backgroundCores;
        stalls.consumeCpuTime((long) (cpuNanos * Math.max(1, busyCores / role.coreCount)));
    }

    void resetCounters() {
        sentCountsByKind.clear();
        receivedCount = 0;
        messageCpuNanos = 0;
    }

    /** The messages that wait for the main loop share one packet per connection. */
    @Override
    public void sendMessage(String peerName, Message message) {
        if (peerName.equals(getEndpoint().name())) {
            node.getTransport().sendMessage(peerName, message);
        } else {
            sentCountsByKind.merge(message.getClass().getSimpleName(), 1L, Long::sum);
            getMainLoop().execute(() -> queueMessage(new Connection(peerName, message.getTrafficClass()), message));
        }
    }

    private void queueMessage(Connection connection, Message message) {
        List<Message> messages = unwrittenMessages.computeIfAbsent(connection, unused -> new ArrayList<>());
        messages.add(message);
        if (messages.size() == 1) {
            getMainLoop().execute(() -> writeMessages(connection));
        }
    }

    private void writeMessages(Connection connection) {
        List<Message> messages = unwrittenMessages.remove(connection);
        for (int index = 0; index < messages.size(); index++) {
            chargeMessage(index == 0);
            node.getTransport().sendMessage(connection.peerName(), messages.get(index));
        }
    }

    private void chargeMessage(boolean startsPacket) {
        long cpuNanos = startsPacket ? messageNanos : messageNanos / BATCH_DIVISOR;
        packetCount += startsPacket ? 1 : 0;
        messageCpuNanos += cpuNanos;
        consumeCpuTime(cpuNanos);
    }

    private long drawActionDelayNanos(String loopName) {
        long nowNanos = simulation.getNanos();
        boolean wasIdle = nowNanos - activeNanosByLoop.getOrDefault(loopName, 0L) > MIN_IDLE_NANOS;
        long delayNanos = (wasIdle ? drawWakeUpNanos() : 0)
                + (loopName.equals("storage-log")
                        ? LOG_ACTION_NANOS
                        : loopName.startsWith("storage-read-") ? READ_ACTION_NANOS : 0);
        activeNanosByLoop.put(loopName, nowNanos + delayNanos);
        return delayNanos;
    }

    private void updateSpeed() {
        stalls.setCostFactor(Math.exp(role.speedLogDeviation * random.nextGaussian()));
        simulation.schedule(SPEED_PERIOD_NANOS, this::updateSpeed);
    }

    private void updateKernelCores() {
        kernelCores = (double) packetCount * PACKET_NANOS / PACKET_PERIOD_NANOS;
        packetCount = 0;
        simulation.schedule(PACKET_PERIOD_NANOS, this::updateKernelCores);
    }

    @Override
    public void setHandler(MessageHandler handler) {
        node.getTransport().setHandler(new MessageHandler() {
            private String lastSenderName = "";

            @Override
            public void handleMessage(String senderName, Message message) {
                if (!senderName.equals(getEndpoint().name())) {
                    receivedCount++;
                    chargeMessage(!senderName.equals(lastSenderName));
                    lastSenderName = senderName;
                }
                handler.handleMessage(senderName, message);
            }

            @Override
            public void handleDisconnect(String nodeName) {
                handler.handleDisconnect(nodeName);
            }

            @Override
            public void handleSessionReset(String nodeName, TrafficClass trafficClass) {
                handler.handleSessionReset(nodeName, trafficClass);
            }
        });
    }

    @Override
    public void registerEndpoint(NodeEndpoint endpoint) {
        node.getTransport().registerEndpoint(endpoint);
    }

    @Override
    public long getBacklogBytes(String nodeName, TrafficClass trafficClass) {
        return node.getTransport().getBacklogBytes(nodeName, trafficClass);
    }

    @Override
    public boolean isConnected(String nodeName, TrafficClass trafficClass) {
        return node.getTransport().isConnected(nodeName, trafficClass);
    }

    @Override
    public Transport getTransport() {
        return this;
    }

    @Override
    public NodeEndpoint getEndpoint() {
        return node.getEndpoint();
    }

    @Override
    public EventLoop getMainLoop() {
        return node.getMainLoop();
    }

    @Override
    public EventLoop createLoop(String name) {
        return node.createLoop(name);
    }

    @Override
    public RandomGenerator createRandom() {
        return node.createRandom();
    }

    @Override
    public long getEpochMillis() {
        return node.getEpochMillis();
    }
}
