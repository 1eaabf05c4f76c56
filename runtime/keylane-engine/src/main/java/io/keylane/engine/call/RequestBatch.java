package io.keylane.engine.call;

import io.keylane.api.function.AsyncCall;
import io.keylane.engine.call.CallScheduler.ResultListener;
import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** The requests of one batched call, and their listeners. Thread ownership: the task's loop. */
final class RequestBatch<Q, R> implements ResultListener<List<R>> {
    private final AsyncCall.Batching<Q, R> batching;
    private final List<Q> requests = new ArrayList<>();
    private final List<ResultListener<R>> listeners = new ArrayList<>();

    /** Submits the batch after its delay. Null once it is submitted. */
    EventLoop.@Nullable ScheduledAction deadline;

    RequestBatch(AsyncCall.Batching<Q, R> batching) {
        this.batching = batching;
    }

    void addRequest(Q request, ResultListener<R> listener) {
        requests.add(request);
        listeners.add(listener);
    }

    /** Returns false if the deadline was already cancelled. */
    boolean tryCancelDeadline() {
        EventLoop.ScheduledAction action = deadline;
        deadline = null;
        if (action != null) {
            action.cancel();
        }
        return action != null;
    }

    boolean isFull() {
        return requests.size() >= batching.maxSize();
    }

    CompletionStage<List<R>> sendRequests() {
        return batching.function().apply(Collections.unmodifiableList(requests));
    }

    @Override
    public void handleResult(@Nullable List<R> responses, @Nullable Throwable failure) {
        if (responses == null) {
            listeners.forEach(listener -> listener.handleResult(null, failure));
        } else if (responses.size() != requests.size()) {
            handleResult(
                    null,
                    new IllegalStateException("The batch has responseCount=%d, expected requestCount=%d"
                            .formatted(responses.size(), requests.size())));
        } else {
            int index = 0;
            for (R response : responses) {
                listeners.get(index++).handleResult(response, null);
            }
        }
    }
}
