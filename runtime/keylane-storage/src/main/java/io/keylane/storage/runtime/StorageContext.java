package io.keylane.storage.runtime;

import io.keylane.protocol.message.Message;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.storage.object.ObjectStoreAccess;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StateStore;
import io.keylane.store.StoreException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One opening of the store and the logs, with the loops that use them. After {@link #close}, no task, callback or
 * message of this context has any effect, so a node can replace it after a store failure.
 *
 * <p>The main loop owns all replica state and calls these methods, unless one says otherwise. Blocking work runs on the
 * log loop (log writes), the log read loop (reads and deletions of log files), the apply loop (changes to the store),
 * the copy loop (snapshots), the digest loop (comparisons of replicas), the spill loop and readers. Only cached keys
 * are read on the main loop.
 */
public final class StorageContext {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageContext.class);

    private final Environment environment;
    private final StorageSettings settings;
    private final StorageMetrics metrics;
    private final Disk disk;
    private final Consumer<RuntimeException> failureHandler;
    private final List<EventLoop> loops = new ArrayList<>();
    private final EventLoop logLoop;
    private final EventLoop logReadLoop;
    private final EventLoop applyLoop;
    private final EventLoop copyLoop;
    private final EventLoop digestLoop;
    private final EventLoop spillLoop;
    private final Set<ShardSnapshot> openSnapshots = Collections.synchronizedSet(new LinkedHashSet<>());
    private volatile @Nullable StateStore store;
    private volatile @Nullable StoreProvider storeProvider;
    private volatile boolean isClosed;
    private boolean followsStoreFailure;
    private ObjectStoreAccess objectStore = ObjectStoreAccess.NONE;

    /** {@code failureHandler} runs on the main loop when a task fails with a store or I/O error. */
    public StorageContext(
            Environment environment,
            StorageSettings settings,
            StorageMetrics metrics,
            Disk disk,
            Consumer<RuntimeException> failureHandler) {
        this.environment = environment;
        this.settings = settings;
        this.metrics = metrics;
        this.disk = disk;
        this.failureHandler = failureHandler;
        this.logLoop = environment.createLoop("storage-log");
        this.logReadLoop = environment.createLoop("storage-read-log");
        this.applyLoop = environment.createLoop("storage-apply");
        this.copyLoop = environment.createLoop("storage-copy");
        this.digestLoop = environment.createLoop("storage-digest");
        this.spillLoop = environment.createLoop("storage-spill");
        loops.addAll(List.of(logLoop, logReadLoop, applyLoop, copyLoop, digestLoop, spillLoop));
    }

    public Environment getEnvironment() {
        return environment;
    }

    public StorageSettings getSettings() {
        return settings;
    }

    public StorageMetrics getMetrics() {
        return metrics;
    }

    public void recordEarlierStoreFailure() {
        followsStoreFailure = true;
    }

    /** Returns whether a failure of the store, such as a flush that did not fit, has ended the previous opening. */
    public boolean followsStoreFailure() {
        return followsStoreFailure;
    }

    public void setObjectStore(ObjectStoreAccess newObjectStore) {
        objectStore = newObjectStore;
    }

    public ObjectStoreAccess getObjectStore() {
        return objectStore;
    }

    public Disk getDisk() {
        return disk;
    }

    /** Called once, by a task. */
    public void openStore(StoreProvider provider) {
        storeProvider = provider;
        store = provider.openStore();
    }

    public StoreProvider getStoreProvider() {
        return Objects.requireNonNull(storeProvider, "The store is not open");
    }

    public StateStore getStore() {
        return Objects.requireNonNull(store, "The store is not open");
    }

    public EventLoop getLogLoop() {
        return logLoop;
    }

    /** A takeover's output waits for this loop, so its tasks must not wait for the store, as a snapshot's first read does. */
    public EventLoop getLogReadLoop() {
        return logReadLoop;
    }

    public EventLoop getApplyLoop() {
        return applyLoop;
    }

    public EventLoop getCopyLoop() {
        return copyLoop;
    }

    public EventLoop getSpillLoop() {
        return spillLoop;
    }

    public EventLoop getDigestLoop() {
        return digestLoop;
    }

    /** Returns a loop that ends with this context. */
    public EventLoop createLoop(String name) {
        EventLoop loop = environment.createLoop(name);
        loops.add(loop);
        return loop;
    }

    /** Ends a loop from {@link #createLoop} after its current tasks. It must get no further one. */
    public void endLoop(EventLoop loop) {
        runTask(loop, () -> {}, () -> {
            loops.remove(loop);
            loop.shutDown();
        });
    }

    public long getNanos() {
        return environment.getMainLoop().getNanos();
    }

    public void sendMessage(String nodeName, Message message) {
        if (!isClosed) {
            environment.getTransport().sendMessage(nodeName, message);
        }
    }

    /** Runs {@code task} on {@code loop}. Any thread may call this. */
    public void runTask(EventLoop loop, Runnable task) {
        loop.execute(() -> {
            try {
                runUnlessClosed(task);
            } catch (StoreException | UncheckedIOException exception) {
                runOnMainLoop(() -> failureHandler.accept(exception));
            }
        });
    }

    /** Runs {@code task} on {@code loop}, and then {@code onDone} on the main loop. */
    public void runTask(EventLoop loop, Runnable task, Runnable onDone) {
        runTask(loop, () -> {
            task.run();
            runOnMainLoop(onDone);
        });
    }

    /** Runs {@code task} on {@code loop}, and then {@code resultHandler} on the main loop. */
    public <T> void computeResult(EventLoop loop, Supplier<T> task, Consumer<T> resultHandler) {
        runTask(loop, () -> {
            T result = task.get();
            runOnMainLoop(() -> resultHandler.accept(result));
        });
    }

    /** Any thread may call this. */
    public void runOnMainLoop(Runnable action) {
        environment.getMainLoop().execute(() -> runUnlessClosed(action));
    }

    public void schedule(long delayNanos, Runnable action) {
        environment.getMainLoop().schedule(delayNanos, () -> runUnlessClosed(action));
    }

    /** Any thread may call this. */
    public void runUnlessClosed(Runnable action) {
        if (!isClosed) {
            action.run();
        }
    }

    /** Counts and logs damage that the caller confines to a shard; rethrows any other failure. Any thread may call. */
    public void recordCorruption(StoreException exception) {
        if (!exception.isCorruption()) {
            throw exception;
        }
        metrics.corruptions.increment();
        LOGGER.warn("The store found corrupt data: {}", exception.getMessage());
    }

    /** Opens a snapshot, on the apply loop. Only the copy loop may scan it, or the digest loop until it closes it. */
    public ShardSnapshot openSnapshot(long storeShard) {
        ShardSnapshot snapshot = getStore().openSnapshot(storeShard);
        openSnapshots.add(snapshot);
        return snapshot;
    }

    /** Closes a snapshot after the scans that were submitted before. */
    public void closeSnapshot(ShardSnapshot snapshot) {
        runTask(copyLoop, () -> {
            if (openSnapshots.remove(snapshot)) {
                snapshot.close();
            }
        });
    }

    /** Runs {@code action} on the main loop after the submitted deletions of log and spill files, and closings of snapshots. */
    public void runAfterReleases(Runnable action) {
        runTask(spillLoop, () -> {}, () -> runTask(logReadLoop, () -> {}, () -> runTask(copyLoop, () -> {}, action)));
    }

    /** Ends all loops. The last one closes the store and runs {@code onClosed}. */
    public void close(Runnable onClosed) {
        isClosed = true;
        AtomicInteger runningLoopCount = new AtomicInteger(loops.size());
        for (EventLoop loop : loops) {
            loop.execute(() -> {
                if (runningLoopCount.decrementAndGet() == 0) {
                    closeStore();
                    onClosed.run();
                }
            });
            loop.shutDown();
        }
    }

    private void closeStore() {
        StateStore openStore = store;
        if (openStore == null) {
            return;
        }
        try {
            openSnapshots.forEach(ShardSnapshot::close);
            openStore.close();
        } catch (StoreException exception) {
            LOGGER.warn("Closing the store failed; the next opening replays the log", exception);
        }
    }
}
