package io.keylane.store.lsm.compaction;

import io.keylane.api.state.State;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Chooses the adjacent runs of a shard to merge. Runs are tiered: an entry is rewritten only when that puts it
 * into a run several times as large, when it completes one of the {@link TimePartitions}, or when that frees much space.
 */
public final class CompactionPolicy {
    /** Flushes of a shard wait while it has this many runs. */
    public static final int MAX_RUN_COUNT = 60;

    private static final int MIN_SIZE_RATIO = 6;
    private static final int SIZE_RATIO_COUNT = 5;
    private static final double MIN_PARTITION_COUNT = 3.5;
    private static final double PARTITION_COUNT_STEP = 0.125;
    private static final int PARTITION_COUNT_VARIANTS = 13;

    /** From this many runs on, the newer half is merged whatever their sizes. */
    private static final int FORCED_MERGE_RUN_COUNT = 38;

    /** Below this count, a shard is only a few memtables large, and overwritten values do not justify a merge. */
    private static final int MIN_SPACE_MERGE_RUN_COUNT = 4;

    /** A replica that gets only hedged reads has about 50 writes per read, and the preferred replica about 2. */
    private static final int MIN_WRITES_PER_RARE_READ = 8;

    /** Bounds the filters that a lookup queries when a rarely read shard takes over the reads of a failed replica. */
    private static final int MAX_DEFERRED_RUN_COUNT = 20;

    private static final double MAX_GARBAGE_FRACTION = 0.4;

    /** A time partition is mostly expired at about this fraction of its shard. */
    private static final double MAX_EXPIRED_FRACTION = 0.2;

    enum Purpose {
        /** The merge drops expired entries, and mixes no time partitions. */
        EXPIRY,
        SPACE,
        RUN_COUNT,
        /** The merge drops overwritten entries, and soon would not fit on the disk. */
        LOW_SPACE,
        /** The directories of the shard's runs exceed its share of the heap. */
        LOW_MEMORY,
        /** One run moves to lower addresses, so that the data file can shrink. */
        RELOCATION
    }

    /** A merge of the runs {@code [start, end)}. */
    record Choice(int start, int end, Purpose purpose) {}

    /** The lowest ratio of a merge's input to its largest run. */
    private final int sizeRatio;

    private final TimePartitions partitions;
    private final long minRunBytes;

    /** The parameters differ between shards, or all of them would merge in the same round of flushes. */
    CompactionPolicy(long shardId, long minRunBytes) {
        this.minRunBytes = minRunBytes;
        sizeRatio = getSizeRatio(shardId);
        partitions = new TimePartitions(
                MIN_PARTITION_COUNT + PARTITION_COUNT_STEP * (int) (shardId % PARTITION_COUNT_VARIANTS));
    }

    /**
     * Returns the merges that are due, the most useful first. They may overlap.
     *
     * @param runs newest first
     */
    List<Choice> listChoices(List<RunStatistics> runs, long watermark) {
        List<Choice> choices = new ArrayList<>();
        addExpiredRuns(runs, watermark, choices);
        addPartlyExpiredRun(runs, watermark, choices);
        if (choices.isEmpty() && (hasExcessGarbage(runs, watermark) || hasExcessOverwrites(runs))) {
            choices.add(new Choice(0, runs.size(), Purpose.SPACE));
        }
        for (int start = 0, end = 0; start < runs.size(); start = ++end) {
            while (end < runs.size() && !partitions.isClosed(runs.get(end))) {
                end++;
            }
            addOpenRuns(runs, start, end, choices);
        }
        if (runs.size() >= FORCED_MERGE_RUN_COUNT) {
            choices.add(new Choice(0, runs.size() / 2, Purpose.RUN_COUNT));
        }
        return choices;
    }

    private static void addExpiredRuns(List<RunStatistics> runs, long watermark, List<Choice> choices) {
        int end = runs.size();
        while (end > 0 && !TimePartitions.isMostlyExpired(runs.get(end - 1), watermark)) {
            end--;
        }
        int start = end;
        while (start > 0 && TimePartitions.isMostlyExpired(runs.get(start - 1), watermark)) {
            start--;
        }
        if (start < end) {
            // Without older runs, no expired entry needs a tombstone.
            boolean includesOlderRuns =
                    sumDataBytes(runs.subList(end, runs.size())) <= sumDataBytes(runs.subList(start, end));
            choices.add(new Choice(start, includesOlderRuns ? runs.size() : end, Purpose.EXPIRY));
        }
    }

    /** Runs that cover several partitions, as after an import, are rewritten one by one, and so shrink until partitions replace them. */
    private static void addPartlyExpiredRun(List<RunStatistics> runs, long watermark, List<Choice> choices) {
        List<Long> expiredBytes = runs.stream()
                .map(run -> run.getMedianExpiry() == State.NO_EXPIRY ? 0 : run.estimateExpiredBytes(watermark))
                .toList();
        long totalExpiredBytes =
                expiredBytes.stream().mapToLong(Long::longValue).sum();
        if (choices.isEmpty() && runs.size() > 1 && totalExpiredBytes > MAX_EXPIRED_FRACTION * sumDataBytes(runs)) {
            int index = expiredBytes.indexOf(Collections.max(expiredBytes));
            choices.add(new Choice(index, index + 1, Purpose.EXPIRY));
        }
    }

