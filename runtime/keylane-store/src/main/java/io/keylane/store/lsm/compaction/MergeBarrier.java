package io.keylane.store.lsm.compaction;

import io.keylane.store.run.Run;

/**
 * Keeps a run boundary at which an absent replica can continue. After a merge across it, that replica would have to copy
 * the older runs' entries again.
 */
final class MergeBarrier {
    /** From this many runs on, the barrier is ignored, so that it never stalls a flush. */
    private static final int MAX_RUN_COUNT = CompactionPolicy.MAX_RUN_COUNT * 3 / 4;

    private MergeBarrier() {}

    /**
     * Returns how many of the newest {@code runs} a merge may take: those after {@code barrierEpoch}, or all if the others
     * would add at most half to the absent replica's copy.
     */
    static int countMergeableRuns(Run[] runs, long barrierEpoch) {
        int newerCount = 0;
        long newerBytes = 0;
        long olderBytes = 0;
        for (Run run : runs) {
            if (run.getBoundary().idleSince().epoch() > barrierEpoch) {
                newerCount++;
                newerBytes += run.getStatistics().dataBytes();
            } else {
                olderBytes += run.getStatistics().dataBytes();
            }
        }
        return newerCount == 0 || 2 * olderBytes <= newerBytes || runs.length >= MAX_RUN_COUNT
                ? runs.length
                : newerCount;
    }
}
