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
import io.keylane.chaos.cluster.CommandRunner;
import io.keylane.chaos.cluster.EventLog;
import io.keylane.chaos.cluster.KafkaUnderTest;
import io.keylane.chaos.cluster.RecoveryMonitor;
import io.keylane.chaos.cluster.SystemUnderTest;
import io.keylane.chaos.cluster.Zones;
import io.keylane.chaos.fault.FaultInjector;
import io.keylane.chaos.fault.Scenario;
import io.keylane.chaos.rules.DecisionCheck;
import io.keylane.chaos.rules.RuleLoad;
import io.keylane.cli.demo.Checker;
import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.local.LocalNode;
import io.keylane.launcher.process.Installation;
import io.keylane.launcher.process.Jobs;
import io.keylane.launcher.process.LoopbackPorts;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** One run: starts Kafka, a cluster and the load, runs a scenario, and checks what it has recorded. */
final class ChaosRun {
    private static final int PORT_COUNT = 100;
    private static final String TOPIC_PREFIX = "chaos-";

    private final Installation installation;
    private final RunPlan plan;
    private final RunDirectory directory;
    private final int basePort;
    private final KafkaUnderTest kafka;
    private final CommandRunner commands;
    private final Topics topics;
    private final Checker checker;
    private final LocalCluster cluster;
    private final EventLog log;
    private final Violations violations;
    private final ProcessMonitor processMonitor;

    /** Uses the first free block of ports from {@code firstPort}. */
    ChaosRun(Installation installation, RunPlan plan, RunDirectory directory, int firstPort) throws IOException {
        this.installation = installation;
        this.plan = plan;
        this.directory = directory;
        basePort = LoopbackPorts.findFreeBlock(firstPort, PORT_COUNT);
        kafka = new KafkaUnderTest(
                installation,
                directory.root(),
                basePort + PORT_COUNT - KafkaUnderTest.PORT_COUNT,
                TOPIC_PREFIX,
                plan.kafkaProperties(),
                plan.usesTransactions());
        topics = kafka.getTopics();
        checker = new Checker(installation, directory.root(), topics.bootstrapServers());
        cluster = new LocalCluster(installation, directory.getCluster());
        log = new EventLog(directory.getEventLog());
        commands = new CommandRunner(
                installation, directory.getCluster(), directory.root().resolve("commands"), log);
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
        SystemUnderTest system =
                startSystem(producerWorkload, workload.partitionCount(), workload.getPreloadEventCount() > 0);
        Recorder recorder = new Recorder(commands, directory, topics, workload, system.getClient(), violations, log);
        recorder.startRecording(processMonitor, plan.checksState());
        InputLoad load = InputLoad.startLoad(checker, producerWorkload, topics, plan.eventsPerSecond());
        RuleLoad ruleLoad = plan.checksRules() ? new RuleLoad(topics, plan.seed()) : null;
        log.logEvent("Sending %,d payments per second".formatted(plan.eventsPerSecond()));

        FaultInjector injector = new FaultInjector(system, log);
        RecoveryMonitor recovery = new RecoveryMonitor(
                system, epochMillis -> recorder.hasReachedEvent(load.getScheduledIndex(epochMillis)), violations, log);
        try {
            scenario.runFaults(new Scenario.Context(
                    system,
                    injector,
                    recovery,
                    recorder.getObserver().getGaps(),
                    load.getEndEpochMillis(),
                    recorder.createLatencies(load),
                    recorder.getLedger(),
                    violations,
                    log));
        } catch (StartupException | ClusterUnavailableException exception) {
            violations.addViolation(Promise.P5, "a node or a command failed: " + exception.getMessage());
        }

        if (ruleLoad != null) {
            ruleLoad.stopLoad();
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
        if (ruleLoad != null) {
            log.logEvent("Compared %,d decisions in Kafka and in files with a replay of the rules"
                    .formatted(new DecisionCheck(topics, directory.getArchive(), violations).checkDecisions()));
        }
        recorder.stopRecording();
        long timedScoreCount = recorder.checkHistory(injector.getQuorumLosses());
        return createReport(injector, recorder, verification.inputRecordCount(), timedScoreCount);
    }

    private SystemUnderTest startSystem(Checker.Workload workload, int partitionCount, boolean hasPreload)
            throws Exception {
        log.logEvent("Starting Kafka and a cluster in %s with seed %d, %s transactions"
                .formatted(directory.root(), plan.seed(), plan.usesTransactions() ? "with" : "without"));
        kafka.startKafka(partitionCount);
        if (hasPreload) {
            checker.startCommand("produce", workload, "--phase=preload").waitForReport();
        }
        List<String> jobArguments = new ArrayList<>(checker.getJobArguments(workload));
        if (plan.checksRules()) {
            RuleLoad.createTopics(topics, plan.usesTransactions());
            jobArguments.add(0, directory.getArchive().toString());
        }
        List<String> classPath = Jobs.resolveClassPath(
                List.of(installation.homeDirectory().resolve("tools/*").toString()));
        cluster.startCluster(
                plan.createClusterSpec(jobArguments, classPath, basePort),
                node -> createNodeSettings(node, jobArguments));
        return new SystemUnderTest(cluster, kafka, commands, processMonitor, directory.getDiskImages());
    }

    private Map<String, String> createNodeSettings(LocalNode node, List<String> jobArguments) {
        List<String> arguments = new ArrayList<>(jobArguments);
        Collections.replaceAll(
                arguments, topics.bootstrapServers(), kafka.getWorkerBootstrapServers(Zones.isIsolable(node)));
        // A zone with a single storage node could not lose it for good.
        String zone = plan.storageNodeCount() % Zones.ZONE_COUNT == 0 ? Zones.getZone(node) : node.name();
        return Map.of(
                "node.zone",
                zone,
                "worker.job-arguments",
                AdminJson.MAPPER.valueToTree(arguments).toString());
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
                recorder.getLookups().getAnswerCount(),
                recorder.getLookups().getFailedLookupCount(),
                processMonitor.getPeakMebibytes(),
                violationCounts,
                violations.getExamples());
    }

    private void killProcesses() {
        commands.close();
        checker.close();
        cluster.killCluster();
        kafka.close();
    }
}
