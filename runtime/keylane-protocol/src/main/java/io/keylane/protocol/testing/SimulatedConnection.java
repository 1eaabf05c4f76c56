package io.keylane.protocol.testing;

import io.keylane.protocol.channel.Connection;
import io.keylane.protocol.channel.ConnectionListener;
import io.keylane.protocol.channel.Network;
import io.keylane.protocol.channel.Payload;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.TrafficClass;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a simulated TCP connection. A packet waits for the machine's uplink, then for the network's delay. During
 * a partition it is retransmitted with exponential back-off, as by TCP, and the packets behind it wait.
 */
final class SimulatedConnection implements Connection {
    /** The framing of a packet and the headers of TCP and IP. */
    private static final int HEADER_BYTES = 80;

    private static final long MIN_RETRANSMIT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The receiver gets the sender's object. */
    record MessagePayload(Message message, int length) implements Payload {
        @Override
        public int getLength() {
            return length;
        }

        @Override
        public void release() {}
    }

    /** {@code delivery} runs on the receiver's main loop. */
    private record Packet(int length, boolean hasMessage, Runnable delivery) {}

    private record Arrival(long timeNanos, int byteCount, Runnable delivery) {}

    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final SimulatedNode node;
    private final TrafficClass trafficClass;
    private final SimulatedConnection remoteEnd;
    private final ArrayDeque<Packet> queuedPackets = new ArrayDeque<>();
    private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
    private @Nullable ConnectionListener listener;
    private @Nullable Consumer<Network.ConnectResult> handshakeHandler;
    private int transmittedPacketBytes;
    private long retransmitDelayNanos = MIN_RETRANSMIT_DELAY_NANOS;
    private boolean isClosed;

    /** Creates the end at {@code node}, and also the one at {@code remoteNode} if {@code remoteEnd} is null. */
    SimulatedConnection(
            SimulatedCluster cluster,
            SimulatedNode node,
            SimulatedNode remoteNode,
            TrafficClass trafficClass,
            @Nullable SimulatedConnection remoteEnd) {
        this.cluster = cluster;
        this.network = cluster.getNetwork();
        this.node = node;
        this.trafficClass = trafficClass;
        this.remoteEnd =
                remoteEnd != null ? remoteEnd : new SimulatedConnection(cluster, remoteNode, node, trafficClass, this);
        node.getConnections().add(this);
    }

    /** Called on the client's end. {@code resultHandler} runs once, on its main loop. */
    void startHandshake(long timeoutNanos, Consumer<Network.ConnectResult> resultHandler) {
        handshakeHandler = resultHandler;
        node.getMainLoop().schedule(timeoutNanos, () -> {
            if (handshakeHandler != null) {
                close("Handshake timed out");
                finishHandshake(Network.ConnectResult.TIMED_OUT);
            }
        });
        remoteEnd.receivePacket(() -> {
            remoteEnd.queuePacket(new Packet(HEADER_BYTES, false, () -> {
                registerWithTransport();
                finishHandshake(Network.ConnectResult.CONNECTED);
            }));
            remoteEnd.registerWithTransport();
        });
    }

    @Override
    public void writePacket(long sequenceNumber, long acknowledgedNumber, @Nullable Payload payload) {
        if (!(payload instanceof MessagePayload content)) {
            queuePacket(new Packet(
                    HEADER_BYTES, false, () -> remoteEnd.getListener().handleAcknowledgment(acknowledgedNumber)));
            return;
        }
        queuePacket(new Packet(HEADER_BYTES + content.length(), true, () -> {
            boolean resetsSession = network.drawFault(NetworkConditions::resetProbability);
            if (resetsSession || network.drawFault(NetworkConditions::breakProbability)) {
                breakConnection(resetsSession);
            } else {
                remoteEnd.getListener().handleAcknowledgment(acknowledgedNumber);
                remoteEnd.getListener().handlePayload(sequenceNumber, content.length(), content::message);
            }
        }));
    }

    @Override
    public void flush() {}

