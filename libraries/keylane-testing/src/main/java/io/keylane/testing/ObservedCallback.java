package io.keylane.testing;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Runs a callback and its continuations for the harness. It keeps their exceptions, and waits in real time for each
 * external call: virtual time would pass the call's timeout at once, and no other thread may enter the simulation.
 */
record ObservedCallback<O>(Callback<O> callback, JobErrors errors) implements Callback<O> {
    @Override
    @SuppressWarnings("unchecked") // The proxy passes all calls to a context of the same type.
    public void run(KeyContext<O> context) {
        KeyContext<O> observedContext = Proxies.createProxy(KeyContext.class, (proxy, method, arguments) -> {
            if (method.getName().equals("continueWith")) {
                arguments[0] =
                        new ObservedCallback<>((Callback<O>) Objects.requireNonNull(arguments[0], "callback"), errors);
            } else if (method.getName().equals("callAsync")) {
                arguments[0] = createBlockingCall((AsyncCall<?, ?>) arguments[0]);
            }
            return Proxies.invokeMethod(context, method, arguments);
        });
        errors.runRecorded(() -> callback.run(observedContext));
    }

    private static <Q, R> AsyncCall<Q, R> createBlockingCall(AsyncCall<Q, R> call) {
        return new AsyncCall<>(
                call.name(),
                request -> waitForResult(call.function().apply(request), call.timeout()),
                call.timeout(),
                call.maxConcurrency());
    }

    /** Returns a future that is either done or never completes. */
    private static <R> CompletableFuture<R> waitForResult(CompletionStage<R> stage, Duration timeout) {
        CompletableFuture<R> result = stage.toCompletableFuture();
        try {
            result.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
            return result;
        } catch (ExecutionException | CancellationException failure) {
            return result;
        } catch (TimeoutException exception) {
            result.cancel(true);
            return new CompletableFuture<>();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            return CompletableFuture.failedFuture(exception);
        }
    }
}
