package io.keylane.storage.sharing;

import io.keylane.protocol.message.RunMessage.Availability;
import io.keylane.protocol.message.RunMessage.RunRequest;
import io.keylane.protocol.message.RunMessage.RunResponse;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.RunExchange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches runs from one producer, with one request at a time. After a timeout or a disconnection, the store does the
 * work itself for a while. Thread ownership: the loop of {@link RunSharing}.
 */
final class RunFetcher {
    private final StorageContext context;
    private final RunExchange exchange;
    private final String producer;
    private final long timeoutNanos;
    private long nextRequestId;
    private @Nullable RunRequest openRequest;
    private boolean isSuspended;

    /** Of the open request, or of the suspension. */
    private long deadlineNanos;

    RunFetcher(StorageContext context, RunExchange exchange, String producer) {
        this.context = context;
        this.exchange = exchange;
        this.producer = producer;
        timeoutNanos = context.getSettings().repair().timeoutNanos();
        // A response to this node's previous process must not match.
        nextRequestId = context.getEnvironment().createRandom().nextLong();
    }

    /** {@code shards} wait for runs of this producer. */
    void requestRuns(List<Long> shards, long nowNanos) {
        if (nowNanos - deadlineNanos >= 0) {
            isSuspended = false;
            if (openRequest != null) {
                suspendRequests(nowNanos);
            }
        }
        if (isSuspended) {
            shards.forEach(exchange::abandonCopies);
        } else if (openRequest == null) {
            RunRequest request = exchange.createRequest(nextRequestId++, shards);
            if (!request.queries().isEmpty()) {
                openRequest = request;
                deadlineNanos = nowNanos + timeoutNanos;
                context.sendMessage(producer, request);
            }
        }
    }

    void suspendRequests(long nowNanos) {
        openRequest = null;
        isSuspended = true;
        deadlineNanos = nowNanos + timeoutNanos;
    }

    /** Returns whether the response had data, so that the next request should follow at once. */
    boolean handleResponse(RunResponse response) {
        RunRequest request = openRequest;
        if (request == null || request.requestId() != response.requestId()) {
            return false;
        }
        openRequest = null;
        for (int index = 0; index < response.pages().size(); index++) {
            exchange.acceptPage(request.queries().get(index), response.pages().get(index));
        }
        return response.pages().stream().anyMatch(page -> page.availability() == Availability.AVAILABLE);
    }
}
