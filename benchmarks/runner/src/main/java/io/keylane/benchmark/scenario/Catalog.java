package io.keylane.benchmark.scenario;

import io.keylane.benchmark.job.DependentReadsJob;
import io.keylane.benchmark.job.ModelCallsJob;
import io.keylane.benchmark.job.WideReadsJob;
import io.keylane.benchmark.report.Metric;
import io.keylane.benchmark.rules.BlocklistJob;
import io.keylane.node.StartupException;
import java.util.ArrayList;
import java.util.List;

/** All cases, and the ratios between them. */
public final class Catalog {
    private static final long HEADLINE_RATE = 300_000;
    private static final double FAULT_SHARE_OF_PEAK = 0.7;
    private static final long SCALE_MODEL_RATE = 100_000;
    private static final int SCALE_MODEL_LIVE_BYTES_PER_EVENT = 42;
    private static final int FAVORITES_LIVE_BYTES_PER_EVENT = 31;
    private static final long HOUR_MS = 3_600_000;

    /** The median of {@code metric} in one case, divided by that in {@code referenceName}. */
    public record Ratio(String caseName, String referenceName, Metric metric, String target) {}

    private final List<Case> cases = new ArrayList<>();
    private final List<Ratio> ratios = new ArrayList<>();

    /** The fault cases run at 70% of {@code peakRate}. */
    public Catalog(long peakRate) {
        addThroughputCases();
        addFlinkCases();
        addHotKeyCases();
        addLookupCases();
        addModelCallCases();
        addRuleCases();
        addStallCases();
        addFaultCases(Math.round(FAULT_SHARE_OF_PEAK * peakRate));
        addSlowMachineCases();
        addLargeStateCases();
        addScaleModelCases();
        addAblationCases();
    }

    /** Returns the cases of the scenarios or cases in {@code names}, in that order, or all if there is no name. */
    public List<Case> selectCases(List<String> names) {
        return names.isEmpty()
                ? List.copyOf(cases)
                : names.stream()
                        .flatMap(name -> findCases(name).stream())
                        .distinct()
                        .toList();
    }

    public List<Ratio> getRatios() {
        return List.copyOf(ratios);
    }

    private List<Case> findCases(String name) {
        List<Case> matches = cases.stream()
                .filter(candidate -> (candidate.getName() + "/").startsWith(name + "/"))
                .toList();
        if (matches.isEmpty()) {
            throw new StartupException("Unknown scenario '%s'; --list prints the names".formatted(name));
        }
        return matches;
    }

    private void addThroughputCases() {
        addCase("headline").setRate(HEADLINE_RATE).setTarget("p99 <= 250 ms");
        addCase("headline-tls")
                .setRate(HEADLINE_RATE)
                .addArguments("--set", "cluster.tls=true")
                .setTarget("p99 <= 250 ms");
        addRatio("headline-tls", "headline", Metric.EVENTS_PER_CPU_SECOND, "");
        addCase("idle")
                .setRate(2000)
                .setSeconds(60)
                .setProperty("cards", 2_000_000)
                .setTarget("cores <= 0.4");
        addCase("many-tasks")
                .setRate(100_000)
                .setSeconds(60)
                .setProperty("cards", 2_000_000)
                .addArguments("--workers", "10", "--tasks-per-worker", "50", "--worker-jvm-option=-Xmx2g")
                .setTarget("50,000 events per CPU-second of the workers");
        addCase("backlog");
        addCase("latency")
                .setRate(100_000)
                .setSeconds(60)
                .measureTimers()
                .addArguments("--set", "checkpoint.interval=20ms")
                .addArguments("--set", "node.poll-interval=0ms", "--set", "worker.batch-delay=2ms")
                .addJobArguments("--kafka-property", "fetch.max.wait.ms=5")
                .setTarget("p99 <= 100 ms, p99.9 <= 250 ms, timers <= 1 s");
        for (long thousands : List.of(400L, 500L, 600L, 800L)) {
            addCase("peak/" + thousands + "k")
                    .setRate(thousands * 1000)
                    .setSeconds(40)
                    .setTarget("the peak is the highest rate with p99 <= 250 ms");
        }
        addRatio("headline", "flink-local/backlog", Metric.EVENTS_PER_CPU_SECOND, ">= 2.5");
        addCase("efficient-rate").setRate(600_000).setSeconds(300).setTarget("p99 <= 250 ms");
        addRatio("efficient-rate", "flink-local/backlog", Metric.EVENTS_PER_CPU_SECOND, ">= 3");
        addRatio("backlog", "flink-local/backlog", Metric.EVENTS_PER_CPU_SECOND, "");
        addRatio("backlog", "flink-remote/backlog", Metric.EVENTS_PER_CPU_SECOND, "");
        addRatio("latency", "flink-local/latency", Metric.P99_MS, "<= 0.1");
    }

