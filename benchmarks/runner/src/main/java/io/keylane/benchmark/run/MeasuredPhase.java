package io.keylane.benchmark.run;

import fraudchecker.produce.ProduceReport;
import fraudchecker.watch.LatencyWindow;
import fraudchecker.watch.WatchReport;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.Polling;
import io.keylane.benchmark.process.ChildProcess;
import io.keylane.benchmark.process.ProcessStalls;
import io.keylane.benchmark.process.ThreadCpuMeter;
import io.keylane.benchmark.report.CpuSamples;
import io.keylane.benchmark.report.Figures;
import io.keylane.benchmark.report.LatencyPlot;
import io.keylane.benchmark.report.Metric;
import io.keylane.benchmark.report.Timeline;
import io.keylane.benchmark.scenario.Case;
import io.keylane.benchmark.scenario.StallPattern;
import io.keylane.benchmark.system.MeasuredSystem;
import io.keylane.launcher.process.ProcessIdentity;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Sends the measured events to a preloaded job, injects the case's fault, and collects the figures. */
final class MeasuredPhase {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);

    /** The time in which {@code watch} connects before a backlog is released. Its report shows a late start. */
    private static final Duration WATCH_START_DELAY = Duration.ofSeconds(3);

    /** Injects the case's fault. */
    interface FaultInjector {
        void injectFault(Case.Fault fault) throws InterruptedException;
    }

    private final RunPlan plan;
    private final CheckerCommands checker;
    private final MeasuredSystem system;
    private final Map<String, List<Long>> processIds;
    private final Map<Metric, Double> figures;
    private final ThreadCpuMeter threadMeter;
    private final List<CpuSamples.Sample> cpuSamples = new ArrayList<>();

    /** The results are added to {@code figures}. */
    MeasuredPhase(RunPlan plan, CheckerCommands checker, MeasuredSystem system, Map<Metric, Double> figures) {
        this.plan = plan;
        this.checker = checker;
        this.system = system;
        this.processIds = system.getProcessIds();
        this.figures = figures;
        this.threadMeter = new ThreadCpuMeter(Path.of("/proc"), processIds);
    }

    WatchReport measurePhase(FaultInjector injector) throws Exception {
        MeasuredSystem.Monitor monitor = system.startMonitor();
        ChildProcess producer;
        ChildProcess watcher;
        long startEpochMs;
        if (plan.load().rate() == 0) {
            sendSignal("STOP", listProcessIds());
            producer = checker.startProducer("--phase=measured");
            producer.waitForSuccess();
            watcher = startWatcher();
            Polling.sleepFor(WATCH_START_DELAY);
            List<Long> resumeOrder = new ArrayList<>(listProcessIds());
            Collections.reverse(resumeOrder);
            sendSignal("CONT", resumeOrder);
            startEpochMs = System.currentTimeMillis();
        } else {
            watcher = startWatcher();
            producer = checker.startProducer(
                    "--phase=measured", "--rate=" + plan.load().rate());
            startEpochMs = checker.waitForScheduleStartMs();
        }
        LatencyWindow disturbance = plan.findDisturbance();
        if (disturbance != null) {
            sampleUntil(watcher, monitor, startEpochMs + disturbance.startSeconds() * 1000);
            injector.injectFault(plan.benchmarkCase().getFault());
        }
        try (ProcessStalls stalls = new ProcessStalls()) {
            scheduleStalls(stalls, startEpochMs);
            sampleUntil(watcher, monitor, Long.MAX_VALUE);
        }
        WatchReport report = watcher.waitForReport(WatchReport.class);
        figures.putAll(Figures.summarizeWatch(report));
        figures.putAll(monitor.computeFigures(Math.max(1, report.eventCount())));
        requireLiveProcesses();
        if (report.complete()) {
            addTimelineFigures(report, startEpochMs);
            if (plan.load().rate() > 0) {
                figures.put(
                        Metric.PRODUCER_LAG_MS,
                        producer.waitForReport(ProduceReport.class).maxScheduleLagMs());
            }
        }
        return report;
    }

    private void scheduleStalls(ProcessStalls stalls, long startEpochMs) {
        StallPattern pattern = plan.benchmarkCase().getStallPattern();
        if (pattern == StallPattern.NONE) {
            return;
        }
        if (plan.load().rate() == 0) {
            throw new StartupException("The stall pattern %s needs a --rate above 0".formatted(pattern));
        }
        double runSeconds =
                (double) plan.load().workload().eventCount() / plan.load().rate()
                        + (startEpochMs - System.currentTimeMillis()) / 1000.0;
        Random random = new Random();
        processIds.forEach((role, pids) -> {
            List<Long> shuffledPids = new ArrayList<>(pids);
            Collections.shuffle(shuffledPids, random);
            for (int index = 0; index < shuffledPids.size(); index++) {
                stalls.scheduleStalls(shuffledPids.get(index), pattern.planStalls(role, index, runSeconds, random));
            }
        });
    }

    /** Two replicas still give correct output, but not the figures of three. */
    private void requireLiveProcesses() {
        List<Long> endedPids = listProcessIds().stream()
                .filter(pid -> !ProcessIdentity.identifyProcess(pid).isAlive())
                .toList();
        if (endedPids.size() > plan.benchmarkCase().getFault().countKilledProcesses()) {
            throw new StartupException(
                    "The processes %s of %s ended during the measured phase".formatted(endedPids, processIds));
        }
    }

    private ChildProcess startWatcher() throws IOException {
        List<String> options = new ArrayList<>(
                List.of("--output-directory=" + plan.outputDirectory(), "--tasks=" + system.getTaskCount()));
        // The CPU time of a restarted worker would be missing.
        if (plan.benchmarkCase().getFault() != Case.Fault.WORKER_KILLED) {
            options.add("--pids=kafka=" + checker.getBrokerPid());
            processIds.forEach((role, pids) ->
                    pids.forEach(pid -> options.add("--pids=%s=%d,total=%d".formatted(role, pid, pid))));
        }
        if (plan.benchmarkCase().measuresTimers()) {
            options.add("--timers");
        }
        LatencyWindow disturbance = plan.findDisturbance();
        if (disturbance != null) {
            options.add("--latency-window=" + disturbance.formatRange());
        }
        return checker.startWatcher(options);
    }

    private void sampleUntil(ChildProcess watcher, MeasuredSystem.Monitor monitor, long endEpochMs)
            throws IOException, InterruptedException {
        boolean isRunning = true;
        while (isRunning && System.currentTimeMillis() < endEpochMs) {
            long waitMs = Math.min(SAMPLE_INTERVAL.toMillis(), endEpochMs - System.currentTimeMillis());
            isRunning = !watcher.process().waitFor(waitMs, TimeUnit.MILLISECONDS);
            long cpuMs = listProcessIds().stream()
                    .flatMap(pid -> ProcessHandle.of(pid)
                            .flatMap(handle -> handle.info().totalCpuDuration())
                            .stream())
                    .mapToLong(Duration::toMillis)
                    .sum();
            cpuSamples.add(new CpuSamples.Sample(System.currentTimeMillis(), cpuMs / 1000.0, threadMeter.readTimes()));
            try {
                monitor.takeSample();
            } catch (ClusterUnavailableException exception) {
                System.err.println("A sample of the metrics is missing: " + exception.getMessage());
            }
        }
    }

    private void addTimelineFigures(WatchReport report, long startEpochMs) throws IOException {
        Timeline timeline =
                Timeline.parseCsv(Files.readAllLines(plan.outputDirectory().resolve("timeline.csv")));
        long endEpochMs = timeline.rows().get(0).epochMs()
                + Math.round(1000 * Objects.requireNonNull(report.lastOutputSeconds()));
        figures.put(
                Metric.OVERALL_EVENTS_PER_SECOND,
                report.eventCount() * 1000.0 / Math.max(1, endEpochMs - startEpochMs));
        CpuSamples samples = new CpuSamples(
                cpuSamples.stream()
                        .filter(sample -> sample.epochMs() < endEpochMs)
                        .toList(),
                timeline);
        Files.write(plan.outputDirectory().resolve("threads.csv"), samples.formatThreadCsv());
        if (plan.load().rate() == 0) {
            return;
        }
        Files.writeString(
                plan.outputDirectory().resolve("latency.svg"),
                LatencyPlot.renderSvg(
                        "%s at %,d events/s"
                                .formatted(
                                        plan.outputDirectory().getFileName(),
                                        plan.load().rate()),
                        timeline));
        LatencyWindow disturbance = plan.findDisturbance();
        if (disturbance != null) {
            figures.put(Metric.RECOVERY_SECONDS, (double)
                    timeline.computeRecoverySeconds((int) disturbance.startSeconds()));
        } else {
            double trend = samples.computeEfficiencyTrend();
            if (Double.isFinite(trend)) {
                figures.put(Metric.EFFICIENCY_TREND, trend);
            }
        }
    }

    private List<Long> listProcessIds() {
        return processIds.values().stream().flatMap(List::stream).toList();
    }

    private static void sendSignal(String signal, List<Long> pids) throws IOException, InterruptedException {
        String arguments = pids.stream().map(String::valueOf).collect(Collectors.joining(" "));
        ChildProcess.runUtility(List.of("bash", "-c", "kill -%s %s".formatted(signal, arguments)));
    }
}
