package io.keylane.chaos;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.keylane.chaos.cases.CaseResult;
import io.keylane.chaos.cases.CaseScenario;
import io.keylane.chaos.cases.FaultCase;
import io.keylane.chaos.fault.FaultType;
import io.keylane.chaos.fault.GapScenario;
import io.keylane.chaos.fault.RandomScenario;
import io.keylane.chaos.fault.Scenario;
import io.keylane.chaos.probe.ProbedFraudJob;
import io.keylane.chaos.rules.RuledFraudJob;
import io.keylane.cli.Subcommand;
import io.keylane.launcher.local.ClusterDirectory;
import io.keylane.launcher.process.Installation;
import io.keylane.launcher.process.Settings;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminJson;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "chaos", description = "Runs the fraud job under seeded faults and checks each guarantee from outside.")
public final class ChaosCommand implements Subcommand {
    private static final long GAP_EVENTS_PER_SECOND = 20_000;
    private static final long CASE_EVENTS_PER_SECOND = 10_000;
    private static final int CASE_NODE_COUNT = 6;
    private static final long CHAOS_EVENTS_PER_SECOND = 5_000;
    private static final long MAX_EVENT_COUNT = 1_000_000_000;

    /** Small budgets make evictions, backpressure, log trimming, run copies, scrub passes and shard moves frequent. */
    private static final Map<String, String> CHAOS_SETTINGS = Map.of(
            "storage.cache",
            "64MiB",
            "storage.log-flush-size",
            "32MiB",
            "storage.log-retention-size",
            "32MiB",
            "storage.scrub-interval",
            "30s",
            "worker.state-cache",
            "8MiB",
            "worker.pending-record-buffer",
            "2MiB",
            "worker.epoch-buffer",
            "2MiB",
            "worker.output-buffer",
            "8MiB",
            "coordinator.shard-move-delay",
            "8s");

    /** Kafka fails over within the duration of most faults. */
    private static final Map<String, String> CHAOS_KAFKA_PROPERTIES =
            Map.of("broker.session.timeout.ms", "2500", "broker.heartbeat.interval.ms", "500");

    /** Nodes restart every few seconds, so the optimizing compiler would only take CPU time. */
    private static final List<String> CHAOS_JVM_OPTIONS = List.of("-XX:TieredStopAtLevel=1", "-Xmx384m", "-Xmn64m");

