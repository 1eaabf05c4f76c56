package fraudchecker.distributed.report;

import fraudchecker.distributed.log.EpochEntry;
import fraudchecker.distributed.log.HostEntry;
import fraudchecker.distributed.log.LogFile;
import fraudchecker.distributed.log.MetricsEntry;
import fraudchecker.distributed.log.ModelEntry;
import fraudchecker.distributed.log.Stage;
import fraudchecker.distributed.log.WatchEntry;
import fraudchecker.watch.WatchReport;
import fraudchecker.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The logs of all hosts of a run. Their clocks must be synchronized. */
public final class RunLogs {
    private static final Pattern INTERVAL = Pattern.compile("(.+):(\\d{1,9})-(\\d{1,9})");

    /** {@code endSecond} is exclusive. Both are Unix times. */
    record Interval(Stage stage, long startSecond, long endSecond) {}

    private final List<ModelEntry> modelEntries;
    private final NavigableMap<Long, List<WatchEntry>> watchEntries;
    private final NavigableMap<Long, List<HostEntry>> hostEntries;
    private final NavigableMap<Long, List<MetricsEntry>> metricsEntries;
    private final List<EpochEntry> epochEntries;
    private final Map<String, Stage> stages = new LinkedHashMap<>();

    public RunLogs(List<Path> directories) throws IOException {
        modelEntries = LogFile.readEntries(directories, ModelEntry.class);
        watchEntries = indexBySecond(LogFile.readEntries(directories, WatchEntry.class), WatchEntry::epochSecond);
        hostEntries = indexBySecond(LogFile.readEntries(directories, HostEntry.class), HostEntry::epochSecond);
        metricsEntries = indexBySecond(LogFile.readEntries(directories, MetricsEntry.class), MetricsEntry::epochSecond);
        epochEntries = EpochEntry.readEntries(directories);
        flattenEntries(watchEntries)
                .forEach(entry -> entry.stages().forEach(stage -> stages.putIfAbsent(stage.name(), stage)));
        if (stages.isEmpty()) {
            throw new IllegalArgumentException("no watch log below " + directories + " has a stage");
        }
    }

    public DigestComparison.Result verifyOutput(Workload workload) {
        long endIndex =
                stages.values().stream().mapToLong(Stage::endIndex).max().orElseThrow();
        return new DigestComparison(workload, endIndex, false).compareLogs(modelEntries, flattenEntries(watchEntries));
    }

    /** If a model has ended early, verifies the stages that all models have finished, and returns the result by the last one's name. */
    public Map<String, DigestComparison.Result> verifyModelledStages(Workload workload) {
        long modelEndIndex = modelEntries.stream()
                .collect(Collectors.toMap(ModelEntry::share, ModelEntry::endIndex, Math::max))
                .values()
                .stream()
                .reduce(Math::min)
                .orElse(0L);
        if (stages.values().stream().allMatch(stage -> stage.endIndex() <= modelEndIndex)) {
            return Map.of();
        }
        return stages.values().stream()
                .filter(stage -> stage.endIndex() <= modelEndIndex)
                .max(Comparator.comparingLong(Stage::endIndex))
                .map(stage -> Map.of(
                        stage.name(),
                        new DigestComparison(workload, stage.endIndex(), true)
                                .compareLogs(modelEntries, flattenEntries(watchEntries))))
                .orElse(Map.of());
    }

    /** Returns the scheduled duration of each stage, as one interval of {@code warmUpSeconds} unless that is 0, and then intervals of at most {@code maxSeconds}. */
    public List<String> listStageIntervals(int warmUpSeconds, int maxSeconds) {
        if (maxSeconds < 1) {
            throw new IllegalArgumentException("--every " + maxSeconds + " is not positive");
        }
        List<String> intervals = new ArrayList<>();
        for (Stage stage : stages.values()) {
            long seconds = getEndSecond(stage) - getStartSecond(stage);
            for (long start = 0; start < seconds; ) {
                long end = Math.min(seconds, start < warmUpSeconds ? warmUpSeconds : start + maxSeconds);
                intervals.add(stage.name() + ":" + start + "-" + end);
                start = end;
            }
        }
        return intervals;
    }

    /** Returns each stage after the preload as one interval, without its first {@code warmUpSeconds}. */
    public List<String> listMeasuredIntervals(Workload workload, int warmUpSeconds) {
        return stages.values().stream()
                .filter(stage -> stage.endIndex() > workload.getPreloadEventCount())
                .filter(stage -> getEndSecond(stage) - getStartSecond(stage) > warmUpSeconds)
                .map(stage -> stage.name() + ":" + warmUpSeconds + "-" + (getEndSecond(stage) - getStartSecond(stage)))
                .toList();
    }

