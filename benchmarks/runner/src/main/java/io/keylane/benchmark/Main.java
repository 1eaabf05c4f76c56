package io.keylane.benchmark;

import fraudchecker.util.Tasks;
import io.keylane.admin.ExitAction;
import io.keylane.admin.Polling;
import io.keylane.benchmark.report.Report;
import io.keylane.benchmark.run.RunPlan;
import io.keylane.benchmark.run.Slot;
import io.keylane.benchmark.run.SlotRunner;
import io.keylane.benchmark.run.Tools;
import io.keylane.benchmark.scenario.Case;
import io.keylane.benchmark.scenario.Catalog;
import io.keylane.benchmark.scenario.Load;
import io.keylane.benchmark.scenario.LoadOptions;
import io.keylane.benchmark.system.KeylaneOptions;
import io.keylane.launcher.local.ClusterDirectory;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command {@code benchmarks/run}. */
@Command(
        name = "benchmarks/run",
        description = "Measures and verifies scenarios on Keylane and on the Flink peer.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false)
public final class Main implements Callable<Integer> {
    private static final double SAMPLE_SHARE = 0.05;

    /** The checker's default heap holds the model of this many events. */
    private static final long MAX_FULLY_VERIFIED_EVENT_COUNT = 60_000_000;

    @Parameters(paramLabel = "SCENARIO", description = "A scenario, or SCENARIO/VARIANT. Default: all.")
    List<String> scenarioNames = new ArrayList<>();

    @Option(names = "--list", description = "Prints the cases with their load, disk estimate and target.")
    boolean listsCases;

    @Option(names = "--build-only", description = "Builds what the scenarios need, and runs nothing.")
    boolean buildsOnly;

    @Option(names = "--repeats", description = "Runs all cases this many times, alternately.")
    int repeatCount = 1;

    @Option(
            names = "--seed",
            description = "The seed of the first repeat; each further one adds 1. Default: random.",
            showDefaultValue = CommandLine.Help.Visibility.NEVER)
    long seed = new Random().nextInt(1_000_000_000);

    @Option(names = "--warm-up", description = "Runs the first case once more at the start, and ignores its result.")
    boolean warmsUp;

    @Option(names = "--sampled", description = "Verifies every record of 5%% of the keys, and totals for all.")
    boolean isSampled;

    @Option(
            names = "--reuse-preload",
            description =
                    "Restarts Keylane from a copy of the previous preload if that is equal. All repeats use one seed.")
    boolean reusesPreload;

    @Option(names = "--peak-rate", description = "The fault scenarios run at 70%% of this rate.")
    long peakRate = 300_000;

    @Option(
            names = "--distribution",
            paramLabel = "DIRECTORY",
            description = "A checkout or a built distribution. Repeatable. Default: this checkout.")
    List<Path> distributions = new ArrayList<>();

    @Option(names = "--output-directory", paramLabel = "DIRECTORY", description = "Default: .build/results/TIME-SEED.")
    @Nullable
    Path outputDirectory;

    @Mixin
    LoadOptions loadOptions = new LoadOptions();

    @Mixin
    KeylaneOptions keylaneOptions = new KeylaneOptions();

    @Mixin
    MachineOptions machineOptions = new MachineOptions();

    private final Tools tools = new Tools(Path.of(System.getProperty("keylane.repository", "")));
    private final List<String> arguments;

    private Main(List<String> arguments) {
        this.arguments = arguments;
    }

    public static void main(String[] arguments) {
        Locale.setDefault(Locale.ROOT);
        System.exit(new CommandLine(new Main(List.of(arguments)))
                .setExecutionExceptionHandler((exception, commandLine, parseResult) -> {
                    System.err.println(exception instanceof StartupException ? exception.getMessage() : exception);
                    return 2;
                })
                .execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        Catalog catalog = new Catalog(peakRate);
        List<Case> cases = catalog.selectCases(scenarioNames);
        if (listsCases) {
            printCases(cases);
            return 0;
        }
        Path output = (outputDirectory != null
                        ? outputDirectory
                        : tools.repository()
                                .resolve(".build/results/%d-%d".formatted(System.currentTimeMillis() / 1000, seed)))
                .toAbsolutePath();
        tools.buildTools(cases.stream().anyMatch(benchmarkCase -> benchmarkCase.getEngine() != Case.Engine.KEYLANE));
        List<RunPlan> plans = createPlans(cases, output);
        return buildsOnly ? 0 : executePlans(catalog, plans, output);
    }

    private void printCases(List<Case> cases) throws IOException {
        for (Case benchmarkCase : cases) {
            Load load = loadOptions.createLoad(benchmarkCase, tools.getWorkloadDirectory(), seed);
            System.out.printf(
                    "%-28s %,12d events %10s %6.1f GB  %s%n",
                    benchmarkCase.getName(),
                    load.workload().eventCount(),
                    load.rate() == 0 ? "backlog" : "%,d/s".formatted(load.rate()),
                    load.estimateDiskBytes(reusesPreload) / 1e9,
                    benchmarkCase.getTarget());
        }
    }

    /** Orders the runs by repeat, so that cases and distributions alternate. */
    private List<RunPlan> createPlans(List<Case> cases, Path output) throws IOException, InterruptedException {
        List<Path> builds = new ArrayList<>();
        for (Path directory : distributions.isEmpty() ? List.of(tools.repository()) : distributions) {
            builds.add(Tools.buildDistribution(directory));
        }
        List<RunPlan> plans = new ArrayList<>();
        for (int repeat = 0; repeat < repeatCount; repeat++) {
            for (Case benchmarkCase : cases) {
                Load load = loadOptions.createLoad(
                        benchmarkCase, tools.getWorkloadDirectory(), reusesPreload ? seed : seed + repeat);
                double sampleShare =
                        isSampled || load.getTotalEventCount() > MAX_FULLY_VERIFIED_EVENT_COUNT ? SAMPLE_SHARE : 1;
                int buildCount = benchmarkCase.getEngine() == Case.Engine.KEYLANE ? builds.size() : 1;
                for (int index = 0; index < buildCount; index++) {
                    String label =
                            buildCount == 1 ? "" : distributions.get(index).toString();
                    Path directory = output.resolve("%02d-%s"
                            .formatted(plans.size(), benchmarkCase.getName().replace('/', '-')));
                    plans.add(new RunPlan(
                            benchmarkCase, load, builds.get(index), label, sampleShare, reusesPreload, directory));
                }
            }
        }
        return plans;
    }

    private int executePlans(Catalog catalog, List<RunPlan> plans, Path output) throws Exception {
        if (plans.stream().anyMatch(plan -> Files.exists(plan.outputDirectory()))) {
            throw new StartupException("--output-directory=%s already holds results of these runs".formatted(output));
        }
        Path dataDirectory = machineOptions.createDataDirectory();
        List<SlotRunner> runners = new CopyOnWriteArrayList<>();
        ExitAction deletion = new ExitAction(() -> {
            // The nodes are found through the cluster's manifest, which is in dataDirectory.
            runners.forEach(SlotRunner::killProcesses);
            deleteData(dataDirectory);
        });
        try (deletion) {
            List<Slot> slots = machineOptions.createSlots(dataDirectory);
            slots.forEach(slot -> runners.add(new SlotRunner(slot, tools, keylaneOptions)));
            System.out.printf("seed=%d runs=%d output=%s%n", seed, plans.size(), Files.createDirectories(output));
            Report report = new Report(
                    output,
                    catalog,
                    new TreeMap<>(Map.of(
                            "arguments",
                            arguments,
                            "seed",
                            seed,
                            "java",
                            Runtime.version().toString(),
                            "system_cores",
                            slots.stream()
                                    .map(slot -> "[" + slot.systemCores() + "]")
                                    .toList(),
                            "client_cores",
                            slots.stream()
                                    .map(slot -> "[" + slot.clientCores() + "]")
                                    .toList())));
            if (warmsUp) {
                runners.get(0).executeRun(plans.get(0).createWarmUp());
            }
            Queue<RunPlan> queue = new ConcurrentLinkedQueue<>(plans);
            Tasks.runInParallel(
                    slots.size(),
                    runners.stream()
                            .<Callable<Void>>map(runner -> () -> drainQueue(runner, queue, report))
                            .toList());
            System.out.printf("%nseed=%d; median (range); times in ms%n%s%n", seed, report.formatSummary());
            return report.hasFailure() ? 1 : 0;
        }
    }

    private static Void drainQueue(SlotRunner runner, Queue<RunPlan> queue, Report report)
            throws IOException, InterruptedException {
        for (RunPlan plan = queue.poll(); plan != null; plan = queue.poll()) {
            report.addResult(runner.executeRun(plan));
        }
        return null;
    }

    /** After a signal, the processes of a run may still be writing, so the deletion is repeated. */
    private static void deleteData(Path directory) {
        boolean isDeleted = Polling.waitUntil(Duration.ofSeconds(30), () -> {
            try {
                ClusterDirectory.deleteRecursively(directory);
                return true;
            } catch (IOException | UncheckedIOException concurrentChange) {
                return false;
            }
        });
        if (!isDeleted) {
            System.err.println("Cannot delete " + directory);
        }
    }
}
