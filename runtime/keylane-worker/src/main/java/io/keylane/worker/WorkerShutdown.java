package io.keylane.worker;

import io.keylane.engine.worker.Worker;
import io.keylane.protocol.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes a worker before its process exits. Task threads are daemons, so the exit would end a function within its {@code close}. */
record WorkerShutdown(Worker worker, EventLoop mainLoop) {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerShutdown.class);
    private static final int TIMEOUT_SECONDS = 15;

    void closeTasks() {
        boolean isClosed = CompletableFuture.completedFuture(worker)
                .thenComposeAsync(Worker::closeAndAwaitTasks, mainLoop)
                .thenApply(unused -> true)
                .completeOnTimeout(false, TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        if (!isClosed) {
            LOG.warn("A function or connector has not closed within {} s", TIMEOUT_SECONDS);
        }
    }
}
