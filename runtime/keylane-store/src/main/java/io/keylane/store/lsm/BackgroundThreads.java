package io.keylane.store.lsm;

import io.keylane.store.BackgroundTask;
import io.keylane.store.StoreException;
import io.keylane.store.StoreRuntime;
import io.keylane.store.lsm.core.StoreLock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the store's tasks. A failure in any of them stops the store, because a failed write or sync cannot be retried. */
final class BackgroundThreads {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundThreads.class);

    private final StoreLock lock;
    private final StoreRuntime runtime;
    private final List<CompletableFuture<Void>> terminations = new ArrayList<>();

    BackgroundThreads(StoreLock lock, StoreRuntime runtime) {
        this.lock = lock;
        this.runtime = runtime;
    }

    /** Runs the steps of {@code task} until the store stops. Its due time is read under the lock. */
    void startTask(String name, BackgroundTask task) {
        BackgroundTask guardedTask = new BackgroundTask() {
            @Override
            public long getDueNanos() {
                return lock.isStopped() ? NEVER : task.getDueNanos();
            }

            @Override
            public void runStep() {
                try {
                    task.runStep();
                } catch (StoreException e) {
                    handleFailure(name, e);
                }
            }
        };
        runtime.getScheduler()
                .ifPresentOrElse(scheduler -> scheduler.addTask(guardedTask), () -> startThread(name, task));
    }

    private void startThread(String name, BackgroundTask task) {
        terminations.add(CompletableFuture.runAsync(() -> repeatSteps(name, task), body -> {
            Thread thread = new Thread(body, "keylane-store-" + name);
            thread.setDaemon(true);
            thread.start();
        }));
    }

    private void repeatSteps(String name, BackgroundTask task) {
        try {
            while (!lock.isStopped()) {
                waitUntilDue(task);
                task.runStep();
            }
        } catch (RuntimeException | Error e) {
            handleFailure(name, e);
        }
    }

    private void waitUntilDue(BackgroundTask task) {
        try (var unused = lock.acquire()) {
            while (task.getDueNanos() > runtime.getNanos()) {
                long dueNanos = task.getDueNanos();
                lock.waitUntil(() -> task.getDueNanos() < dueNanos, dueNanos - runtime.getNanos());
            }
        }
    }

    private void handleFailure(String name, Throwable failure) {
        if (!lock.isStopped()) {
            lock.stop(new StoreException("thread=%s failed: %s".formatted(name, failure), false, failure));
            LOG.error("The store accepts no more changes: thread={} failed", name, failure);
        }
    }

    void stopThreads() {
        lock.stop(new StoreException("it is closed", false, null));
        terminations.forEach(CompletableFuture::join);
    }
}
