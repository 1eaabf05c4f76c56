package io.keylane.storage.savepoint;

import io.keylane.storage.runtime.StorageContext;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Runs calls to object storage outside the node's loops, which it would block, and whose failure would close the store. */
final class TransferTasks {
    private TransferTasks() {}

    /** Runs {@code task} on a transfer thread, and then one of the handlers on the main loop. */
    static <T> void runTask(
            StorageContext context, Callable<T> task, Consumer<T> resultHandler, Consumer<Throwable> failureHandler) {
        context.getObjectStore().getExecutor().execute(() -> {
            try {
                T result = task.call();
                context.runOnMainLoop(() -> resultHandler.accept(result));
            } catch (Exception | LinkageError failure) {
                context.runOnMainLoop(() -> failureHandler.accept(failure));
            }
        });
    }
}
