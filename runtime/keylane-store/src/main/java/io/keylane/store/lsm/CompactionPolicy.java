package io.keylane.store.lsm;

import io.keylane.store.run.Run;
import io.keylane.store.run.RunStatistics;
import java.util.Arrays;
import java.util.List;

/**
 * Chooses how many of a shard's newest runs to merge. Runs are tiered: an entry is rewritten only when that puts it
 * into a run several times as large, or when a merge of all runs frees much space.
 */
final class CompactionPolicy {
    /** Flushes of a shard wait while it has this many runs. */
    static final int MAX_RUN_COUNT = 48;

    private static final int MIN_SIZE_RATIO = 6;
    private static final int SIZE_RATIO_COUNT = 5;

    /** From this many runs on, the newer half is merged whatever their sizes. */
    private static final int FORCED_MERGE_RUN_COUNT = 32;

    /** Below this count, a shard is only a few memtables large, and overwritten values do not justify a merge. */
    private static final int MIN_SPACE_MERGE_RUN_COUNT = 4;

    /** A replica that gets only hedged reads has about 50 writes per read, and the preferred replica about 2. */
    private static final int MIN_WRITES_PER_RARE_READ = 8;

    /** Bounds the filters that a lookup queries when a rarely read shard takes over the reads of a failed replica. */
    private static final int MAX_DEFERRED_RUN_COUNT = 20;

    private static final double MAX_GARBAGE_FRACTION = 0.4;

    private CompactionPolicy() {}

    /**
     * Returns the lowest ratio of a merge's input to its largest run, which is 8 on average. It differs between shards, or
     * all of them would merge in the same round of flushes.
     */
    static int getSizeRatio(long shardId) {
        return MIN_SIZE_RATIO + (int) (shardId % SIZE_RATIO_COUNT);
    }

    /**
     * Returns the number of newest runs to merge, which may be zero.
     *
     * @param idleCount how many of the newest runs are not inputs of another merge
     */
    static int chooseRunCount(
            List<RunStatistics> runs, int idleCount, long watermark, int sizeRatio, long minRunBytes) {
        if (idleCount == runs.size() && (hasExcessGarbage(runs, watermark) || hasExcessOverwrites(runs))) {
            return idleCount;
        }
        int chosenCount = 0;
        long totalBytes = 0;
        long largestBytes = minRunBytes;
        for (int index = 0; index < idleCount; index++) {
            totalBytes += Math.max(minRunBytes, runs.get(index).dataBytes());
            largestBytes = Math.max(largestBytes, runs.get(index).dataBytes());
            if (totalBytes >= sizeRatio * largestBytes) {
                chosenCount = index + 1;
            }
        }
        return chosenCount == 0 && idleCount >= FORCED_MERGE_RUN_COUNT ? idleCount / 2 : chosenCount;
    }

    static boolean isRarelyRead(long readCount, long writeCount) {
        return readCount * MIN_WRITES_PER_RARE_READ < writeCount;
    }

    /** Returns whether a merge would only speed up reads. Merging more runs at once rewrites each entry less often. */
    static boolean canDeferMerge(List<RunStatistics> runs, long watermark) {
        return runs.size() < MAX_DEFERRED_RUN_COUNT && !hasExcessGarbage(runs, watermark) && !hasExcessOverwrites(runs);
    }

    /** Returns whether expired entries, and the entries that tombstones hide, take too much of the space. */
    static boolean hasExcessGarbage(List<RunStatistics> runs, long watermark) {
        if (runs.isEmpty()) {
            return false;
        }
        RunStatistics oldest = runs.get(runs.size() - 1);
        double bytesPerEntry = (double) oldest.dataBytes() / oldest.entryCount();
        double garbageBytes = 0;
        for (RunStatistics run : runs) {
            garbageBytes += run.estimateExpiredBytes(watermark) + run.tombstoneCount() * bytesPerEntry;
        }
        return garbageBytes >= MAX_GARBAGE_FRACTION * sumDataBytes(runs);
    }

    private static boolean hasExcessOverwrites(List<RunStatistics> runs) {
        return runs.size() >= MIN_SPACE_MERGE_RUN_COUNT
                && 2 * runs.stream().mapToLong(RunStatistics::overwrittenBytes).sum() >= sumDataBytes(runs);
    }

    static long sumDataBytes(List<RunStatistics> runs) {
        return runs.stream().mapToLong(RunStatistics::dataBytes).sum();
    }

    static List<RunStatistics> getStatistics(Run[] runs) {
        return Arrays.stream(runs).map(Run::getStatistics).toList();
    }
}
