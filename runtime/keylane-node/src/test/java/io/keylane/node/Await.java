package io.keylane.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Waits for other threads. The timeout only keeps a failing test from hanging. */
public final class Await {
    private static final int TIMEOUT_SECONDS = 60;

    private Await() {}

    public static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
        return Objects.requireNonNull(queue.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS), "The queue stayed empty");
    }

    public static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("The condition stayed false")
                    .isNegative();
            Thread.sleep(5);
        }
    }
}
