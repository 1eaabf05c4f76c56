package io.keylane.api.function;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Declares a non-blocking call to an external service, which {@link KeyContext#callAsync} or {@link KeyContext#emitAsync} makes.
 * After a recovery, the records since the last checkpoint run again and repeat their calls.
 *
 * @param name identifies the call in errors. Declarations with equal names share one concurrency limit.
 * @param function starts one call without blocking. It runs on the thread of a task, and any thread may complete its
 *     result. The result is cancelled at the timeout, and when the task ends.
 * @param timeout counted from the start of a call. A checkpoint waits for the calls of its records.
 * @param maxConcurrency the most calls that one task has in flight. Others wait in FIFO order.
 * @param batching null if each call has one request; see {@link #createBatched}
 */
public record AsyncCall<Q, R>(
        String name,
        Function<? super Q, ? extends CompletionStage<R>> function,
        Duration timeout,
        int maxConcurrency,
        @Nullable Batching<Q, R> batching) {

    /** The parameters of {@link #createBatched}. The engine calls this {@code function} instead of that for one request. */
    public record Batching<Q, R>(
            Function<List<Q>, ? extends CompletionStage<List<R>>> function, int maxSize, Duration maxDelay) {}

    public AsyncCall {
        if (timeout.toMillis() < 1) {
            throw new IllegalArgumentException(
                    "timeout=%s of call '%s' must be at least 1 ms".formatted(timeout, name));
        }
        if (maxConcurrency < 1) {
            throw new IllegalArgumentException(
                    "maxConcurrency=%d of call '%s' must be at least 1".formatted(maxConcurrency, name));
        }
        if (batching != null && batching.maxSize() < 1) {
            throw new IllegalArgumentException(
                    "maxBatchSize=%d of call '%s' must be at least 1".formatted(batching.maxSize(), name));
        }
        if (batching != null && batching.maxDelay().isNegative()) {
            throw new IllegalArgumentException(
                    "maxBatchDelay=%s of call '%s' must not be negative".formatted(batching.maxDelay(), name));
        }
    }

    public AsyncCall(
            String name,
            Function<? super Q, ? extends CompletionStage<R>> function,
            Duration timeout,
            int maxConcurrency) {
        this(name, function, timeout, maxConcurrency, null);
    }

    /**
     * Declares a call that carries the requests of several records and keys of one task. Only requests to the same instance share
     * a batch, so keep the result in a field. The timeout and the concurrency limit apply to batches.
     *
     * @param function completes with one response per request, in their order. A null element fails only its own request.
     * @param maxBatchDelay how long the first request of a batch waits for others. A batch that waits for the concurrency limit
     *     keeps growing to {@code maxBatchSize}.
     */
    public static <Q, R> AsyncCall<Q, R> createBatched(
            String name,
            Function<List<Q>, ? extends CompletionStage<List<R>>> function,
            Duration timeout,
            int maxConcurrency,
            int maxBatchSize,
            Duration maxBatchDelay) {
        return new AsyncCall<Q, R>(
                name,
                request -> function.apply(List.of(request)).thenApply(responses -> responses.get(0)),
                timeout,
                maxConcurrency,
                new Batching<>(function, maxBatchSize, maxBatchDelay));
    }
}