    private static final long CHAOS_MAX_RESIDENT_MEBIBYTES = 1024;
    private static final long DEFAULT_MAX_RESIDENT_MEBIBYTES = 4096;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Determines the payments and the faults. Default: a random one.")
    long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description =
                    "The time in which faults start, and that of the case cpu_saturation. Default: ${DEFAULT-VALUE}.")
    int seconds = 180;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Payments per second. Default: 5000; 10000 with --cases; 20000 with --measure-gaps.")
    @Nullable
    Long eventsPerSecond;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "TYPE",
            description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
    List<FaultType> faultTypes = List.of(FaultType.values());

    @Option(
            names = "--max-fault-seconds",
            paramLabel = "N",
            description = "The longest duration of a fault. Default: ${DEFAULT-VALUE}.")
    int maxFaultSeconds = 12;

    @Option(
            names = "--storage-nodes",
            paramLabel = "N",
            description = "Each one beyond 3 may be lost for good. Default: 3; 6 with --cases.")
    @Nullable
    Integer storageNodeCount;

    @Option(names = "--workers", paramLabel = "N", description = "Default: 2; 6 with --cases.")
    @Nullable
    Integer workerCount;

    @Option(
            names = "--cases",
            split = ",",
            arity = "0..*",
            paramLabel = "NAME",
            description = "Instead of random faults, runs these cases, or all: ${COMPLETION-CANDIDATES}.")
    @Nullable
    List<FaultCase> cases;

    @Option(
            names = "--transactions",
            description = "Creates output topics that the job must write in Kafka transactions.")
    boolean usesTransactions;

    @Option(
            names = "--rules",
            description = "With random faults, also checks changing rules and a second destination against a replay.")
    boolean checksRules;

    @Option(names = "--tls", description = "Uses mutual TLS on all connections between nodes.")
    boolean isTlsEnabled;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Overrides a setting of all nodes.")
    Map<String, String> settingOverrides = new HashMap<>();

    @Option(
            names = "--measure-gaps",
            paramLabel = "REPETITIONS",
            description = "Instead of random faults, measures the output gap of single faults, with default settings.")
    int gapRepetitionCount;

    @Option(
            names = "--dir",
            paramLabel = "DIRECTORY",
            description =
                    "An empty directory for all files, which are kept. Default: a temporary one, kept only after a failure.")
    @Nullable
    Path directoryPath;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "Where the search for 100 free ports starts. Default: ${DEFAULT-VALUE}.")
    int firstPort = 7000;

    @Option(names = "--json", description = "Prints the report as JSON.")
    boolean isJson;

    @Override
    public Integer call() throws Exception {
        requireRange("--seconds", seconds, 1, 86_400);
        requireRange("--max-fault-seconds", maxFaultSeconds, 1, 3600);
        requireRange("--measure-gaps", gapRepetitionCount, 0, 100);
        requireRange(
                "--storage-nodes",
                getStorageNodeCount(),
                cases == null
                        ? 3
                        : listCases().stream()
                                .mapToInt(FaultCase::getMinStorageNodeCount)
                                .max()
                                .orElseThrow(),
                16);
        requireRange("--workers", getWorkerCount(), cases == null ? 1 : 3, 16);
        if (checksRules && (cases != null || gapRepetitionCount > 0)) {
            throw new StartupException("--rules cannot be combined with --cases or --measure-gaps");
        }
        if (cases != null) {
            requireRange("With --cases, --measure-gaps", gapRepetitionCount, 0, 0);
            return runCases();
        }
        if (gapRepetitionCount == 0) {
            Duration duration = Duration.ofSeconds(seconds);
            Scenario scenario = new RandomScenario(seed, duration, faultTypes, Duration.ofSeconds(maxFaultSeconds));
            return runPlan(createChaosPlan(duration), directoryPath, scenario, List.of(), List.of());
        }
        GapScenario scenario = new GapScenario(seed, gapRepetitionCount, faultTypes);
        RunPlan plan =
                createMeasuredPlan("fraud", GAP_EVENTS_PER_SECOND, scenario.getMaxDuration(), Map.of(), Map.of());
        return runPlan(plan, directoryPath, scenario, scenario.getMeasurements(), List.of());
    }

    /** The cases with equal settings share a cluster. */
    private int runCases() throws Exception {
        Map<List<Map<String, String>>, List<FaultCase>> groups = listCases().stream()
                .collect(Collectors.groupingBy(
                        faultCase -> List.of(faultCase.getSettings(), faultCase.getKafkaProperties()),
                        LinkedHashMap::new,
                        Collectors.toList()));
        int exitCode = 0;
        for (List<FaultCase> group : groups.values()) {
            FaultCase firstCase = group.get(0);
            CaseScenario scenario = new CaseScenario(group, Duration.ofSeconds(seconds));
            RunPlan plan = createMeasuredPlan(
                    ProbedFraudJob.NAME,
                    CASE_EVENTS_PER_SECOND,
                    scenario.getMaxDuration(),
                    firstCase.getSettings(),
                    firstCase.getKafkaProperties());
            Path path = directoryPath == null || groups.size() == 1
                    ? directoryPath
                    : directoryPath.resolve(firstCase.toString());
            exitCode |= runPlan(plan, path, scenario, List.of(), scenario.getResults());
        }
        return exitCode;
    }

    private List<FaultCase> listCases() {
        return cases == null || cases.isEmpty() ? List.of(FaultCase.values()) : cases;
    }

    private int getStorageNodeCount() {
        return Objects.requireNonNullElse(storageNodeCount, cases == null ? 3 : CASE_NODE_COUNT);
    }

    private int getWorkerCount() {
        return Objects.requireNonNullElse(workerCount, cases == null ? 2 : CASE_NODE_COUNT);
    }

    private RunPlan createChaosPlan(Duration duration) {
        return new RunPlan(
                seed,
                checksRules ? RuledFraudJob.NAME : "fraud",
                usesTransactions,
                CHAOS_KAFKA_PROPERTIES,
                "chaos",
                Objects.requireNonNullElse(eventsPerSecond, CHAOS_EVENTS_PER_SECOND),
                duration,
                false,
                true,
                getStorageNodeCount(),
                getWorkerCount(),
                createSettings(CHAOS_SETTINGS),
                CHAOS_JVM_OPTIONS,
                CHAOS_MAX_RESIDENT_MEBIBYTES);
    }

    private RunPlan createMeasuredPlan(
            String jobName,
            long defaultEventsPerSecond,
            Duration duration,
            Map<String, String> settings,
            Map<String, String> kafkaProperties) {
        return new RunPlan(
                seed,
                jobName,
                usesTransactions,
                kafkaProperties,
                "faults",
                Objects.requireNonNullElse(eventsPerSecond, defaultEventsPerSecond),
                duration,
                true,
                false,
                getStorageNodeCount(),
                getWorkerCount(),
                createSettings(settings),
                List.of(),
                DEFAULT_MAX_RESIDENT_MEBIBYTES);
    }

    private Map<String, String> createSettings(Map<String, String> baseSettings) {
        Map<String, String> settings = new HashMap<>(baseSettings);
        settings.put("cluster.fault-injection", "true");
        settings.put("cluster.tls", Boolean.toString(isTlsEnabled));
        settings.putAll(settingOverrides);
        Settings.validateSettings(settings);
        return settings;
    }

    private int runPlan(
            RunPlan plan,
            @Nullable Path path,
            Scenario scenario,
            List<GapScenario.Measurement> measurements,
            List<CaseResult> results)
            throws Exception {
        requireRange(
                "--rate",
                plan.eventsPerSecond(),
                100,
                MAX_EVENT_COUNT / plan.inputDuration().toSeconds());
        RunDirectory directory = RunDirectory.createDirectory(path);
        ChaosReport report = new ChaosRun(Installation.getCurrent(), plan, directory, firstPort).runScenario(scenario);
        printReport(report, measurements, results);
        boolean hasPassed = report.passed()
                && measurements.stream().allMatch(GapScenario.Measurement::meetsTarget)
                && results.stream().allMatch(CaseResult::meetsRequirements);
        if (hasPassed && path == null) {
            ClusterDirectory.deleteRecursively(directory.root());
        } else {
            System.err.println("The files of the run are in " + directory.root());
        }
        return hasPassed ? 0 : 1;
    }

    private void printReport(ChaosReport report, List<GapScenario.Measurement> measurements, List<CaseResult> results) {
        if (isJson) {
            ObjectNode json = AdminJson.MAPPER.valueToTree(report);
            json.set("cases", AdminJson.MAPPER.valueToTree(results));
            System.out.println(json.<ObjectNode>set("gaps", AdminJson.MAPPER.valueToTree(measurements)));
            return;
        }
        report.printSummary(System.out);
        results.forEach(result -> System.out.println(result.formatLines()));
        if (!measurements.isEmpty()) {
            ChaosReport.printGapTable(measurements, System.out);
        }
    }

    private static void requireRange(String option, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new StartupException("%s=%d must be between %d and %d".formatted(option, value, minimum, maximum));
        }
    }
}
