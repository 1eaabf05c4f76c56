package io.keylane.store;

import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/** The clock, randomness and threads of a store. With the disk, they are all that is nondeterministic in it. */
public interface StoreRuntime {
    /** Runs background tasks on the thread that also makes all calls to the store. */
    interface Scheduler {
        void addTask(BackgroundTask task);

        /** Follows each change that may have moved the due time of a task. */
        void handleChange();

        /** Runs steps of the tasks until {@code condition} is true. */
        void runUntil(BooleanSupplier condition);
    }

    /** Returns the time of a monotonic clock, which is not negative. */
    long getNanos();

    int drawRandomInt();

    /** Without a scheduler, each background task has a thread. */
    Optional<Scheduler> getScheduler();

    static StoreRuntime createThreaded() {
        long originNanos = System.nanoTime();
        return new StoreRuntime() {
            @Override
            public long getNanos() {
                return System.nanoTime() - originNanos;
            }

            @Override
            public int drawRandomInt() {
                return ThreadLocalRandom.current().nextInt();
            }

            @Override
            public Optional<Scheduler> getScheduler() {
                return Optional.empty();
            }
        };
    }
}
