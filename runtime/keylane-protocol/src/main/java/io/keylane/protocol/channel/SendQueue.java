package io.keylane.protocol.channel;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The messages of one channel, from their submission until they are acknowledged or discarded. The receiver's
 * acknowledgments are its credit: at most {@code WINDOW_BYTES} and one more message are in flight.
 *
 * <p>Sequence numbers increase but are not consecutive. They come from one counter per process, so a peer accepts the
 * messages of a channel that was reset, or removed and created again.
 *
 * <p>Thread ownership: any thread calls {@link #addPayload} and {@link #getBacklogBytes}; the main loop calls the rest.
 */
final class SendQueue {
    static final int WINDOW_BYTES = 4 << 20;

    /** An estimate of the memory of a queued message beyond its encoded size. */
    private static final int OVERHEAD_BYTES_PER_MESSAGE = 128;

    private record Packet(long sequenceNumber, Payload payload) {}

    private final ChannelContext context;
    private final Queue<Payload> unsentPayloads = new ConcurrentLinkedQueue<>();
    private final ArrayDeque<Packet> inFlightPackets = new ArrayDeque<>();
    private final AtomicLong backlogBytes = new AtomicLong();
    private long inFlightBytes;

    SendQueue(ChannelContext context) {
        this.context = context;
    }

    /** Returns the bytes that a message of {@code length} counts for in backlogs and windows. */
    static long computeCost(int length) {
        return (long) length + OVERHEAD_BYTES_PER_MESSAGE;
    }

    void addPayload(Payload payload) {
        addBacklog(computeCost(payload.getLength()));
        unsentPayloads.add(payload);
    }

    long getBacklogBytes() {
        return backlogBytes.get();
    }

    /** Returns the part of the backlog that waits for credit or for a connection. */
    long getUnsentBytes() {
        return backlogBytes.get() - inFlightBytes;
    }

    /** Writes as many unsent messages as the window allows, and returns whether there were any. */
    boolean writeUnsentPackets(Connection connection, long acknowledgedNumber) {
        int previousCount = inFlightPackets.size();
        while (inFlightBytes < WINDOW_BYTES && !unsentPayloads.isEmpty()) {
            Packet packet = new Packet(context.takeSequenceNumber(), unsentPayloads.remove());
            inFlightPackets.addLast(packet);
            inFlightBytes += computeCost(packet.payload().getLength());
            context.counters.sentMessageCount().increment();
            context.counters.sentBytes().add(packet.payload().getLength());
            connection.writePacket(packet.sequenceNumber(), acknowledgedNumber, packet.payload());
        }
        return inFlightPackets.size() > previousCount;
    }

    /** Writes the messages that were in flight on an earlier connection. */
    void replayPackets(Connection connection, long acknowledgedNumber) {
        for (Packet packet : inFlightPackets) {
            context.counters.replayedBytes().add(packet.payload().getLength());
            connection.writePacket(packet.sequenceNumber(), acknowledgedNumber, packet.payload());
        }
    }

    /** Returns the sequence number of the oldest message in flight, or -1. */
    long getOldestNumber() {
        return inFlightPackets.isEmpty() ? -1 : inFlightPackets.getFirst().sequenceNumber();
    }

    void removeAcknowledged(long acknowledgedNumber) {
        while (!inFlightPackets.isEmpty() && inFlightPackets.getFirst().sequenceNumber() <= acknowledgedNumber) {
            inFlightBytes -= releasePayload(inFlightPackets.removeFirst().payload());
        }
    }

    void discardMessages() {
        context.counters.droppedMessageCount().add(inFlightPackets.size());
        removeAcknowledged(Long.MAX_VALUE);
        for (Payload payload = unsentPayloads.poll(); payload != null; payload = unsentPayloads.poll()) {
            context.counters.droppedMessageCount().increment();
            releasePayload(payload);
        }
    }

    private long releasePayload(Payload payload) {
        long cost = computeCost(payload.getLength());
        addBacklog(-cost);
        payload.release();
        return cost;
    }

    private void addBacklog(long byteCount) {
        backlogBytes.addAndGet(byteCount);
        context.counters.backlogBytes().addAndGet(byteCount);
    }
}