    private void addFlinkCases() {
        addCase("flink-local/backlog").setEngine(Case.Engine.FLINK_LOCAL);
        addCase("flink-local/latency")
                .setEngine(Case.Engine.FLINK_LOCAL)
                .setRate(100_000)
                .setSeconds(60)
                .measureTimers()
                .addArguments("-Dexecution.checkpointing.interval=300ms");
        addCase("flink-remote/backlog").setEngine(Case.Engine.FLINK_REMOTE);
        addCase("flink-remote/latency")
                .setEngine(Case.Engine.FLINK_REMOTE)
                .setRate(70_000)
                .setSeconds(60)
                .measureTimers()
                .addArguments(
                        "-Dexecution.checkpointing.interval=1s", "-Dexecution.async-state.active-buffer-size=400");
    }

    private void addHotKeyCases() {
        addCase("hot-card")
                .setRate(250_000)
                .setSeconds(60)
                .setProperty("hot_card_share", 0.8)
                .setTarget("p99 <= 250 ms at 200,000 events/s on one card");
        addCase("hot-merchant")
                .setRate(250_000)
                .setSeconds(60)
                .setProperty("hot_merchant_share", 0.8)
                .measureTimers()
                .setTarget("p99 <= 250 ms at 200,000 events/s on one merchant");
        for (String key : List.of("card", "merchant")) {
            addCase("hot-key-peak/" + key)
                    .setRate(500_000)
                    .setSeconds(40)
                    .setProperty("hot_" + key + "_share", 0.8)
                    .setTarget("p99 <= 250 ms at 400,000 events/s on one " + key);
        }
        addCase("hot-neighbors/no-hot-key").setRate(HEADLINE_RATE).setWorkload("no-hot-key");
        addCase("hot-neighbors/fixed").setRate(HEADLINE_RATE);
        addCase("hot-neighbors/moving").setRate(HEADLINE_RATE).setProperty("hot_key_period_events", 3 * HEADLINE_RATE);
        for (String name : List.of("hot-neighbors/fixed", "hot-neighbors/moving")) {
            for (Metric metric : List.of(
                    Metric.HOT_CARD_PARTITION_P99_MS, Metric.HOT_CARD_TASK_P99_MS, Metric.HOT_MERCHANT_TASK_P99_MS)) {
                addRatio(name, "hot-neighbors/no-hot-key", metric, "<= 1.2");
            }
        }
        addCase("dependent-reads")
                .setJob(DependentReadsJob.NAME)
                .setRate(125_000)
                .setSeconds(60)
                .setProperty("hot_card_share", 0.8)
                .setTarget("other cards' p99 <= 250 ms at 100,000 events/s on one card");
    }

    private void addLookupCases() {
        for (String latency : List.of("none", "remote")) {
            String name = "lookups/" + latency;
            addLookupLoad(name, latency)
                    .sendLookups()
                    .setTarget("50,000 keys/s, lookup p99 <= %d ms, age p99 <= 250 ms"
                            .formatted(latency.equals("none") ? 5 : 25));
            addLookupLoad(name + "-baseline", latency);
            addRatio(name, name + "-baseline", Metric.P99_MS, "< 1.1");
        }
    }

    private Case addLookupLoad(String name, String latency) {
        return addCase(name).setRate(100_000).setSeconds(90).addArguments("--latency", latency);
    }

    private void addModelCallCases() {
        addModelCallCase("no-hot-card");
        addModelCallCase("hot-card").setProperty("hot_card_share", 0.05);
        addRatio("model-calls/hot-card", "model-calls/no-hot-card", Metric.EVENTS_PER_SECOND, ">= 0.8");
    }

    private Case addModelCallCase(String variant) {
        return addCase("model-calls/" + variant).setJob(ModelCallsJob.NAME).setWorkload("no-hot-key");
    }

    private void addRuleCases() {
        addCase("rule-updates/blocklist")
                .setJob(BlocklistJob.NAME)
                .setRate(HEADLINE_RATE)
                .setTarget("a change applies within 1 s");
        addCase("rule-updates/baseline").setRate(HEADLINE_RATE);
        addRatio("rule-updates/blocklist", "rule-updates/baseline", Metric.EVENTS_PER_CPU_SECOND, "> 0.95");
    }

