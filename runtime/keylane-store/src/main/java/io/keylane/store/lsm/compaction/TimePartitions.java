package io.keylane.store.lsm.compaction;

import io.keylane.api.state.State;
import io.keylane.store.run.RunStatistics;
import java.util.List;

/**
 * Keeps entries with a TTL in runs that each cover a fixed share of it, so that a run expires as a whole. Such a run is
 * <i>closed</i>: no merge mixes it with newer entries. A run's TTL is inferred from the median expiry time of its bytes, so
 * a run whose bytes mostly never expire is never closed.
 *
 * @param partitionCount the closed runs per TTL. More of them hold fewer expired bytes, but need larger filters.
 */
record TimePartitions(double partitionCount) {
    /** The median of a merge's output differs a little from those of its inputs. */
    private static final double MIN_CLOSED_FRACTION = 0.8;

    /** After this share of its duration beyond the median, 85% of a run with evenly spread times has expired. */
    private static final double EXPIRY_DELAY_FRACTION = 0.35;

    boolean isClosed(RunStatistics run) {
        return getCoveredFraction(run, run.endWatermark()) >= MIN_CLOSED_FRACTION;
    }

    /** Returns whether the entries from the start of {@code run} until {@code watermark} fill a partition. */
    boolean isComplete(RunStatistics run, long watermark) {
        return getCoveredFraction(run, watermark) >= 1;
    }

    private double getCoveredFraction(RunStatistics run, long endWatermark) {
        if (!hasTtl(run)) {
            return 0;
        }
        double ttlMillis = (double) run.getMedianExpiry() - run.startWatermark() - getDurationMillis(run) / 2;
        return ((double) endWatermark - run.startWatermark()) * partitionCount / Math.max(1, ttlMillis);
    }

    static boolean isMostlyExpired(RunStatistics run, long watermark) {
        return hasTtl(run)
                && run.getMedianExpiry() <= watermark
                && run.getMedianExpiry() + EXPIRY_DELAY_FRACTION * getDurationMillis(run) <= watermark;
    }

    /** Returns the start of a merge's output. It is unknown if that of most input bytes is, as after a restore. */
    static long findStartWatermark(List<RunStatistics> inputs) {
        List<RunStatistics> knownInputs = inputs.stream()
                .filter(run -> run.startWatermark() != RunStatistics.UNKNOWN_WATERMARK)
                .toList();
        return 2 * CompactionPolicy.sumDataBytes(knownInputs) <= CompactionPolicy.sumDataBytes(inputs)
                ? RunStatistics.UNKNOWN_WATERMARK
                : knownInputs.stream()
                        .mapToLong(RunStatistics::startWatermark)
                        .min()
                        .orElseThrow();
    }

    private static boolean hasTtl(RunStatistics run) {
        return run.startWatermark() != RunStatistics.UNKNOWN_WATERMARK && run.getMedianExpiry() != State.NO_EXPIRY;
    }

    private static double getDurationMillis(RunStatistics run) {
        return Math.max(0, (double) run.endWatermark() - run.startWatermark());
    }
}
