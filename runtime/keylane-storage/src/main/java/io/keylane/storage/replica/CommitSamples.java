package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;
import java.util.ArrayDeque;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The times at which a growing commit became known. Thread ownership: the main loop. */
final class CommitSamples {
    private record Sample(long nanos, CheckpointId commit) {}

    /** Newest first. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    /** Keeps what the other methods need for ages up to {@code maxAgeNanos}. */
    void addSample(CheckpointId commit, long nowNanos, long maxAgeNanos) {
        if (samples.isEmpty() || commit.isAfter(samples.getFirst().commit)) {
            samples.addFirst(new Sample(nowNanos, commit));
        }
        CheckpointId oldestNeeded = findCommitKnownAt(nowNanos - maxAgeNanos);
        while (oldestNeeded.isAfter(samples.getLast().commit)) {
            samples.removeLast();
        }
    }

    CheckpointId findCommitKnownAt(long nanos) {
        for (Sample sample : samples) {
            if (nanos - sample.nanos >= 0) {
                return sample.commit;
            }
        }
        return CheckpointId.INITIAL;
    }

    /** Estimates how many epochs have committed from {@code startNanos} through {@code currentEpoch}. */
    long countEpochsSince(long startNanos, long currentEpoch) {
        CheckpointId older = findCommitKnownAt(startNanos);
        if (older.equals(CheckpointId.INITIAL)) {
            return 0;
        }
        return estimateEpochCount(LongStream.concat(
                        LongStream.of(currentEpoch),
                        samples.stream()
                                .filter(sample -> !older.isAfter(sample.commit))
                                .mapToLong(sample -> sample.commit.epoch()))
                .distinct()
                .toArray());
    }

    /**
     * Counts each step between the descending {@code epochs} as their median, and a single step as one epoch. After a
     * restart or a pause, one step spans the whole outage, and a comparison that far ahead would delay a repair as long.
     */
    static long estimateEpochCount(long[] epochs) {
        long[] steps = IntStream.range(1, epochs.length)
                .mapToLong(index -> epochs[index - 1] - epochs[index])
                .sorted()
                .toArray();
        return steps.length <= 1 ? steps.length : steps.length * steps[(steps.length - 1) / 2];
    }
}
