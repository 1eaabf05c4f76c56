package io.keylane.coordinator.raft;

import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.protocol.message.RaftMessage;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.Transport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blocking calls between coordinators, which repeat a request until it is answered: a restarted peer ignores
 * requests until it has reached all others. Requests are served in order on one thread, so a reply follows the fsync of all earlier appends.
 */
final class RaftChannel implements AutoCloseable {
    /** The ordinals are on the wire. */
    enum CallType {
        GET_LOG_END,
        REQUEST_VOTE,
        APPEND_ENTRIES,
        INSTALL_SNAPSHOT,
        START_ELECTION
    }

    /** Serves the calls of peers. It may block. */
    interface Service {
        /** Returns the reply, or null to leave the request unanswered. */
        byte @Nullable [] serveCall(CallType type, byte[] request) throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(RaftChannel.class);
    private static final int REPLY_TYPE = -1;
    private static final long RESEND_INTERVAL_MILLIS = 100;
    private static final int MAX_SEND_COUNT = 50;
    private static final int MAX_RESEND_BACKLOG_BYTES = 256 << 10;
    private static final int MAX_QUEUED_REQUEST_COUNT = 64;

    private final Transport transport;
    /** Starts at random, so that no reply to an earlier process matches a call of this one. */
    private final AtomicLong nextCallId;

    private final Map<Long, CompletableFuture<byte[]>> pendingCalls = new ConcurrentHashMap<>();
    /** Answers a repeated request without serving it again. Only the executor uses it. */
    private final Map<String, RaftMessage> lastReplyByPeer = new HashMap<>();

    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_REQUEST_COUNT),
            action -> createDaemon(action, "raft-service"),
            new ThreadPoolExecutor.DiscardPolicy());
    private volatile @Nullable Service service;

    RaftChannel(Transport transport, RandomGenerator random) {
        this.transport = transport;
        this.nextCallId = new AtomicLong(random.nextLong());
    }

    static Thread createDaemon(Runnable action, String name) {
        Thread thread = new Thread(action, name);
        thread.setDaemon(true);
        return thread;
    }

    /** Until this is called, the channel sends and answers nothing. */
    void open(Service newService) {
        service = newService;
    }

    byte[] callPeer(String peerName, CallType type, byte[] request) throws IOException {
        RaftMessage message = new RaftMessage(type.ordinal(), nextCallId.getAndIncrement(), request);
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        pendingCalls.put(message.callId(), reply);
        try {
            for (int sendCount = 0; sendCount < MAX_SEND_COUNT; sendCount++) {
                // The previous copy of a large request may still be on its way.
                if (service != null
                        && (sendCount == 0
                                || transport.getBacklogBytes(peerName, TrafficClass.CONTROL)
                                        < MAX_RESEND_BACKLOG_BYTES)) {
                    transport.sendMessage(peerName, message);
                }
                try {
                    return reply.get(RESEND_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
                } catch (TimeoutException e) {
                    LOG.trace("Repeating {} to '{}'", type, peerName);
                }
            }
            throw new IOException("Coordinator '%s' did not answer %s within %d ms"
                    .formatted(peerName, type, MAX_SEND_COUNT * RESEND_INTERVAL_MILLIS));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted in %s to '%s'".formatted(type, peerName));
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        } finally {
            pendingCalls.remove(message.callId());
        }
    }

    /** Does not block. */
    void handleMessage(String peerName, RaftMessage message) {
        if (message.type() == REPLY_TYPE) {
            CompletableFuture<byte[]> reply = pendingCalls.get(message.callId());
            if (reply != null) {
                reply.complete(message.payload());
            }
        } else if (message.type() >= 0 && message.type() < CallType.values().length) {
            executor.execute(() -> serveRequest(peerName, message));
        } else {
            throw new MalformedBytesException("A Raft message has the unknown type=" + message.type());
        }
    }

    /** Runs {@code action} on the serving thread, or drops it if that thread is overloaded or the channel is closed. */
    void executeAction(Runnable action) {
        executor.execute(action);
    }

    @Override
    public void close() {
        service = null;
        executor.shutdown();
    }

    private void serveRequest(String peerName, RaftMessage request) {
        Service currentService = service;
        if (currentService == null) {
            return;
        }
        RaftMessage reply = lastReplyByPeer.get(peerName);
        if (reply == null || reply.callId() != request.callId()) {
            CallType type = CallType.values()[request.type()];
            try {
                byte[] payload = currentService.serveCall(type, request.payload());
                if (payload == null) {
                    return;
                }
                reply = new RaftMessage(REPLY_TYPE, request.callId(), payload);
                lastReplyByPeer.put(peerName, reply);
            } catch (IOException | RuntimeException e) {
                LOG.warn("Cannot serve {} from '{}': {}", type, peerName, e.toString());
                return;
            }
        }
        transport.sendMessage(peerName, reply);
    }
}
