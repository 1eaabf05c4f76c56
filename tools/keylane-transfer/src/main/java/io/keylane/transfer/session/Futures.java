package io.keylane.transfer.session;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Waits for other threads, and throws their exceptions as they are. */
public final class Futures {
    public interface Task {
        void run() throws IOException;
    }

    private Futures() {}

    /** Runs {@code tasks} on {@code threadCount} threads. The first failure interrupts the others, and waits for them. */
    public static void runTasks(List<Task> tasks, int threadCount) throws IOException {
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        CompletableFuture<Boolean> outcome = new CompletableFuture<>();
        for (Task task : tasks) {
            executor.execute(() -> {
                try {
                    if (!outcome.isDone()) {
                        task.run();
                    }
                } catch (IOException | RuntimeException | Error failure) {
                    outcome.completeExceptionally(failure);
                }
            });
        }
        executor.shutdown();
        var unused = outcome.whenComplete((result, failure) -> executor.shutdownNow());
        try {
            outcome.complete(executor.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS));
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            outcome.completeExceptionally(new InterruptedIOException("The command was interrupted"));
        }
        getResult(outcome);
    }

    public static <T> T getResult(Future<T> future) throws IOException {
        try {
            return future.get();
        } catch (ExecutionException exception) {
            if (exception.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw exception.getCause() instanceof RuntimeException cause
                    ? cause
                    : new IllegalStateException(exception.getCause());
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The command was interrupted");
        }
    }
}
