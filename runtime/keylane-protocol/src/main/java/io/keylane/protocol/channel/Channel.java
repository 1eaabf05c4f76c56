package io.keylane.protocol.channel;

import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Both directions between this process and one peer in one traffic class.
 *
 * <p>Each side opens a new connection with an acknowledgment, and sends messages on it only after it has the other's.
 * It then replays what that acknowledgment does not cover. Nothing is ever sent twice on an intact connection.
 *
 * <p>A silent connection is kept while its replacement is opened, and whichever delivers a packet first is used. So a
 * paused peer keeps its connection, and a healed partition does not wait for TCP's retransmission back-off.
 *
 * <p>A session begins with the first message after a reset. The channel reconnects as long as it has one, even with an
 * empty queue, so that a sender that waits for a response learns of the peer's restart.
 *
 * <p>Thread ownership: the main loop, except as noted. Time advances in ticks, so a local pause counts as one tick.
 */
final class Channel {
    static final int TICK_MILLIS = 100;
    private static final int PING_INTERVAL_MILLIS = 300;
    private static final int SILENCE_TIMEOUT_MILLIS = 1000;
    private static final int CLOSE_TIMEOUT_MILLIS = 6000;
    private static final int MAX_UNACKNOWLEDGED_BYTES = SendQueue.WINDOW_BYTES / 4;
    private static final long MIN_RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long MAX_RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long PARALLEL_ATTEMPT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private final ChannelContext context;
    private final Peer peer;
    private final TrafficClass trafficClass;
    private final SendQueue queue;
    private final AtomicBoolean isFlushPending = new AtomicBoolean();
    private final Runnable flushAction = this::flushSubmittedMessages;

    /** There are several if both nodes connected at once, or while a silent connection is replaced. */
    private final List<Link> links = new ArrayList<>();

    private volatile boolean isConnected;
    private volatile boolean isConnectionRequested;

    /**
     * Whether the active link has had a second packet, and has delivered its first replayed message. A peer that hears
     * nothing sends only one packet, and a path that drops large packets passes only acknowledgments.
     */
    private volatile boolean isConfirmedByPeer;

    private @Nullable Link activeLink;
    private long receivedNumber;
    private long unacknowledgedBytes;
    private long outputIdleMillis;
    private boolean hasSession;
    private long disconnectedMillis;

    /** Non-null while no further connection attempt may start. */
    private EventLoop.@Nullable ScheduledAction nextAttempt;

    private int pendingAttemptCount;

    private long reconnectDelayNanos = MIN_RECONNECT_DELAY_NANOS;

    Channel(ChannelContext context, Peer peer, TrafficClass trafficClass) {
        this.context = context;
        this.peer = peer;
        this.trafficClass = trafficClass;
        this.queue = new SendQueue(context);
    }

    /** Any thread may call it. All messages until the main loop flushes them share one write. */
    void submitPayload(Payload payload) {
        queue.addPayload(payload);
        if (!isFlushPending.get() && isFlushPending.compareAndSet(false, true)) {
            context.loop.execute(flushAction);
        }
    }

    /** Returns whether the channel is connected, and otherwise connects at the next tick. Any thread may call it. */
    boolean requestConnection() {
        if (!isConnected) {
            isConnectionRequested = true;
        }
        return isConnected && isConfirmedByPeer;
    }

    /** Any thread may call it. */
    SendQueue getQueue() {
        return queue;
    }

    boolean isUnused() {
        return links.isEmpty() && !hasSession && queue.getBacklogBytes() == 0;
    }

    ConnectionListener addConnection(Connection connection) {
        Link link = new Link(connection);
        links.add(link);
        sendAcknowledgment(link);
        return link;
    }

    /** Lets the peer use the connections that were opened before this process had a handler. */
    void acknowledgeConnections() {
        links.forEach(this::sendAcknowledgment);
    }

