package io.keylane.engine.keyed;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.AsyncCallException;
import io.keylane.api.function.CallFuture;
import io.keylane.engine.call.CallScheduler;
import org.jspecify.annotations.Nullable;

/** An external call that a callback requested. It starts only after that callback has returned normally. */
final class PendingCall<Q, R> implements CallFuture<R> {
    private final AsyncCall<Q, R> declaration;
    private final Q request;
    private boolean isComplete;
    private @Nullable R response;
    private @Nullable Throwable failure;

    PendingCall(AsyncCall<Q, R> declaration, Q request) {
        this.declaration = declaration;
        this.request = request;
    }

    void startCall(CallScheduler scheduler, Runnable onComplete) {
        scheduler.submitCall(declaration, request, (newResponse, newFailure) -> {
            isComplete = true;
            response = newResponse;
            failure = newFailure;
            onComplete.run();
        });
    }

    boolean isComplete() {
        return isComplete;
    }

    @Override
    public R get() {
        if (!isComplete) {
            throw new IllegalStateException("CallFuture.get() is valid only in a later callback: use continueWith");
        }
        if (response == null) {
            throw new AsyncCallException(
                    declaration.name(), failure == null ? new NullPointerException("The response is null") : failure);
        }
        return response;
    }
}
