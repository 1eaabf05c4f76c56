package io.keylane.benchmark.run;

import fraudchecker.verify.VerifyReport;
import fraudchecker.watch.WatchReport;
import io.keylane.benchmark.lookup.LookupLoad;
import io.keylane.benchmark.process.ChildProcess;
import io.keylane.benchmark.process.ProcessGroup;
import io.keylane.benchmark.report.Metric;
import io.keylane.benchmark.report.RunResult;
import io.keylane.benchmark.rules.RuleUpdates;
import io.keylane.benchmark.scenario.Case;
import io.keylane.benchmark.system.Deployment;
import io.keylane.benchmark.system.FlinkSystem;
import io.keylane.benchmark.system.KeylaneOptions;
import io.keylane.benchmark.system.KeylaneSystem;
import io.keylane.benchmark.system.MeasuredSystem;
import io.keylane.launcher.local.ClusterDirectory;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Executes runs in one slot, one at a time: preload, measure, verify. It keeps the snapshot of the latest preload. */
public final class SlotRunner {
    private final Slot slot;
    private final Tools tools;
    private final KeylaneOptions keylaneOptions;
    private final Path snapshotDirectory;
    private List<Object> snapshotKey = List.of();
    private volatile @Nullable ProcessGroup latestProcesses;

    public SlotRunner(Slot slot, Tools tools, KeylaneOptions keylaneOptions) {
        this.slot = slot;
        this.tools = tools;
        this.keylaneOptions = keylaneOptions;
        this.snapshotDirectory = slot.directory().resolve("snapshot");
    }

    /** A failure of the run is part of the result. */
    public RunResult executeRun(RunPlan fullPlan) throws IOException, InterruptedException {
        RunPlan plan = fullPlan.shortenToFit(slot.diskBytes());
        long requiredBytes = plan.load().estimateDiskBytes(plan.reusesPreload());
        if (requiredBytes > slot.diskBytes()) {
            return plan.createResult(
                    RunResult.Outcome.SKIPPED,
                    "needs %.1f GB, but --data-directory has %.1f GB per run; lower --scale"
                            .formatted(requiredBytes / 1e9, slot.diskBytes() / 1e9),
                    Map.of());
        }
        if (plan.getStateMemoryBytes() > 0) {
            try {
                keylaneOptions.createCgroup(slot.basePort(), 1L << 30).deleteGroup();
            } catch (IOException exception) {
                return plan.createResult(
                        RunResult.Outcome.SKIPPED,
                        "cannot create a memory cgroup; pass a writable one as --cgroup-parent (%s)"
                                .formatted(exception),
                        Map.of());
            }
        }
        Files.createDirectories(plan.outputDirectory());
        Files.createDirectories(slot.getDataDirectory());
        Map<Metric, Double> figures = new EnumMap<>(Metric.class);
        long eventCount = plan.load().workload().eventCount();
        if (eventCount < fullPlan.load().workload().eventCount()) {
            figures.put(
                    Metric.SHORTENED_TO_SECONDS,
                    (double) eventCount / plan.load().rate());
        }
        try (ProcessGroup processes = new ProcessGroup(plan.outputDirectory())) {
            latestProcesses = processes;
            return measureAndVerify(plan, processes, figures);
        } catch (InterruptedException exception) {
            throw exception;
        } catch (Exception exception) {
            return plan.createResult(
                    RunResult.Outcome.FAILED,
                    exception instanceof StartupException
                            ? String.valueOf(exception.getMessage())
                            : exception.toString(),
                    figures);
        } finally {
            Path nodeLogs = getSystemDirectory().resolve("logs");
            if (Files.isDirectory(nodeLogs)) {
                copyDirectory(nodeLogs, plan.outputDirectory().resolve("nodes"));
            }
            ClusterDirectory.deleteRecursively(slot.getDataDirectory());
        }
    }

    /** Returns when the processes of the current run have ended. Any thread may call it. */
    public void killProcesses() {
        ProcessGroup processes = latestProcesses;
        if (processes != null) {
            processes.close();
        }
    }

