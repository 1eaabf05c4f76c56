package io.keylane.benchmark.report;

import java.util.Map;

/**
 * The outcome of one run.
 *
 * @param distribution the label of Keylane's distribution; empty for Flink, or if there is only one
 * @param directory the name of the directory with the run's logs
 * @param detail the kind of verification, or the reason for another outcome than PASSED
 * @param rate the offered events per second, or 0 for a backlog
 */
public record RunResult(
        String caseName,
        String distribution,
        String directory,
        long seed,
        long rate,
        Outcome outcome,
        String detail,
        Map<Metric, Double> figures) {
    /** Only the figures of runs that have passed verification count towards medians. */
    public enum Outcome {
        PASSED,
        FAILED,
        SKIPPED
    }

    String formatLabel() {
        return distribution.isEmpty() ? caseName : caseName + " @" + distribution;
    }
}
