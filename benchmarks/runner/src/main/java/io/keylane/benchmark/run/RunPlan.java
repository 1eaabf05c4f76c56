package io.keylane.benchmark.run;

import fraudchecker.watch.LatencyWindow;
import io.keylane.benchmark.report.Metric;
import io.keylane.benchmark.report.RunResult;
import io.keylane.benchmark.scenario.Case;
import io.keylane.benchmark.scenario.Load;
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
}