    private RunResult measureAndVerify(RunPlan plan, ProcessGroup processes, Map<Metric, Double> figures)
            throws Exception {
        CheckerCommands checker = new CheckerCommands(tools.getChecker(), processes, slot, plan.load());
        List<String> jobArguments = new ArrayList<>(plan.load().getJobArguments(checker.getBootstrapServers()));
        jobArguments.addAll(plan.benchmarkCase().getJobArguments());
        Deployment deployment =
                new Deployment(processes, slot.systemCores(), getSystemDirectory(), slot.basePort(), jobArguments);
        Case benchmarkCase = plan.benchmarkCase();
        WatchReport watch;
        if (benchmarkCase.getEngine() == Case.Engine.KEYLANE) {
            var keylane =
                    new KeylaneSystem(plan.distribution(), benchmarkCase.getJobName(), keylaneOptions, deployment);
            prepareKeylane(plan, checker, keylane);
            ChildProcess lookups = benchmarkCase.sendsLookups()
                    ? keylane.startLookups(slot.clientCores(), checker.getBootstrapServers())
                    : null;
            try (RuleUpdates rules =
                    benchmarkCase.updatesRules() ? new RuleUpdates(checker.getBootstrapServers()) : null) {
                watch = new MeasuredPhase(plan, checker, keylane, figures).measurePhase(keylane::injectFault);
                if (rules != null) {
                    figures.putAll(rules.verifyResults());
                }
            }
            if (lookups != null) {
                LookupLoad.Report report = lookups.waitForReport(LookupLoad.Report.class);
                figures.putAll(report.figures());
                if (!report.defect().isEmpty()) {
                    throw new StartupException("The lookups have a defect: " + report.defect());
                }
            }
        } else {
            var flink = new FlinkSystem(
                    tools.getFlinkPeer(), benchmarkCase.getEngine() == Case.Engine.FLINK_REMOTE, deployment);
            if (plan.getStateMemoryBytes() > 0) {
                flink.limitStateMemory(
                        keylaneOptions.createCgroup(slot.basePort(), Long.MAX_VALUE), plan.getStateMemoryBytes());
            }
            preloadSystem(benchmarkCase, checker, flink, benchmarkCase.getSystemArguments());
            flink.limitPageCache();
            watch = new MeasuredPhase(plan, checker, flink, figures).measurePhase(fault -> {});
        }
        Double storedMebibytes = figures.get(Metric.STORED_MIB);
        if (storedMebibytes != null && plan.getStateMemoryBytes() > 0) {
            figures.put(
                    Metric.STORAGE_MEMORY_PERCENT,
                    100.0 * plan.getStateMemoryBytes() / (1 << 20) / Math.max(1, storedMebibytes));
        }
        if (!watch.complete()) {
            throw new StartupException(
                    "The job stalled at %d of %d scores".formatted(watch.eventCount(), watch.expectedEventCount()));
        }
        VerifyReport verification =
                checker.verifyOutput(plan.outputDirectory().resolve("observation.json"), plan.sampleShare());
        if (!verification.passed()) {
            throw new StartupException("verify found defects: " + verification.topics());
        }
        String verificationKind = plan.sampleShare() < 1 ? "sampled verification" : "full verification";
        figures.put(Metric.WATCH_STARTED_LATE, watch.startedLate() ? 1.0 : 0.0);
        return plan.createResult(RunResult.Outcome.PASSED, verificationKind, figures);
    }

    /** Returns when the broker and the preloaded cluster run with the case's arguments. */
    private void prepareKeylane(RunPlan plan, CheckerCommands checker, KeylaneSystem keylane)
            throws IOException, InterruptedException {
        Case benchmarkCase = plan.benchmarkCase();
        if (plan.getStateMemoryBytes() > 0) {
            // The runs of the preload must have the layout that this memory gives them.
            checker.startBroker();
            keylane.startJob(benchmarkCase.getSystemArguments());
            keylane.limitStorageMemory(plan.getStateMemoryBytes());
            checker.completePreload(benchmarkCase.getPreloadRate());
            return;
        }
        if (!plan.reusesPreload() && !benchmarkCase.restartsAfterPreload()) {
            preloadSystem(benchmarkCase, checker, keylane, benchmarkCase.getSystemArguments());
            return;
        }
        List<Object> key = List.of(
                plan.distribution(), benchmarkCase.getJobName(), plan.load().identifyPreload());
        if (key.equals(snapshotKey)) {
            copyDirectory(snapshotDirectory, slot.getDataDirectory());
            checker.startBroker();
        } else {
            preloadSystem(benchmarkCase, checker, keylane, List.of());
            keylane.stopJob();
            if (plan.reusesPreload()) {
                checker.stopBroker();
                snapshotKey = List.of();
                copyDirectory(slot.getDataDirectory(), snapshotDirectory);
                snapshotKey = key;
                checker.startBroker();
            }
        }
        keylane.startJob(benchmarkCase.getSystemArguments());
    }

    private Path getSystemDirectory() {
        return slot.getDataDirectory().resolve("system");
    }

    private static void preloadSystem(
            Case benchmarkCase, CheckerCommands checker, MeasuredSystem system, List<String> arguments)
            throws IOException, InterruptedException {
        checker.startBroker();
        if (benchmarkCase.updatesRules()) {
            RuleUpdates.createBlocklist(checker.getBootstrapServers(), checker.getCardCount());
        }
        system.startJob(arguments);
        checker.completePreload(benchmarkCase.getPreloadRate());
    }

    /** Replaces {@code target}. It is synchronized with the disk, so that no write-back disturbs a measurement. */
    private static void copyDirectory(Path source, Path target) throws IOException, InterruptedException {
        ClusterDirectory.deleteRecursively(target);
        ChildProcess.runUtility(List.of("cp", "--archive", "--reflink=auto", source.toString(), target.toString()));
        ChildProcess.runUtility(List.of("find", target.toString(), "-type", "f", "-exec", "sync", "{}", "+"));
    }
}
