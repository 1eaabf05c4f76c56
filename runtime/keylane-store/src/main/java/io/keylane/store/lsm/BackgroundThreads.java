package io.keylane.store.lsm;

import io.keylane.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The store's threads. A failure in any of them stops the store, because a failed write or sync cannot be retried. */
final class BackgroundThreads {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundThreads.class);

    private final StoreLock lock;
    private final List<CompletableFuture<Void>> terminations = new ArrayList<>();

    BackgroundThreads(StoreLock lock) {
        this.lock = lock;
    }

    /** Repeats {@code step} on a new thread until the store stops. */
    void startThread(String name, Runnable step) {
        terminations.add(CompletableFuture.runAsync(() -> repeatStep(name, step), body -> {
            Thread thread = new Thread(body, "keylane-store-" + name);
            thread.setDaemon(true);
            thread.start();
        }));
    }

    private void repeatStep(String name, Runnable step) {
        try {
            while (!lock.isStopped()) {
                step.run();
            }
        } catch (RuntimeException | Error e) {
            if (!lock.isStopped()) {
                lock.stop(new StoreException("thread=%s failed: %s".formatted(name, e), false, e));
                LOG.error("The store accepts no more changes: thread={} failed", name, e);
            }
        }
    }

    void stopThreads() {
        lock.stop(new StoreException("it is closed", false, null));
        terminations.forEach(CompletableFuture::join);
    }
}
