package io.keylane.storage.repair;

import io.keylane.storage.runtime.StorageContext;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one kind that wait for a response: at most one per peer, each with a value for its handler. The timeout
 * detects a peer that does not answer, and doubles with each consecutive one. Thread ownership: one loop.
 */
final class OpenRequests<T> {
    private static final int MAX_TIMEOUT_DOUBLING_COUNT = 4;

    private record Request<T>(long requestId, long deadlineNanos, T value) {}

    private final StorageContext context;
    private final Map<String, Request<T>> requestsByPeer = new TreeMap<>();
    private final Map<String, Integer> timeoutCountsByPeer = new HashMap<>();
    private long nextRequestId;

    OpenRequests(StorageContext context) {
        this.context = context;
        // A response to another instance or an earlier process must not match a request.
        this.nextRequestId = context.getEnvironment().createRandom().nextLong(Long.MAX_VALUE / 2);
    }

    boolean isOpen(String peer) {
        return requestsByPeer.containsKey(peer);
    }

    int getCount() {
        return requestsByPeer.size();
    }

    /** Returns the request id. */
    long addRequest(String peer, T value) {
        int doublingCount = Math.min(timeoutCountsByPeer.getOrDefault(peer, 0), MAX_TIMEOUT_DOUBLING_COUNT);
        long timeoutNanos = context.getSettings().repair().timeoutNanos() << doublingCount;
        requestsByPeer.put(peer, new Request<>(nextRequestId, context.getNanos() + timeoutNanos, value));
        return nextRequestId++;
    }

    /** Ends the request {@code requestId} and returns its value, or returns null if it is not open. */
    @Nullable
    T acceptResponse(String peer, long requestId) {
        Request<T> request = requestsByPeer.get(peer);
        if (request == null || request.requestId != requestId) {
            return null;
        }
        requestsByPeer.remove(peer);
        timeoutCountsByPeer.remove(peer);
        return request.value;
    }

    /** Moves the deadline of the request to {@code peer} to now. */
    void expireRequest(String peer) {
        requestsByPeer.computeIfPresent(
                peer, (name, request) -> new Request<>(request.requestId, context.getNanos(), request.value));
    }

    /** Ends the requests whose deadline has passed, and returns their values by peer. */
    Map<String, T> removeExpired() {
        Map<String, T> expired = new TreeMap<>();
        requestsByPeer.forEach((peer, request) -> {
            if (context.getNanos() - request.deadlineNanos >= 0) {
                expired.put(peer, request.value);
                timeoutCountsByPeer.merge(peer, 1, Integer::sum);
            }
        });
        requestsByPeer.keySet().removeAll(expired.keySet());
        return expired;
    }
}
