package io.keylane.testing;

import io.keylane.api.function.AsyncCall;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Makes the harness wait in real time for each external call: virtual time would pass the call's timeout at once, and no other
 * thread may enter the simulation.
 */
final class BlockingCalls {
    /** Only requests to one instance share a batch. */
    private final IdentityHashMap<AsyncCall<?, ?>, AsyncCall<?, ?>> batchedCalls = new IdentityHashMap<>();

    <Q, R> AsyncCall<?, ?> getBlockingCall(AsyncCall<Q, R> call) {
        AsyncCall.Batching<Q, R> batching = call.batching();
        if (batching == null) {
            return new AsyncCall<Q, R>(
                    call.name(),
                    request -> waitForResult(call.function().apply(request), call.timeout()),
                    call.timeout(),
                    call.maxConcurrency());
        }
        return batchedCalls.computeIfAbsent(
                call,
                unused -> AsyncCall.<Q, R>createBatched(
                        call.name(),
                        requests -> waitForResult(batching.function().apply(requests), call.timeout()),
                        call.timeout(),
                        call.maxConcurrency(),
                        batching.maxSize(),
                        batching.maxDelay()));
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
