package io.keylane.chaos;

import fraudchecker.kafka.Topics;
import fraudchecker.verify.VerifyReport;
import fraudchecker.workload.Workload;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.ExitAction;
import io.keylane.chaos.check.ProcessMonitor;
import io.keylane.chaos.check.Promise;
import io.keylane.chaos.check.StateCheck;
import io.keylane.chaos.check.Violations;
import io.keylane.chaos.cluster.EventLog;
import io.keylane.chaos.cluster.RecoveryMonitor;
import io.keylane.chaos.cluster.SystemUnderTest;
import io.keylane.chaos.fault.FaultInjector;
import io.keylane.chaos.fault.Scenario;
import io.keylane.cli.demo.Checker;
import io.keylane.cli.local.LocalCluster;
import io.keylane.cli.process.Installation;
import io.keylane.cli.process.LoopbackPorts;
import io.keylane.cli.process.ProcessIdentity;
import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminJson;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** One run: starts a broker, a cluster and the load, runs a scenario, and checks what it has recorded. */
final class ChaosRun {
    private static final int PORT_COUNT = 100;
    private static final String TOPIC_PREFIX = "chaos-";

    private final Installation installation;
    private final RunPlan plan;
    private final RunDirectory directory;
    private final int basePort;
    private final Topics topics;
    private final Checker checker;
    private final LocalCluster cluster;
    private final EventLog log;
    private final Violations violations;
    private final ProcessMonitor processMonitor;

    /** Uses the first free block of ports from {@code firstPort}. */
    ChaosRun(Installation installation, RunPlan plan, RunDirectory directory, int firstPort) {
        this.installation = installation;
        this.plan = plan;
        this.directory = directory;
        basePort = LoopbackPorts.findFreeBlock(firstPort, PORT_COUNT);
        int brokerPort = basePort + PORT_COUNT - 2;
        topics = new Topics("127.0.0.1:" + brokerPort, TOPIC_PREFIX);
        checker = new Checker(installation, directory.root(), brokerPort);
        cluster = new LocalCluster(installation, directory.getCluster());
        log = new EventLog(directory.getEventLog());
        violations = new Violations(log::logEvent);
        processMonitor = new ProcessMonitor(plan.maxResidentMebibytes(), violations);
    }

    /** No process remains, also after an exception or a signal. */
    ChaosReport runScenario(Scenario scenario) throws Exception {
        try (var cleanup = new ExitAction(this::killProcesses)) {
            return runSteps(scenario);
        }
    }

    private ChaosReport runSteps(Scenario scenario) throws Exception {
        Workload workload =
                Workload.loadFile(installation.getWorkloadFile(plan.workloadName()), plan.getWorkloadOverrides());
        Checker.Workload producerWorkload = new Checker.Workload(
                plan.workloadName(),
                TOPIC_PREFIX,
                plan.getWorkloadOverrides().entrySet().stream()
                        .map(override -> "--set=" + override.getKey() + "=" + override.getValue())
                        .toList());
        SystemUnderTest system = startSystem(producerWorkload, workload.getPreloadEventCount() > 0);
        Recorder recorder =
                new Recorder(installation, directory, topics, workload, system.getClient(), violations, log);
        recorder.startRecording(processMonitor, plan.checksState());
        InputLoad load = InputLoad.startLoad(checker, producerWorkload, topics, plan.eventsPerSecond());
        log.logEvent("Sending %,d payments per second".formatted(plan.eventsPerSecond()));

        FaultInjector injector = new FaultInjector(system, log);
        RecoveryMonitor recovery = new RecoveryMonitor(
                system, epochMillis -> recorder.hasReachedEvent(load.getScheduledIndex(epochMillis)), violations, log);
        try {
            scenario.runFaults(new Scenario.Context(
                    system, injector, recovery, recorder.getObserver().getGaps(), log));
        } catch (StartupException | ClusterUnavailableException exception) {
            violations.addViolation(Promise.P5, "a node did not start or answer: " + exception.getMessage());
        }

        long sentCount = 0;
        if (plan.stopsInput() || !violations.isEmpty()) {
            load.stopLoad();
        } else {
            sentCount = load.waitForCompletion(workload.partitionCount());
        }
        // The remaining checks need a running job. They would only add the consequences of the first violation.
        if (!violations.isEmpty()) {
            recorder.stopRecording();
            return createReport(injector, recorder, 0, 0);
        }
        VerifyReport verification = recorder.verifyResults();
        if (sentCount > 0 && sentCount != verification.inputRecordCount()) {
            throw new StartupException("The broker acknowledged %d records, but holds %d"
                    .formatted(sentCount, verification.inputRecordCount()));
        }
        recorder.stopRecording();
        long timedScoreCount = recorder.checkHistory(injector.getQuorumLosses());
        return createReport(injector, recorder, verification.inputRecordCount(), timedScoreCount);
    }

    private SystemUnderTest startSystem(Checker.Workload workload, boolean hasPreload) throws IOException {
        log.logEvent("Starting Kafka and a cluster in %s with seed %d".formatted(directory.root(), plan.seed()));
        ProcessIdentity broker = checker.startBroker();
        checker.startCommand("produce", workload, hasPreload ? "--phase=preload" : "--topics-only")
                .waitForReport();
        cluster.startCluster(plan.createClusterSpec(checker.getJobArguments(workload), basePort));
        return new SystemUnderTest(cluster, checker, broker, processMonitor, directory.getDiskImages());
    }

    private ChaosReport createReport(
            FaultInjector injector, Recorder recorder, long verifiedRecordCount, long timedScoreCount)
            throws IOException {
        List<CheckpointSummary> completed = recorder.getLedger().getCompleted();
        AdminJson.MAPPER.writeValue(directory.getCheckpoints().toFile(), completed);
        List<StateCheck.Result> exports = recorder.getSampler().getResults();
        Map<Promise, Long> violationCounts = new EnumMap<>(Promise.class);
        for (Promise promise : Promise.values()) {
            violationCounts.put(promise, violations.getCount(promise));
        }
        return new ChaosReport(
                violations.isEmpty(),
                plan.seed(),
                injector.getFaultCounts(),
                verifiedRecordCount,
                timedScoreCount,
                completed.size(),
                recorder.getLedger().getDeclinedCount(),
                exports.size(),
                recorder.getSampler().getFailedExportCount(),
                exports.stream().mapToLong(StateCheck.Result::entryCount).sum(),
                processMonitor.getPeakMebibytes(),
                violationCounts,
                violations.getExamples());
    }

    private void killProcesses() {
        checker.close();
        cluster.killCluster();
    }
}
