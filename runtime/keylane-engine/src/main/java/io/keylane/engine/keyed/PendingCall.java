package io.keylane.engine.keyed;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.AsyncCallException;
import io.keylane.api.function.CallFuture;
import io.keylane.engine.call.CallScheduler;
import java.util.stream.Stream;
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

    /** Returns the invocations whose calls wait in {@code overload}, in order. */
    static Stream<Invocation> listCallers(CallScheduler.Overload overload) {
        return overload.listeners().stream()
                .map(listener -> ((PendingCall<?, ?>.CallerListener) listener).caller)
                .distinct();
    }

    void startCall(CallScheduler scheduler, Invocation caller, Runnable onComplete) {
        scheduler.submitCall(declaration, request, new CallerListener(caller, onComplete));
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

    private final class CallerListener implements CallScheduler.ResultListener<R> {
        private final Invocation caller;
        private final Runnable onComplete;

        CallerListener(Invocation caller, Runnable onComplete) {
            this.caller = caller;
            this.onComplete = onComplete;
        }

        @Override
        public void handleResult(@Nullable R newResponse, @Nullable Throwable newFailure) {
            isComplete = true;
            response = newResponse;
            failure = newFailure;
            onComplete.run();
        }
    }
}
