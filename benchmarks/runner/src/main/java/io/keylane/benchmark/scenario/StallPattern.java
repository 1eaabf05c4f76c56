package io.keylane.benchmark.scenario;

import io.keylane.benchmark.process.ProcessStalls.Stall;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Imitates slow or lost machines. A lost machine closes no connection, so it is a long stall too. */
public enum StallPattern {
    NONE,
    /** One worker stalls for 0.5 s in each 2.5 s. */
    PAUSED_WORKER,
    /** Workers and storage nodes lose their {@link #STOLEN_SHARES} in stalls of 15 ms on average. */
    NOISY,
    /** The same shares in stalls of 60 ms. */
    LONG_STALLS,
    /** One worker stalls for a quarter of the run, after a third. */
    LOST_WORKER;

    /**
     * By role: the share of its requested CPU time that a virtual machine lost, at even quantiles of 98 busy ones. The
     * stall durations are assumptions, because hosts report only the sum of each second.
     */
    private static final Map<String, List<Double>> STOLEN_SHARES = Map.of(
            "worker", List.of(0.1, 0.22, 0.29, 0.35, 0.42, 0.5, 0.58, 0.68),
            "storage", List.of(0.15, 0.32, 0.41, 0.47, 0.52, 0.64));

    /** Returns the stalls of the process with {@code index} among those of {@code role}, in order. */
    public List<Stall> planStalls(String role, int index, double runSeconds, RandomGenerator random) {
        List<Stall> stalls = new ArrayList<>();
        boolean isFirstWorker = role.equals("worker") && index == 0;
        List<Double> shares = STOLEN_SHARES.get(role);
        if (this == PAUSED_WORKER && isFirstWorker) {
            for (double end = 2.5; end <= runSeconds; end += 2.5) {
                stalls.add(new Stall(end - 0.5, end));
            }
        } else if (this == LOST_WORKER && isFirstWorker) {
            stalls.add(new Stall(runSeconds / 3, runSeconds / 3 + runSeconds / 4));
        } else if ((this == NOISY || this == LONG_STALLS) && shares != null) {
            double share = shares.get(index % shares.size());
            double meanStallSeconds = this == NOISY ? 0.015 : 0.06;
            double meanGapSeconds = meanStallSeconds * (1 - share) / share;
            double start = meanGapSeconds * random.nextExponential();
            while (start < runSeconds) {
                double end = Math.min(runSeconds, start + meanStallSeconds * random.nextExponential());
                stalls.add(new Stall(start, end));
                start = end + meanGapSeconds * random.nextExponential();
            }
        }
        return stalls;
    }
}