    /** {@code interval} has the form STAGE:START-END, in seconds since the stage's start. */
    public IntervalSummary summarizeInterval(String interval) {
        Interval parsed = parseInterval(interval);
        return summarizeSeconds(parsed.startSecond(), parsed.endSecond());
    }

    List<MetricsEntry> listMetrics(Interval interval) {
        return flattenEntries(metricsEntries.subMap(interval.startSecond(), interval.endSecond()));
    }

    List<HostEntry> listSamples(Interval interval) {
        return flattenEntries(hostEntries.subMap(interval.startSecond(), interval.endSecond()));
    }

    List<EpochEntry> listEpochs() {
        return epochEntries;
    }

    /** An interval that reaches the end of its stage includes the scores that became visible after it. */
    List<WatchEntry> listScores(Interval interval) {
        long nextStageSecond = stages.values().stream()
                .mapToLong(RunLogs::getStartSecond)
                .filter(second -> second >= interval.endSecond())
                .min()
                .orElse(Long.MAX_VALUE);
        return flattenEntries(watchEntries.subMap(
                interval.startSecond(),
                interval.endSecond() < getEndSecond(interval.stage()) ? interval.endSecond() : nextStageSecond));
    }

    Interval parseInterval(String interval) {
        Matcher matcher = INTERVAL.matcher(interval);
        Stage stage = matcher.matches() ? stages.get(matcher.group(1)) : null;
        if (stage == null || Long.parseLong(matcher.group(2)) >= Long.parseLong(matcher.group(3))) {
            throw new IllegalArgumentException(
                    "--interval %s must be STAGE:START-END, with START below END and a stage of %s"
                            .formatted(interval, stages.keySet()));
        }
        return new Interval(
                stage,
                getStartSecond(stage) + Long.parseLong(matcher.group(2)),
                getStartSecond(stage) + Long.parseLong(matcher.group(3)));
    }

    /** Returns a CSV row for each second since the start of the first stage. */
    public List<String> formatTimeline() {
        NavigableMap<Long, Stage> stagesByStart = new TreeMap<>();
        stages.values().forEach(stage -> stagesByStart.put(getStartSecond(stage), stage));
        List<String> rows = new ArrayList<>(List.of(
                "stage,second,epoch_second,event_count,longest_gap_ms,other_cards_p50_ms,other_cards_p99_ms,hot_card_p50_ms,hot_card_p99_ms,"
                        + "median_partition_p99_ms,p90_partition_p99_ms"));
        for (long second = stagesByStart.firstKey(); second <= watchEntries.lastKey(); second++) {
            var stage = stagesByStart.floorEntry(second);
            IntervalSummary summary = summarizeSeconds(second, second + 1);
            rows.add("%s,%d,%d,%d,%d,%s,%s,%s"
                    .formatted(
                            stage.getValue().name(),
                            second - stage.getKey(),
                            second,
                            summary.eventsPerSecond(),
                            summary.longestPartitionGapMs(),
                            formatPercentiles(summary.latencyMs().otherCards()),
                            formatPercentiles(summary.latencyMs().hotCard()),
                            summary.partitionLatencyMs().isEmpty()
                                    ? ","
                                    : summary.selectPartitionP99(0.5) + "," + summary.selectPartitionP99(0.9)));
        }
        return rows;
    }

    IntervalSummary summarizeSeconds(long startSecond, long endSecond) {
        return IntervalSummary.summarizeEntries(
                endSecond - startSecond,
                flattenEntries(watchEntries.subMap(startSecond, endSecond)),
                flattenEntries(hostEntries.subMap(startSecond, endSecond)));
    }

    private static long getStartSecond(Stage stage) {
        return stage.startEpochMicros() / 1_000_000;
    }

    private static long getEndSecond(Stage stage) {
        return (stage.getScheduledEpochMicros(stage.endIndex()) + 999_999) / 1_000_000;
    }

    private static String formatPercentiles(WatchReport.@Nullable Percentiles percentiles) {
        return percentiles == null ? "," : percentiles.p50() + "," + percentiles.p99();
    }

    private static <T> NavigableMap<Long, List<T>> indexBySecond(List<T> entries, Function<T, Long> getSecond) {
        return entries.stream().collect(Collectors.groupingBy(getSecond, TreeMap::new, Collectors.toList()));
    }

    private static <T> List<T> flattenEntries(Map<Long, List<T>> entries) {
        return entries.values().stream().flatMap(List::stream).toList();
    }
}
