package io.keylane.store.lsm;

import io.keylane.store.BackgroundTask;
import io.keylane.store.StoreRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Runs a store's background tasks only during a wait, in virtual time. */
final class ManualRuntime implements StoreRuntime, StoreRuntime.Scheduler {
    private final List<BackgroundTask> tasks = new ArrayList<>();
    private final SplittableRandom random;
    private long nowNanos;

    ManualRuntime() {
        this(1);
    }

    /** Stores that exchange runs need different seeds, from which their run ids come. */
    ManualRuntime(long seed) {
        random = new SplittableRandom(seed);
    }

    @Override
    public void addTask(BackgroundTask task) {
        tasks.add(task);
    }

    @Override
    public void handleChange() {}

    @Override
    public void runUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            BackgroundTask task = Collections.min(tasks, Comparator.comparingLong(BackgroundTask::getDueNanos));
            nowNanos = Math.max(nowNanos, task.getDueNanos());
            task.runStep();
        }
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public int drawRandomInt() {
        return random.nextInt();
    }

    @Override
    public Optional<StoreRuntime.Scheduler> getScheduler() {
        return Optional.of(this);
    }

    void runFor(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        runUntil(() -> nowNanos >= endNanos);
    }
}
