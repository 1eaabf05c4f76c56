package io.keylane.benchmark.run;

import fraudchecker.watch.LatencyWindow;
import io.keylane.benchmark.report.Metric;
import io.keylane.benchmark.report.RunResult;
import io.keylane.benchmark.scenario.Case;
import io.keylane.benchmark.scenario.Load;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One run of one case.
 *
 * @param distributionLabel see {@link io.keylane.benchmark.report.RunResult}
 * @param sampleShare the share of the keys whose every record is verified
 * @param outputDirectory receives the logs, the timeline and the plot
 */
public record RunPlan(
        Case benchmarkCase,
        Load load,
        Path distribution,
        String distributionLabel,
        double sampleShare,
        boolean reusesPreload,
        Path outputDirectory) {
    /** Returns this run with a load that fits in {@code diskBytes}, if a shorter one does. */
    RunPlan shortenToFit(long diskBytes) throws IOException {
        return new RunPlan(
                benchmarkCase,
                load.shortenToFit(diskBytes, reusesPreload),
                distribution,
                distributionLabel,
                sampleShare,
                reusesPreload,
                outputDirectory);
    }

    /** Returns the same run with its output in a sibling directory. */
    public RunPlan createWarmUp() {
        return new RunPlan(
                benchmarkCase,
                load,
                distribution,
                distributionLabel,
                sampleShare,
                reusesPreload,
                outputDirectory.resolveSibling("warm-up"));
    }

    RunResult createResult(RunResult.Outcome outcome, String detail, Map<Metric, Double> figures) {
        return new RunResult(
                benchmarkCase.getName(),
                distributionLabel,
                String.valueOf(outputDirectory.getFileName()),
                load.workload().seed(),
                load.rate(),
                outcome,
                detail,
                figures);
    }

    @Nullable
    LatencyWindow findDisturbance() {
        return load.findDisturbance(benchmarkCase.getFault());
    }

    /** Returns 0 if memory is not limited. */
    long getStateMemoryBytes() {
        return benchmarkCase.getStateMemoryBytes(load);
    }
}
