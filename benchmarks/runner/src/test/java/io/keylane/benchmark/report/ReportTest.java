package io.keylane.benchmark.report;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.keylane.benchmark.scenario.Case;
import io.keylane.benchmark.scenario.Catalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
    private final Catalog catalog = new Catalog(300_000);

    @TempDir
    Path directory;

    @Test
    void excludesFailedRunsFromMediansAndRatios() throws IOException {
        Report report = new Report(directory, catalog, Map.of());
        for (double efficiency : List.of(500.0, 900.0, 600.0)) {
            report.addResult(createResult("headline", RunResult.Outcome.PASSED, efficiency));
        }
        report.addResult(createResult("headline", RunResult.Outcome.FAILED, 9999));
        report.addResult(createResult("flink-local/backlog", RunResult.Outcome.PASSED, 200));
        assertEquals(
                List.of(
                        "headline 3/4 passed ev/cpu-s=600 (500-900) FAILED: detail",
                        "flink-local/backlog 1/1 passed ev/cpu-s=200",
                        "headline : flink-local/backlog, events_per_cpu_second: 3.00 (target >= 2.5)"),
                report.formatSummary().lines().toList());
        assertTrue(report.hasFailure());
        assertTrue(Files.readAllLines(directory.resolve("results.md"))
                .contains("| events_per_cpu_second | 600 (500-900) | 500 | 900 | 600 | 9999 |"));
    }

    @Test
    void limitsSummaryLength() throws IOException {
        Report report = new Report(directory, catalog, Map.of());
        for (Case benchmarkCase : catalog.selectCases(List.of())) {
            report.addResult(createResult(benchmarkCase.getName(), RunResult.Outcome.PASSED, 123_456));
        }
        assertTrue(report.formatSummary().length() <= 1900);
    }

    private static RunResult createResult(String caseName, RunResult.Outcome outcome, double efficiency) {
        return new RunResult(
                caseName, "", "run", 1, 0, outcome, "detail", Map.of(Metric.EVENTS_PER_CPU_SECOND, efficiency));
    }
}
