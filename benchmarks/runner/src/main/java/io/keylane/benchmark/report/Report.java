package io.keylane.benchmark.report;

import io.keylane.benchmark.scenario.Catalog;
import io.keylane.node.admin.AdminJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Collects results, and rewrites its files after each, so that an interrupted benchmark leaves them. Thread-safe. */
public final class Report {
    private static final int MAX_SUMMARY_LENGTH = 1900;

    /** The metrics of the summary by their abbreviations. Those at the end are omitted first. */
    private static final List<Map.Entry<String, Metric>> SUMMARY_METRICS = List.of(
            Map.entry("ev/s", Metric.EVENTS_PER_SECOND),
            Map.entry("shortened-to-s", Metric.SHORTENED_TO_SECONDS),
            Map.entry("ev/cpu-s", Metric.EVENTS_PER_CPU_SECOND),
            Map.entry("p99", Metric.P99_MS),
            Map.entry("lookup-p99", Metric.LOOKUP_P99_MS),
            Map.entry("lookup-age-p99", Metric.LOOKUP_AGE_P99_MS),
            Map.entry("lookup-errors", Metric.LOOKUP_ERRORS),
            Map.entry("rule-apply-p99", Metric.RULE_APPLY_P99_MS),
            Map.entry("rule-publish-p99", Metric.RULE_PUBLISH_P99_MS),
            Map.entry("window-p99", Metric.WINDOW_P99_MS),
            Map.entry("recovery-s", Metric.RECOVERY_SECONDS),
            Map.entry("partition-p99", Metric.MEDIAN_PARTITION_P99_MS),
            Map.entry("longest-gap", Metric.LONGEST_PARTITION_GAP_MS),
            Map.entry("memory-%", Metric.STORAGE_MEMORY_PERCENT),
            Map.entry("device-reads", Metric.DEVICE_READS_PER_EVENT),
            Map.entry("checkpoint-p99", Metric.CHECKPOINT_P99_MS),
            Map.entry("watermark-p99", Metric.WATERMARK_P99_MS),
            Map.entry("in-flight", Metric.PEAK_READS_IN_FLIGHT),
            Map.entry("median-in-flight", Metric.MEDIAN_READS_IN_FLIGHT),
            Map.entry("holds-max", Metric.EXPIRED_HOLDS_MAX_MS),
            Map.entry("windows-max", Metric.MERCHANT_WINDOWS_MAX_MS),
            Map.entry("other-p99", Metric.OTHER_CARDS_P99_MS),
            Map.entry("p99.9", Metric.P99_9_MS),
            Map.entry("p50", Metric.P50_MS),
            Map.entry("attempt-changes", Metric.ATTEMPT_CHANGES),
            Map.entry("worker", Metric.WORKER_EVENTS_PER_CPU_SECOND),
            Map.entry("storage", Metric.STORAGE_EVENTS_PER_CPU_SECOND),
            Map.entry("coordinator", Metric.COORDINATOR_EVENTS_PER_CPU_SECOND),
            Map.entry("kafka", Metric.KAFKA_EVENTS_PER_CPU_SECOND),
            Map.entry("reads", Metric.REMOTE_READS_PER_EVENT),
            Map.entry("writes", Metric.REMOTE_WRITES_PER_EVENT),
            Map.entry("old-heap", Metric.PEAK_WORKER_OLD_HEAP_MIB),
            Map.entry("trend", Metric.EFFICIENCY_TREND),
            Map.entry("producer-lag", Metric.PRODUCER_LAG_MS),
            Map.entry("watch-late", Metric.WATCH_STARTED_LATE));

    private final Path directory;
    private final Catalog catalog;
    private final Map<String, Object> conditions;
    private final List<RunResult> runs = new ArrayList<>();

    /** {@code conditions} describe the invocation and the machine. */
    public Report(Path directory, Catalog catalog, Map<String, Object> conditions) {
        this.directory = directory;
        this.catalog = catalog;
        this.conditions = conditions;
    }

    public synchronized void addResult(RunResult result) throws IOException {
        runs.add(result);
        Map<String, Object> spreads = new LinkedHashMap<>();
        CaseSummary.groupRuns(runs)
                .forEach(summary -> spreads.put(summary.getFirstRun().formatLabel(), summary.computeSpreads()));
        AdminJson.MAPPER
                .writerWithDefaultPrettyPrinter()
                .writeValue(
                        directory.resolve("results.json").toFile(),
                        new TreeMap<>(Map.of("conditions", conditions, "cases", spreads, "runs", runs)));
        Files.write(directory.resolve("results.md"), formatMarkdown());
        System.out.println(
                result.directory() + ": " + formatLine(new CaseSummary(List.of(result)), SUMMARY_METRICS.size()));
    }

    public synchronized boolean hasFailure() {
        return runs.stream().anyMatch(run -> run.outcome() == RunResult.Outcome.FAILED);
    }