    private void addStallCases() {
        addInFlightCases("in-flight/remote", "remote").forEach(Catalog::selectWideReads);
        addInFlightCases("in-flight/fixed-50ms", "fixed:50ms");
        addInFlightCases("in-flight/wide-50ms", "fixed:50ms").forEach(Catalog::selectWideReads);
        addUniformCase("in-flight/timers", "fixed:50ms").setRate(HEADLINE_RATE).measureTimers();
        // 90% of 5.6 million events open a hold. The jump then makes all of them due, in the middle of the phase.
        addCase("timer-burst")
                .setRate(200_000)
                .measureTimers()
                .setProperty("events", 11_200_000)
                .setProperty("authorization_share", 0.9)
                .setProperty("capture_share", 0)
                .setProperty("hold-timeout-ms", HOUR_MS)
                .setProperty("time_jump_after_events", 5_600_000)
                .setProperty("time_jump_ms", 2 * HOUR_MS)
                .setTarget("bounded memory, p99 <= 1 s while 5 million timers fire");
    }

    /** Adds a backlog with default checkpoints, and the same with 1 s checkpoints. */
    private List<Case> addInFlightCases(String name, String latency) {
        addRatio(name, name + "-1s", Metric.EVENTS_PER_SECOND, ">= 0.9");
        return List.of(
                addUniformCase(name, latency)
                        .setTarget("10,000 reads in flight, checkpoint and watermark p99 <= 300 ms"),
                addUniformCase(name + "-1s", latency).addArguments("--set", "checkpoint.interval=1s"));
    }

    private static void selectWideReads(Case benchmarkCase) {
        benchmarkCase.setJob(WideReadsJob.NAME).setProperty("cards", 2_000_000).setProperty("events", 5_000_000);
    }

    /** Uniformly distributed cards miss the cache most often. */
    private Case addUniformCase(String name, String latency) {
        return addCase(name)
                .setWorkload("no-hot-key")
                .setProperty("card_zipf_exponent", 0)
                .addArguments("--latency", latency);
    }

    private void addFaultCases(long rate) {
        addCase("storage-killed")
                .setRate(rate)
                .setSeconds(60)
                .setFault(Case.Fault.STORAGE_KILLED)
                .setTarget("window p99 <= 250 ms");
        addCase("storage-slow")
                .setRate(rate)
                .setSeconds(60)
                .setFault(Case.Fault.STORAGE_SLOW)
                .setTarget("window p99 <= 250 ms");
        addCase("worker-killed")
                .setRate(rate)
                .setSeconds(60)
                .setFault(Case.Fault.WORKER_KILLED)
                .setTarget("recovery <= 10 s");
    }

    private void addSlowMachineCases() {
        String quiet = addSlowMachineCase("quiet", StallPattern.NONE);
        Metric p99 = Metric.MEDIAN_PARTITION_P99_MS;
        addRatio(addSlowMachineCase("paused-worker", StallPattern.PAUSED_WORKER), quiet, p99, "<= 1.25");
        addRatio(addSlowMachineCase("noisy", StallPattern.NOISY), quiet, p99, "<= 2");
        addRatio(addSlowMachineCase("long-stalls", StallPattern.LONG_STALLS), quiet, p99, "<= 5");
        addRatio(
                addSlowMachineCase("lost-worker", StallPattern.LOST_WORKER),
                quiet,
                Metric.MEDIAN_PARTITION_MAX_MS,
                "<= 2");
    }

    private String addSlowMachineCase(String variant, StallPattern pattern) {
        return addCase("slow-machines/" + variant)
                .setRate(100_000)
                .setSeconds(60)
                .setProperty("partitions", 16)
                .setProperty("cards", 1_000_000)
                .addArguments("--workers", "8", "--tasks-per-worker", "2", "--storage-nodes", "6")
                .setStallPattern(pattern)
                .getName();
    }

    private void addLargeStateCases() {
        for (int percent : List.of(10, 2)) {
            addLargeStateCase("many-cards", percent, 110).setProperty("cards", 100_000_000);
            addLargeStateCase("long-history", percent, 44)
                    .setProperty("cards", 200_000)
                    .setProperty("preload", 1000);
        }
    }

    private Case addLargeStateCase(String variant, int percent, int liveBytesPerPreloadEvent) {
        String name = "large-state/%s-%d".formatted(variant, percent);
        addRatio(name, "headline", Metric.EVENTS_PER_CPU_SECOND, percent == 10 ? ">= 0.7" : "");
        return addCase(name)
                .setRate(HEADLINE_RATE)
                .setSeconds(1200)
                .limitStateMemory(percent / 100.0, liveBytesPerPreloadEvent)
                .setTarget("no decline");
    }