    /**
     * Forgets the peer's previous process, and returns whether that had a connection. Unacknowledged messages go to the
     * new process, because some may have been submitted after it started.
     */
    boolean handlePeerRestart() {
        boolean hadConnection = !links.isEmpty();
        List.copyOf(links).forEach(link -> closeLink(link, "The peer has restarted"));
        receivedNumber = 0;
        if (hasSession) {
            context.callHandler(handler -> handler.handleSessionReset(peer.getName(), trafficClass));
        }
        return hadConnection;
    }

    /** Discards the backlog, and tells the handler if anything was sent since the last reset. */
    void resetSession() {
        if (hasSession || queue.getBacklogBytes() > 0) {
            hasSession = false;
            queue.discardMessages();
            context.callHandler(handler -> handler.handleSessionReset(peer.getName(), trafficClass));
        }
    }

    void handleTick() {
        for (int index = links.size() - 1; index >= 0; index--) {
            Link link = links.get(index);
            link.silentMillis += TICK_MILLIS;
            if (link.silentMillis > CLOSE_TIMEOUT_MILLIS) {
                closeLink(link, "The peer sent no ping");
            }
        }
        Link link = activeLink;
        outputIdleMillis += TICK_MILLIS;
        if (link != null && !link.isSilent()) {
            if (outputIdleMillis >= PING_INTERVAL_MILLIS) {
                sendAcknowledgment(link);
            }
            return;
        }
        // No pings are sent from here on, so the peer also detects a partition that is one-way.
        isConnected = false;
        disconnectedMillis += TICK_MILLIS;
        if (pendingAttemptCount == 0 && !hasResponsiveLink()) {
            expireSession();
        }
        connectIfNeeded();
    }

    private void flushSubmittedMessages() {
        isFlushPending.set(false);
        if (!hasSession) {
            hasSession = true;
            disconnectedMillis = 0;
        }
        if (peer.isRemoved()) {
            resetSession();
        } else if (isConnected) {
            writeUnsentPackets();
        } else {
            connectIfNeeded();
        }
    }

    private void writeUnsentPackets() {
        if (activeLink != null && queue.writeUnsentPackets(activeLink.connection, receivedNumber)) {
            flushLink(activeLink);
        }
    }

    private void sendAcknowledgment(Link link) {
        if (context.handler != null) {
            link.connection.writePacket(0, receivedNumber, null);
        }
        flushLink(link);
    }

    private void flushLink(Link link) {
        if (link.isActive()) {
            outputIdleMillis = 0;
            unacknowledgedBytes = 0;
        }
        link.connection.flush();
    }

    private void expireSession() {
        if (hasSession && !isConnected && disconnectedMillis >= trafficClass.getSessionTimeoutMillis()) {
            resetSession();
        }
    }

    private boolean hasResponsiveLink() {
        return !links.isEmpty() && !links.stream().allMatch(Link::isSilent);
    }

    private void connectIfNeeded() {
        NodeEndpoint endpoint = peer.getEndpoint();
        if ((hasSession || isConnectionRequested) && nextAttempt == null && endpoint != null && !hasResponsiveLink()) {
            // A handshake that a partition has interrupted must not delay the next attempt for its whole timeout.
            delayNextAttempt(PARALLEL_ATTEMPT_DELAY_NANOS);
            pendingAttemptCount++;
            isConnectionRequested = false;
            context.network.openConnection(endpoint, trafficClass, result -> handleConnectResult(endpoint, result));
        }
    }

    private void handleConnectResult(NodeEndpoint endpoint, Network.ConnectResult result) {
        pendingAttemptCount--;
        delayNextAttempt(reconnectDelayNanos);
        reconnectDelayNanos = Math.min(2 * reconnectDelayNanos, MAX_RECONNECT_DELAY_NANOS);
        if (hasResponsiveLink() || !endpoint.equals(peer.getEndpoint())) {
            return;
        }
        if (result == Network.ConnectResult.REFUSED) {
            resetSession();
            peer.reportDisconnect();
        } else {
            expireSession();
        }
    }