    /** Returns one line per case and ratio, with as many metrics as fit in 1,900 characters. */
    public synchronized String formatSummary() {
        String summary = "";
        for (int metricCount = SUMMARY_METRICS.size(); metricCount > 0; metricCount--) {
            List<String> lines = new ArrayList<>();
            for (CaseSummary caseSummary : CaseSummary.groupRuns(runs)) {
                lines.add(formatLine(caseSummary, metricCount));
            }
            lines.addAll(formatRatios());
            summary = String.join("\n", lines);
            if (summary.length() <= MAX_SUMMARY_LENGTH) {
                return summary;
            }
        }
        return summary.substring(0, MAX_SUMMARY_LENGTH);
    }

    private static String formatLine(CaseSummary summary, int metricCount) {
        StringBuilder line = new StringBuilder("%s %d/%d passed"
                .formatted(
                        summary.getFirstRun().formatLabel(),
                        summary.findPassedRuns().size(),
                        summary.runs().size()));
        Map<Metric, CaseSummary.Spread> spreads = summary.computeSpreads();
        for (Map.Entry<String, Metric> entry : SUMMARY_METRICS.subList(0, metricCount)) {
            CaseSummary.Spread spread = spreads.get(entry.getValue());
            if (spread != null) {
                line.append(' ').append(entry.getKey()).append('=').append(spread.formatRange());
            }
        }
        summary.runs().stream()
                .filter(run -> run.outcome() != RunResult.Outcome.PASSED)
                .findFirst()
                .ifPresent(run -> line.append(" %s: %.200s".formatted(run.outcome(), run.detail())));
        return line.toString();
    }

    private List<String> formatRatios() {
        List<CaseSummary> summaries = CaseSummary.groupRuns(runs);
        List<String> lines = new ArrayList<>();
        for (Catalog.Ratio ratio : catalog.getRatios()) {
            for (CaseSummary summary : summaries) {
                for (CaseSummary reference : summaries) {
                    formatRatio(ratio, summary, reference).ifPresent(lines::add);
                }
            }
        }
        return lines;
    }

    private static Optional<String> formatRatio(Catalog.Ratio ratio, CaseSummary summary, CaseSummary reference) {
        RunResult run = summary.getFirstRun();
        RunResult referenceRun = reference.getFirstRun();
        if (!run.caseName().equals(ratio.caseName())
                || !referenceRun.caseName().equals(ratio.referenceName())
                || !(referenceRun.distribution().isEmpty()
                        || referenceRun.distribution().equals(run.distribution()))) {
            return Optional.empty();
        }
        CaseSummary.Spread numerator = summary.computeSpreads().get(ratio.metric());
        CaseSummary.Spread denominator = reference.computeSpreads().get(ratio.metric());
        if (numerator == null || denominator == null) {
            return Optional.empty();
        }
        return Optional.of("%s : %s, %s: %.3g%s"
                .formatted(
                        run.formatLabel(),
                        ratio.referenceName(),
                        ratio.metric(),
                        numerator.median() / denominator.median(),
                        ratio.target().isEmpty() ? "" : " (target " + ratio.target() + ")"));
    }

    private List<String> formatMarkdown() {
        List<String> lines = new ArrayList<>(List.of("# Benchmark results", ""));
        conditions.forEach((name, value) -> lines.add("- %s: `%s`".formatted(name, value)));
        lines.addAll(List.of("", "## Ratios of medians", ""));
        formatRatios().forEach(ratio -> lines.add("- " + ratio));
        CaseSummary.groupRuns(runs).forEach(summary -> addCaseSection(lines, summary));
        return lines;
    }

    private void addCaseSection(List<String> lines, CaseSummary summary) {
        lines.addAll(List.of("", "## " + summary.getFirstRun().formatLabel(), ""));
        String target = catalog.selectCases(List.of(summary.getFirstRun().caseName()))
                .get(0)
                .getTarget();
        if (!target.isEmpty()) {
            lines.addAll(List.of("Target: " + target, ""));
        }
        lines.add(formatRow("", "median (range)", summary, RunResult::directory));
        lines.add(formatRow("---", "---:", summary, run -> "---:"));
        lines.add(formatRow(
                "outcome",
                "",
                summary,
                run -> run.outcome() + ": " + run.detail().replaceAll("[|\\n]", " ")));
        lines.add(
                formatRow("offered rate", "", summary, run -> run.rate() == 0 ? "backlog" : Long.toString(run.rate())));
        Map<Metric, CaseSummary.Spread> spreads = summary.computeSpreads();
        for (Metric metric : Metric.values()) {
            if (summary.runs().stream().anyMatch(run -> run.figures().containsKey(metric))) {
                lines.add(formatRow(
                        metric.toString(),
                        Optional.ofNullable(spreads.get(metric))
                                .map(CaseSummary.Spread::formatRange)
                                .orElse(""),
                        summary,
                        run -> Optional.ofNullable(run.figures().get(metric))
                                .map(CaseSummary::formatNumber)
                                .orElse("")));
            }
        }
        summary.runs().stream()
                .filter(run -> run.figures().containsKey(Metric.P99_MS))
                .forEach(run -> lines.addAll(List.of("", "![Latency](%s/latency.svg)".formatted(run.directory()))));
    }

    private static String formatRow(String name, String spread, CaseSummary summary, Function<RunResult, String> cell) {
        return summary.runs().stream()
                .map(cell)
                .collect(Collectors.joining(" | ", "| " + name + " | " + spread + " | ", " |"));
    }
}