    private void addScaleModelCases() {
        addScaleModelCase("unlimited", 0);
        addScaleModelCase("5-percent", 0.05).setTarget("device reads per event <= 0.2");
        addScaleModelCase("2-percent", 0.02).setTarget("p99 <= 250 ms, device reads per event <= 0.45");
        addScaleModelCase("favorites", 0.02)
                .setProperty("favorite_merchant_share", 0.8)
                .limitStateMemory(0.02, FAVORITES_LIVE_BYTES_PER_EVENT);
        addScaleModelCase("storage-killed", 0.02)
                .setRate(Math.round(FAULT_SHARE_OF_PEAK * SCALE_MODEL_RATE))
                .setFault(Case.Fault.STORAGE_KILLED)
                .setTarget("window p99 <= 500 ms");
        for (int count : List.of(96, 1032)) {
            addScaleModelCase(count + "-key-groups", 0.05, count).setRate(0).setProperty("events", 10_000_000);
        }
        addScaleModelLoad("flink-local", 0.02)
                .setEngine(Case.Engine.FLINK_LOCAL)
                .setRate(0)
                .setProperty("events", 5_000_000);
        addRatio("scale-model/unlimited", "scale-model/2-percent", Metric.STORAGE_EVENTS_PER_CPU_SECOND, "<= 1.6");
        addRatio("scale-model/2-percent", "scale-model/flink-local", Metric.EVENTS_PER_CPU_SECOND, ">= 2");
        addRatio("scale-model/1032-key-groups", "scale-model/96-key-groups", Metric.EVENTS_PER_SECOND, ">= 0.85");
    }

    private Case addScaleModelCase(String variant, double memoryShare) {
        return addScaleModelCase(variant, memoryShare, 24);
    }

    /** The default cache of the workers would hold all profiles and much of the other state, which it cannot at 30 TB. */
    private Case addScaleModelCase(String variant, double memoryShare, int keyGroupCount) {
        return addScaleModelLoad(variant, memoryShare)
                .addArguments("--set", "job.key-groups=" + keyGroupCount, "--set", "worker.state-cache=16MiB");
    }

    private Case addScaleModelLoad(String variant, double memoryShare) {
        return addCase("scale-model/" + variant)
                .setWorkload("scale-model")
                .setRate(SCALE_MODEL_RATE)
                .setSeconds(90)
                .setPreloadRate(250_000)
                .limitStateMemory(memoryShare, SCALE_MODEL_LIVE_BYTES_PER_EVENT);
    }

    private void addAblationCases() {
        addAblationCase("no-hedging").addArguments("--set", "worker.hedging=false");
        addAblationCase("no-overlap").addArguments("--set", "checkpoint.max-in-progress=1");
        addAblationCase("small-cache").addArguments("--set", "worker.state-cache=4MiB");
        addAblationCase("other-partitioner").setProperty("partitioner", "crc32");
        // Without prefetch, a hot key waits for each of its cold reads in turn, so this backlog is small too.
        addSmallBacklog("ablation/prefetch");
        addSmallBacklog("ablation/no-prefetch").addArguments("--set", "worker.prefetch=false");
        addRatio("ablation/no-prefetch", "ablation/prefetch", Metric.OVERALL_EVENTS_PER_SECOND, "");
        // A task completes about 100 reads per second, so the workload is small. The restart empties the cache.
        addCase("ablation/one-read")
                .setProperty("cards", 20_000)
                .setProperty("merchants", 200)
                .setProperty("preload_hot_card_purchases", 200)
                .setProperty("events", 10_000)
                .addArguments("--set", "worker.max-reads-in-flight=1")
                .restartAfterPreload();
        addRatio("ablation/one-read", "backlog", Metric.OVERALL_EVENTS_PER_SECOND, "");
    }

    private Case addSmallBacklog(String name) {
        return addCase(name)
                .setProperty("cards", 1_000_000)
                .setProperty("events", 100_000)
                .restartAfterPreload();
    }

    private Case addAblationCase(String variant) {
        String name = "ablation/" + variant;
        addRatio(name, "headline", Metric.EVENTS_PER_CPU_SECOND, "");
        addRatio(name, "headline", Metric.P99_MS, "");
        return addCase(name).setRate(HEADLINE_RATE);
    }

    private Case addCase(String name) {
        Case newCase = new Case(name);
        cases.add(newCase);
        return newCase;
    }

    private void addRatio(String caseName, String referenceName, Metric metric, String target) {
        ratios.add(new Ratio(caseName, referenceName, metric, target));
    }
}
