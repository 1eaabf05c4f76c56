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

    List<ResultListener<R>> getListeners() {
        return listeners;
    }

    boolean isFull() {
        return requests.size() >= batching.maxSize();
    }

    CompletionStage<List<R>> sendRequests() {
        return batching.function().apply(Collections.unmodifiableList(requests));
    }

    /** {@code responses} may be a view whose methods run the job's code. An element that throws fails only its own request. */
    @Override
    public void handleResult(@Nullable List<R> responses, @Nullable Throwable failure) {
        for (int index = 0; index < listeners.size(); index++) {
            R response = null;
            Throwable responseFailure = failure;
            try {
                response = responses == null ? null : readResponse(responses, index);
            } catch (Throwable thrown) {
                responseFailure = thrown;
            }
            listeners.get(index).handleResult(response, responseFailure);
        }
    }

    private R readResponse(List<R> responses, int index) {
        if (responses.size() != requests.size()) {
            throw new IllegalStateException("The batch has responseCount=%d, expected requestCount=%d"
                    .formatted(responses.size(), requests.size()));
        }
        return responses.get(index);
    }
}
