package io.keylane.engine.worker;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/**
 * Assigns a worker's task slots to its threads: in rotation, unless a slot is hot, which means that it has more load than
 * the mean thread. A slot changes its thread only between attempts.
 *
 * <p>Thread ownership: the main loop.
 */
final class ThreadLayout {
    /** A small gain counts, because the records of other keys cost a multiple of those of a hot key. */
    private static final double MIN_GAIN = 0.04;

    private final int threadCount;
    private final int[] rotation;
    private int[] threadIndexes;
    private int[] plannedThreadIndexes;
    private long[] lastTotalLoads;

    ThreadLayout(int slotCount, int threadCount) {
        this.threadCount = threadCount;
        rotation = IntStream.range(0, slotCount)
                .map(slotIndex -> slotIndex % threadCount)
                .toArray();
        threadIndexes = rotation;
        plannedThreadIndexes = rotation;
        lastTotalLoads = new long[slotCount];
    }

    int getThreadIndex(int slotIndex) {
        return threadIndexes[slotIndex];
    }

    /** Returns how many of the first {@code taskCount} slots run on one thread. */
    int countThreadTasks(int threadIndex, int taskCount) {
        return (int) Arrays.stream(threadIndexes, 0, taskCount)
                .filter(index -> index == threadIndex)
                .count();
    }

    /** Returns whether the next attempt would relieve the busiest thread. */
    boolean hasBetterPlan() {
        return !Arrays.equals(plannedThreadIndexes, threadIndexes);
    }

    void startAttempt() {
        threadIndexes = plannedThreadIndexes;
        lastTotalLoads = new long[rotation.length];
    }

    /** Plans by the increase of {@code taskLoads}, which has each task's {@code getTotalLoad}. */
    void updatePlan(long[] taskLoads) {
        long[] totalLoads = Arrays.copyOf(taskLoads, rotation.length);
        long[] loads = new long[rotation.length];
        Arrays.setAll(loads, slotIndex -> Math.max(1, totalLoads[slotIndex] - lastTotalLoads[slotIndex]));
        lastTotalLoads = totalLoads;
        LongSummaryStatistics statistics = Arrays.stream(loads).summaryStatistics();
        // Without input, as during a handover, the last plan stays.
        if (statistics.getMax() > 1) {
            int[] candidate = statistics.getMax() > statistics.getSum() / threadCount ? balanceLoads(loads) : rotation;
            boolean isBetter = computeMaxLoad(candidate, loads) < (1 - MIN_GAIN) * computeMaxLoad(threadIndexes, loads);
            plannedThreadIndexes = isBetter ? candidate : threadIndexes;
        }
    }

    /** Gives each slot, the heaviest first, to the thread with the least load. */
    private int[] balanceLoads(long[] loads) {
        int[] layout = new int[loads.length];
        long[] threadLoads = new long[threadCount];
        List<Integer> threads = IntStream.range(0, threadCount).boxed().toList();
        for (int slotIndex : IntStream.range(0, loads.length)
                .boxed()
                .sorted(Comparator.comparingLong(index -> -loads[index]))
                .toList()) {
            layout[slotIndex] = Collections.min(threads, Comparator.comparingLong(index -> threadLoads[index]));
            threadLoads[layout[slotIndex]] += loads[slotIndex];
        }
        return layout;
    }

    private long computeMaxLoad(int[] layout, long[] loads) {
        long[] threadLoads = new long[threadCount];
        for (int slotIndex = 0; slotIndex < layout.length; slotIndex++) {
            threadLoads[layout[slotIndex]] += loads[slotIndex];
        }
        return Arrays.stream(threadLoads).max().orElseThrow();
    }
}