    @Override
    public void close(String reason) {
        if (markClosed()) {
            queuePacket(new Packet(HEADER_BYTES, false, remoteEnd::handleRemoteClose));
        }
    }

    int getRemainingPacketBytes() {
        return queuedPackets.getFirst().length() - transmittedPacketBytes;
    }

    /** Puts {@code byteCount} bytes of the first packet on the network, and returns whether more are queued. */
    boolean transmitBytes(int byteCount) {
        transmittedPacketBytes += byteCount;
        if (getRemainingPacketBytes() > 0) {
            addArrival(0, byteCount, () -> remoteEnd.getListener().handlePartialPacket());
        } else {
            Packet packet = queuedPackets.removeFirst();
            transmittedPacketBytes = 0;
            addArrival(packet.hasMessage() ? network.drawStallNanos() : 0, byteCount, packet.delivery());
        }
        return !queuedPackets.isEmpty();
    }

    private void registerWithTransport() {
        listener = node.getChannels()
                .addConnection(this, remoteEnd.node.getName(), remoteEnd.node.getIncarnation(), trafficClass);
    }

    private void finishHandshake(Network.ConnectResult result) {
        Objects.requireNonNull(handshakeHandler).accept(result);
        handshakeHandler = null;
    }

    private ConnectionListener getListener() {
        return Objects.requireNonNull(listener);
    }

    private void handleRemoteClose() {
        markClosed();
        if (listener == null) {
            finishHandshake(Network.ConnectResult.REFUSED);
        } else {
            listener.handleClose(false);
        }
    }

    private boolean markClosed() {
        isClosed = true;
        return node.getConnections().remove(this);
    }

    /** Loses the packets in flight in both directions. Neither end gets a disconnect hint. */
    private void breakConnection(boolean resetsSession) {
        for (SimulatedConnection end : List.of(this, remoteEnd)) {
            if (end.markClosed()) {
                end.node.getMainLoop().execute(() -> end.getListener().handleClose(true));
            }
        }
        if (resetsSession) {
            node.getMainLoop().execute(() -> node.getChannels().resetSession(remoteEnd.node.getName(), trafficClass));
        }
    }

    private void queuePacket(Packet packet) {
        queuedPackets.addLast(packet);
        if (queuedPackets.size() == 1) {
            network.getUplink(node.getName()).addConnection(this);
        }
    }

    private void addArrival(long stallNanos, int byteCount, Runnable delivery) {
        long delayNanos = network.drawDelayNanos() + stallNanos;
        arrivals.addLast(new Arrival(cluster.getNanos() + delayNanos, byteCount, delivery));
        if (arrivals.size() == 1) {
            cluster.schedule(delayNanos, this::deliverArrivals);
        }
    }

    private void deliverArrivals() {
        if (isNextArrivalBlocked()) {
            // A closed socket is not retransmitted; its peer times out.
            if (!isClosed && !node.isCrashed()) {
                cluster.schedule(retransmitDelayNanos, this::deliverArrivals);
                retransmitDelayNanos *= 2;
            }
            return;
        }
        retransmitDelayNanos = MIN_RETRANSMIT_DELAY_NANOS;
        if (remoteEnd.node.isCrashed() && cluster.findRunningNode(remoteEnd.node.getName()) != null) {
            // A restarted machine answers with a TCP reset.
            receivePacket(this::handleRemoteClose);
        }
        while (!arrivals.isEmpty()
                && arrivals.getFirst().timeNanos() <= cluster.getNanos()
                && !isNextArrivalBlocked()) {
            remoteEnd.receivePacket(arrivals.removeFirst().delivery());
        }
        if (!arrivals.isEmpty()) {
            cluster.schedule(arrivals.getFirst().timeNanos() - cluster.getNanos(), this::deliverArrivals);
        }
    }

    private boolean isNextArrivalBlocked() {
        return !network.passesPacket(
                node.getName(), remoteEnd.node.getName(), arrivals.getFirst().byteCount());
    }

    private void receivePacket(Runnable delivery) {
        node.getMainLoop().execute(() -> {
            if (!isClosed) {
                delivery.run();
            }
        });
    }
}
