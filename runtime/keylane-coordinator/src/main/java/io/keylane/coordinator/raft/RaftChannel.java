package io.keylane.coordinator.raft;

import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.protocol.message.RaftMessage;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blocking calls between coordinators. A request is repeated after a session reset, and after a refusal: a restarted peer
 * refuses requests until it has reached enough others. Requests are served in order on one thread, so a reply follows the fsync of all earlier appends.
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
        /** Returns the reply, or null to refuse the request. */
        byte @Nullable [] serveCall(CallType type, byte[] request) throws IOException;
    }

    private record Call(String peerName, CompletableFuture<byte[]> reply, AtomicBoolean needsSend) {}

    private static final Logger LOG = LoggerFactory.getLogger(RaftChannel.class);
    private static final int REPLY_TYPE = -1;
    private static final int REFUSAL_TYPE = -2;
    private static final long MIN_RESEND_DELAY_MILLIS = 100;

    /** The caller is not told if a session reset at the peer has discarded the reply. */
    private static final long MAX_RESEND_DELAY_MILLIS = 1000;

    private static final long CALL_TIMEOUT_MILLIS = 5000;
    private static final int MAX_QUEUED_REQUEST_COUNT = 64;

    private volatile long serviceStartNanos;
    private volatile boolean isServing;

    private final Transport transport;
    /** Starts at random, so that no reply to an earlier process matches a call of this one. */
    private final AtomicLong nextCallId;

    private final Map<Long, Call> pendingCalls = new ConcurrentHashMap<>();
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

    /** Without a service, the channel sends no request and refuses all. */
    void open(@Nullable Service newService) {
        service = newService;
    }

    byte[] callPeer(String peerName, CallType type, byte[] request) throws IOException {
        RaftMessage message = new RaftMessage(type.ordinal(), nextCallId.getAndIncrement(), request);
        Call call = new Call(peerName, new CompletableFuture<>(), new AtomicBoolean(true));
        pendingCalls.put(message.callId(), call);
        try {
            long sendMillis = 0;
            for (long elapsedMillis = 0;
                    elapsedMillis < CALL_TIMEOUT_MILLIS;
                    elapsedMillis += MIN_RESEND_DELAY_MILLIS) {
                if (service != null
                        && (call.needsSend.getAndSet(false) || elapsedMillis - sendMillis >= MAX_RESEND_DELAY_MILLIS)) {
                    sendMillis = elapsedMillis;
                    transport.sendMessage(peerName, message);
                }
                try {
                    return call.reply.get(MIN_RESEND_DELAY_MILLIS, TimeUnit.MILLISECONDS);
                } catch (TimeoutException e) {
                    LOG.trace("No reply yet to {} from '{}'", type, peerName);
                }
            }
            throw new IOException(
                    "Coordinator '%s' did not answer %s within %d ms".formatted(peerName, type, CALL_TIMEOUT_MILLIS));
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
        if (message.type() == REPLY_TYPE || message.type() == REFUSAL_TYPE) {
            Call call = pendingCalls.get(message.callId());
            if (call != null && message.type() == REPLY_TYPE) {
                call.reply.complete(message.payload());
            } else if (call != null) {
                call.needsSend.set(true);
            }
        } else if (message.type() >= 0 && message.type() < CallType.values().length) {
            executor.execute(() -> serveRequest(peerName, message));
        } else {
            throw new MalformedBytesException("A Raft message has the unknown type=" + message.type());
        }
    }

    void handleSessionReset(String peerName) {
        pendingCalls.values().stream()
                .filter(call -> call.peerName.equals(peerName))
                .forEach(call -> call.needsSend.set(true));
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
        RaftMessage reply = lastReplyByPeer.get(peerName);
        if (reply == null || reply.callId() != request.callId() || reply.type() == REFUSAL_TYPE) {
            byte[] payload = callService(peerName, request);
            reply = payload == null
                    ? new RaftMessage(REFUSAL_TYPE, request.callId(), new byte[0])
                    : new RaftMessage(REPLY_TYPE, request.callId(), payload);
            lastReplyByPeer.put(peerName, reply);
        }
        transport.sendMessage(peerName, reply);
    }

    private byte @Nullable [] callService(String peerName, RaftMessage request) {
        Service currentService = service;
        CallType type = CallType.values()[request.type()];
        serviceStartNanos = System.nanoTime();
        isServing = true;
        try {
            return currentService == null ? null : currentService.serveCall(type, request.payload());
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot serve {} from '{}': {}", type, peerName, e.toString());
            return null;
        } finally {
            isServing = false;
        }
    }

    /** Returns whether the call that is being served has outlasted its caller's timeout. All others wait behind it. */
    boolean isServiceBlocked() {
        return isServing && System.nanoTime() - serviceStartNanos > TimeUnit.MILLISECONDS.toNanos(CALL_TIMEOUT_MILLIS);
    }
}