    private void delayNextAttempt(long delayNanos) {
        if (nextAttempt != null) {
            nextAttempt.cancel();
        }
        nextAttempt = context.loop.schedule(delayNanos, () -> {
            nextAttempt = null;
            connectIfNeeded();
        });
    }

    private void closeLink(Link link, String reason) {
        removeLink(link);
        link.connection.close(reason);
    }

    private void removeLink(Link link) {
        links.remove(link);
        link.isClosed = true;
        if (link.isActive()) {
            activeLink = null;
            isConnected = false;
        }
    }

    /** One connection of this channel, and its liveness. */
    private final class Link implements ConnectionListener {
        final Connection connection;
        long silentMillis;
        long firstReplayedNumber = -1;
        boolean hasAcknowledgment;
        boolean isClosed;

        Link(Connection connection) {
            this.connection = connection;
        }

        boolean isSilent() {
            return silentMillis > SILENCE_TIMEOUT_MILLIS;
        }

        boolean isActive() {
            return this.equals(activeLink);
        }

        void activate() {
            activeLink = this;
            isConnected = true;
            reconnectDelayNanos = MIN_RECONNECT_DELAY_NANOS;
            delayNextAttempt(reconnectDelayNanos);
            firstReplayedNumber = queue.getOldestNumber();
            queue.replayPackets(connection, receivedNumber);
            queue.writeUnsentPackets(connection, receivedNumber);
            sendAcknowledgment(this);
        }

        @Override
        public void handlePartialPacket() {
            silentMillis = 0;
            if (isActive()) {
                disconnectedMillis = 0;
                if (!isConnected) {
                    isConnected = true;
                    sendAcknowledgment(this);
                }
                writeUnsentPackets();
            }
        }

        @Override
        public void handleAcknowledgment(long acknowledgedNumber) {
            if (isClosed) {
                return;
            }
            queue.removeAcknowledged(acknowledgedNumber);
            if (!isActive()) {
                if (activeLink != null && activeLink.isSilent()) {
                    closeLink(activeLink, "A new connection has replaced it");
                }
                // A second packet shows that the peer has selected this connection.
                if (activeLink == null || (hasAcknowledgment && peer.selectsConnection())) {
                    activate();
                }
            }
            boolean isConfirmed =
                    hasAcknowledgment && (firstReplayedNumber < 0 || firstReplayedNumber != queue.getOldestNumber());
            if (isActive() && isConfirmedByPeer != isConfirmed) {
                isConfirmedByPeer = isConfirmed;
            }
            hasAcknowledgment = true;
            handlePartialPacket();
        }

        @Override
        public void handlePayload(long sequenceNumber, int length, Supplier<Message> decoder) {
            if (isClosed || sequenceNumber <= receivedNumber) {
                return;
            }
            receivedNumber = sequenceNumber;
            unacknowledgedBytes += SendQueue.computeCost(length);
            if (unacknowledgedBytes >= MAX_UNACKNOWLEDGED_BYTES && activeLink != null) {
                sendAcknowledgment(activeLink);
            }
            context.counters.receivedMessageCount().increment();
            try {
                context.callHandler(handler -> handler.handleMessage(peer.getName(), decoder.get()));
            } catch (MalformedBytesException exception) {
                context.callHandler(handler -> handler.handleMalformedMessage(peer.getName(), trafficClass));
                throw exception;
            }
        }

        @Override
        public void handleClose(boolean isTimeout) {
            if (!isClosed) {
                removeLink(this);
                if (activeLink == null) {
                    links.stream()
                            .filter(link -> link.hasAcknowledgment && !link.isSilent())
                            .findFirst()
                            .ifPresent(Link::activate);
                }
                connectIfNeeded();
                if (links.isEmpty() && !isTimeout) {
                    peer.reportDisconnect();
                }
            }
        }
    }
}