    /** Returns the index from which on {@code runs} are one closed run, or only open ones. */
    int findOldestPartitionStart(List<RunStatistics> runs) {
        int start = runs.size() - 1;
        while (start > 0 && !partitions.isClosed(runs.get(start)) && !partitions.isClosed(runs.get(start - 1))) {
            start--;
        }
        return start;
    }

    /** Adds the merges of the first runs of {@code [start, end)}, of which none is closed, the longest first. */
    private void addOpenRuns(List<RunStatistics> runs, int start, int end, List<Choice> choices) {
        int position = choices.size();
        long totalBytes = 0;
        long largestBytes = minRunBytes;
        for (int index = start; index < end; index++) {
            totalBytes += Math.max(minRunBytes, runs.get(index).dataBytes());
            largestBytes = Math.max(largestBytes, runs.get(index).dataBytes());
            if (index > start
                    && partitions.isComplete(runs.get(index), runs.get(start).endWatermark())) {
                choices.add(position, new Choice(start, index + 1, Purpose.SPACE));
            } else if (totalBytes >= sizeRatio * largestBytes) {
                choices.add(position, new Choice(start, index + 1, Purpose.RUN_COUNT));
            }
        }
    }

    /** Returns the merge of the newer half of {@code runs}, and of the next ones that are no larger than its output. */
    static Choice chooseNewestRuns(List<RunStatistics> runs) {
        int end = runs.size() / 2;
        while (end < runs.size() && runs.get(end).dataBytes() <= sumDataBytes(runs.subList(0, end))) {
            end++;
        }
        return new Choice(0, end, Purpose.LOW_MEMORY);
    }

    public static int getSizeRatio(long shardId) {
        return MIN_SIZE_RATIO + (int) (shardId % SIZE_RATIO_COUNT);
    }

    public static boolean isRarelyRead(long readCount, long writeCount) {
        return readCount * MIN_WRITES_PER_RARE_READ < writeCount;
    }

    /** Returns whether a merge would only speed up reads. Merging more runs at once rewrites each entry less often. */
    static boolean canDeferMerge(Choice choice, int runCount) {
        return choice.purpose() == Purpose.RUN_COUNT && runCount < MAX_DEFERRED_RUN_COUNT;
    }

    /** Returns whether expired entries, and the entries that tombstones or much smaller values hide, take too much of the space. */
    public static boolean hasExcessGarbage(List<RunStatistics> runs, long watermark) {
        return !runs.isEmpty()
                && Math.max(estimateGarbageBytes(runs, watermark), (double) sumRemovedLargeBytes(runs))
                        >= MAX_GARBAGE_FRACTION * sumDataBytes(runs);
    }

    private static long sumRemovedLargeBytes(List<RunStatistics> runs) {
        return runs.stream().mapToLong(run -> run.largeValues().removedBytes()).sum();
    }

    private static double estimateGarbageBytes(List<RunStatistics> runs, long watermark) {
        RunStatistics oldest = runs.get(runs.size() - 1);
        double bytesPerEntry = (double) oldest.dataBytes() / oldest.entryCount();
        double garbageBytes = 0;
        for (RunStatistics run : runs) {
            garbageBytes += run.estimateExpiredBytes(watermark) + run.tombstoneCount() * bytesPerEntry;
        }
        return garbageBytes;
    }

    /** Returns whether a merge of all runs frees enough to be due where disk space is scarce. */
    static boolean hasReclaimableOverwrites(List<RunStatistics> runs) {
        return runs.size() > 1 && 3 * sumOverwrittenBytes(runs) >= sumDataBytes(runs);
    }

    /** Returns the fraction of the bytes that a merge of all {@code runs} would drop as overwritten. */
    static double getOverwrittenFraction(List<RunStatistics> runs) {
        return runs.size() < 2
                ? 0
                : (double) sumOverwrittenBytes(runs.subList(0, runs.size() - 1)) / sumDataBytes(runs);
    }

    /** Errs on the low side, because a merge that fails is only repeated later, and one that never starts frees nothing. */
    static long estimateOutputBytes(List<RunStatistics> inputs, long watermark) {
        return inputs.isEmpty()
                ? 0
                : sumDataBytes(inputs)
                        - sumOverwrittenBytes(inputs.subList(0, inputs.size() - 1))
                        - (long) estimateGarbageBytes(inputs, watermark);
    }

    private static long sumOverwrittenBytes(List<RunStatistics> runs) {
        return runs.stream().mapToLong(RunStatistics::overwrittenBytes).sum();
    }

    private static boolean hasExcessOverwrites(List<RunStatistics> runs) {
        return runs.size() >= MIN_SPACE_MERGE_RUN_COUNT && 2 * sumOverwrittenBytes(runs) >= sumDataBytes(runs);
    }

    public static long sumDataBytes(List<RunStatistics> runs) {
        return runs.stream().mapToLong(RunStatistics::dataBytes).sum();
    }

    public static List<RunStatistics> getStatistics(Run[] runs) {
        return Arrays.stream(runs).map(Run::getStatistics).toList();
    }
}
