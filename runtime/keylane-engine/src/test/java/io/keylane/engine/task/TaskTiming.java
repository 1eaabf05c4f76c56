package io.keylane.engine.task;

import static io.keylane.engine.model.Choices.chooseOne;

import java.util.random.RandomGenerator;

/**
 * The upper bounds of the random delays around the tasks of a {@link TaskCluster}. One delay in fifty is up to twenty
 * times its bound.
 */
record TaskTiming(
        long readNanos,
        long scanNanos,
        long exchangeNanos,
        long commitNanos,
        long checkpointIntervalNanos,
        int maxPendingCheckpoints,
        int maxPageEntryCount) {
    private static final long MILLISECOND = 1_000_000;

    static final TaskTiming DEFAULT =
            new TaskTiming(5 * MILLISECOND, 5 * MILLISECOND, MILLISECOND, MILLISECOND, 20 * MILLISECOND, 3, 1000);

    static TaskTiming createRandom(RandomGenerator random) {
        return new TaskTiming(
                chooseOne(random, 0, 2, 20) * MILLISECOND,
                chooseOne(random, 0, 2, 20, 60) * MILLISECOND,
                chooseOne(random, 0, 1, 10) * MILLISECOND,
                chooseOne(random, 0, 1, 10) * MILLISECOND,
                chooseOne(random, 3, 10, 50) * MILLISECOND,
                chooseOne(random, 1, 2, 8),
                chooseOne(random, 1, 3, 1000));
    }

    TaskTiming withReadNanos(long nanos) {
        return new TaskTiming(
                nanos,
                nanos,
                exchangeNanos,
                commitNanos,
                checkpointIntervalNanos,
                maxPendingCheckpoints,
                maxPageEntryCount);
    }

    static long drawDelayNanos(RandomGenerator random, long boundNanos) {
        return random.nextLong((random.nextInt(50) == 0 ? 20 * boundNanos : boundNanos) + 1);
    }
}
