package io.keylane.protocol.testing;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The outgoing bandwidth of one machine. Its connections take turns with one slice each, which approximates TCP's fair
 * sharing. Queues are unbounded, because the channels' windows bound what is written to them.
 */
final class SimulatedUplink {
    private static final int SLICE_BYTES = 16 << 10;

    private final SimulatedCluster cluster;
    private final ArrayDeque<SimulatedConnection> waitingConnections = new ArrayDeque<>();
    private long bytesPerSecond = SimulatedNetwork.UNLIMITED_RATE;
    private long sentBytes;

    SimulatedUplink(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void setRate(long newBytesPerSecond) {
        bytesPerSecond = newBytesPerSecond;
    }

    long getSentBytes() {
        return sentBytes;
    }

    /** Called when the queue of {@code connection} stops being empty. */
    void addConnection(SimulatedConnection connection) {
        waitingConnections.addLast(connection);
        if (waitingConnections.size() == 1) {
            transmitSlices();
        }
    }

    private void transmitSlices() {
        while (!waitingConnections.isEmpty()) {
            int remainingBytes = waitingConnections.getFirst().getRemainingPacketBytes();
            if (bytesPerSecond != SimulatedNetwork.UNLIMITED_RATE) {
                int sliceBytes = Math.min(SLICE_BYTES, remainingBytes);
                cluster.schedule(TimeUnit.SECONDS.toNanos(sliceBytes) / bytesPerSecond, () -> {
                    finishSlice(sliceBytes);
                    transmitSlices();
                });
                return;
            }
            finishSlice(remainingBytes);
        }
    }

    private void finishSlice(int sliceBytes) {
        sentBytes += sliceBytes;
        SimulatedConnection connection = waitingConnections.removeFirst();
        if (connection.transmitBytes(sliceBytes)) {
            waitingConnections.addLast(connection);
        }
    }
}
