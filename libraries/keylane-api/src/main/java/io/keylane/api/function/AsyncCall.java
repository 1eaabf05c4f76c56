package io.keylane.api.function;

import java.time.Duration;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;

/**
 * Declares a non-blocking call to an external service, which {@link KeyContext#callAsync} makes. After a recovery, the
 * records since the last checkpoint run again and repeat their calls.
 *
 * @param name identifies the call in errors. Declarations with equal names share one concurrency limit.
 * @param function starts one call without blocking. It runs on the thread of a task, and any thread may complete its
 *     result. The result is cancelled at the timeout, and when the task ends.
 * @param timeout counted from the start of a call. A checkpoint waits for the calls of its records.
 * @param maxConcurrency the most calls that one task has in flight. Others wait in FIFO order.
 */
public record AsyncCall<Q, R>(
        String name, Function<? super Q, ? extends CompletionStage<R>> function, Duration timeout, int maxConcurrency) {
    public AsyncCall {
        if (timeout.toMillis() < 1) {
            throw new IllegalArgumentException(
                    "timeout=%s of call '%s' must be at least 1 ms".formatted(timeout, name));
        }
        if (maxConcurrency < 1) {
            throw new IllegalArgumentException(
                    "maxConcurrency=%d of call '%s' must be at least 1".formatted(maxConcurrency, name));
        }
    }
}
