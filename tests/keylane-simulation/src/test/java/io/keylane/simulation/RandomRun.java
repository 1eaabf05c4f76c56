package io.keylane.simulation;

import static io.keylane.engine.model.Choices.chooseOne;

import io.keylane.coordinator.CheckpointMode;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.simulation.cluster.CheckpointLister;
import io.keylane.simulation.cluster.ClusterConfiguration;
import io.keylane.simulation.cluster.LookupReader;
import io.keylane.simulation.cluster.StorageHost;
import io.keylane.simulation.cluster.StoreConfiguration;
import io.keylane.simulation.cluster.TestCluster;
import io.keylane.simulation.cluster.WorkerHost;
import io.keylane.simulation.fault.DiskStalls;
import io.keylane.simulation.fault.Fault;
import io.keylane.simulation.fault.FaultInjector;
import io.keylane.simulation.fault.LogLoss;
import io.keylane.simulation.fault.WorkerLosses;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a random job on a random cluster. Each seed enables its own subset of the faults, because some faults
 * prevent the states in which others do harm. After the last fault, the job must catch up and all replicas must recover.
 */
public final class RandomRun {
    private static final Logger LOG = LoggerFactory.getLogger(RandomRun.class);
    private static final int STEP_COUNT = 40;

    /** Shards need dozens of flushes to have runs of several sizes. */
    private static final int STORE_STEP_COUNT = 120;

    private static final int STEPS_PER_STORE_RESTART = 12;
    private static final int STEPS_PER_LOG_LOSS = 15;

    /** A stall of a disk can last far longer than all steps. */
    private static final int MAX_STALL_BACKLOG_COUNT = 100;

    private static final int BURST_RECORD_COUNT = 300;
    private static final int RUNS_PER_BURST = 16;
    private static final int RUNS_PER_REPLAY_TOOL = 7;
    private static final Duration MAX_WORKER_STALL = Duration.ofMillis(250);
    private static final Duration MAX_EXACT_LOOKUP_DELAY = Duration.ofSeconds(3);

    /** An addition to the basic run. It draws no random number unless it is selected, so that it changes no other seed. */
    private enum Option {
        PRODUCTION_STORE,
        LOG_LOSS,
        STALLED_DISKS,
        ELASTIC_CHECKPOINTS,
        /** Replaces the mode of {@link #ELASTIC_CHECKPOINTS}. */
        AUTO_MODE,
        LOCAL_RECOVERY,
        PULLED_SECTIONS,
        /** Map ranges, search rounds before an erasure and, in some elastic runs, a replay by a tool. */
        EXTENDED_OPERATIONS
    }

    private RandomRun() {}

    /** Returns a hash of the run's events. Throws an {@link AssertionError} if a promise is broken. */
    public static long runSeed(long seed) {
        return runCluster(seed, Set.of()).getSimulation().getTraceHash();
    }

    /** Runs with the production store instead of the in-memory one, and returns the recovered cluster. */
    public static TestCluster runStoreSeed(long seed) {
        return runCluster(seed, Set.of(Option.PRODUCTION_STORE));
    }

    /** Also loses committed entries of the coordinators' log, between the other faults. */
    public static void runLogLossSeed(long seed) {
        runCluster(seed, Set.of(Option.LOG_LOSS));
    }

    /** Adds stalled disks and segments in several parts, from a separate random stream. Every fourth seed has the production store. */
    public static void runStalledDiskSeed(long seed) {
        runCluster(
                seed,
                seed % 4 == 0 ? Set.of(Option.STALLED_DISKS, Option.PRODUCTION_STORE) : Set.of(Option.STALLED_DISKS));
    }

    /** Runs with elastic checkpoints and workers that often stall. */
    public static TestCluster runElasticSeed(long seed) {
        return runCluster(seed, selectOptions(seed % 8, Option.ELASTIC_CHECKPOINTS));
    }

    /** Like {@link #runElasticSeed}, with lanes that pull their sections. Every third seed has {@link Option#EXTENDED_OPERATIONS}, and two in five have local recovery. */
    public static TestCluster runPulledSeed(long seed) {
        Set<Option> options = selectOptions(seed % 8, Option.ELASTIC_CHECKPOINTS, Option.PULLED_SECTIONS);
        if (seed % 3 == 0) {
            options.add(Option.EXTENDED_OPERATIONS);
        }
        if (seed % 5 < 2) {
            options.add(Option.LOCAL_RECOVERY);
        }
        return runCluster(seed, options);
    }

    /** Like {@link #runElasticSeed}, with local recovery, further losses of workers and {@link Option#EXTENDED_OPERATIONS}. */
    public static TestCluster runLocalRecoverySeed(long seed) {
        return runCluster(
                seed,
                selectOptions(
                        seed % 16, Option.ELASTIC_CHECKPOINTS, Option.LOCAL_RECOVERY, Option.EXTENDED_OPERATIONS));
    }

    /** Like {@link #runLocalRecoverySeed}, with {@code checkpoint.mode=auto}. */
    public static TestCluster runAutoModeSeed(long seed) {
        return runCluster(
                seed,
                selectOptions(
                        seed % 16,
                        Option.ELASTIC_CHECKPOINTS,
                        Option.AUTO_MODE,
                        Option.LOCAL_RECOVERY,
                        Option.EXTENDED_OPERATIONS));
    }

    /** Runs with {@link Option#EXTENDED_OPERATIONS}. Two seeds in three have elastic checkpoints. */
    public static TestCluster runExtendedSeed(long seed) {
        Set<Option> options = selectOptions(seed % 8, Option.EXTENDED_OPERATIONS);
        if (seed % 3 != 0) {
            options.add(Option.ELASTIC_CHECKPOINTS);
        }
        return runCluster(seed, options);
    }

    /** Looks up keys throughout the run. Lookups may fail during the faults, but not afterwards. */
    public static void runLookupSeed(long seed) {
        AtomicReference<LookupReader> reader = new AtomicReference<>();
        Set<Option> options = selectOptions(seed % 5);
        if (seed % 2 == 1) {
            options.add(Option.ELASTIC_CHECKPOINTS);
        }
        TestCluster recovered = runCluster(seed, options, cluster -> {
            reader.set(new LookupReader(cluster));
            reader.get().startRandomLookups();
        });
        recovered.waitUntil(() -> !reader.get().runLookup().isCompletedExceptionally(), "a lookup succeeds");
    }

    /** Like {@link #runLookupSeed}, in an elastic run whose lookups reject applied offsets from some time on. Odd seeds have local recovery. */
    public static void runExactLookupSeed(long seed) {
        AtomicReference<LookupReader> reader = new AtomicReference<>();
        Set<Option> options = selectOptions(seed % 5, Option.ELASTIC_CHECKPOINTS);
        if (seed % 2 == 1) {
            options.add(Option.LOCAL_RECOVERY);
        }
        TestCluster recovered = runCluster(seed, options, cluster -> {
            reader.set(new LookupReader(cluster));
            reader.get().startRandomLookups();
            long delayNanos = new SplittableRandom(seed).nextLong(MAX_EXACT_LOOKUP_DELAY.toNanos());
            cluster.getSimulation().schedule(delayNanos, reader.get()::rejectAppliedOffsets);
        });
        recovered.waitUntil(() -> !reader.get().runLookup().isCompletedExceptionally(), "a lookup succeeds");
    }

    /** Lists the checkpoints throughout an elastic run. Odd seeds have local recovery. */
    public static void runListingSeed(long seed) {
        AtomicReference<CheckpointLister> lister = new AtomicReference<>();
        Set<Option> options = EnumSet.of(Option.ELASTIC_CHECKPOINTS);
        if (seed % 2 == 1) {
            options.add(Option.LOCAL_RECOVERY);
        }
        TestCluster recovered = runCluster(seed, options, cluster -> {
            lister.set(new CheckpointLister(cluster));
            lister.get().startRequests();
        });
        int answerCount = lister.get().getAnswerCount();
        recovered.waitUntil(() -> lister.get().getAnswerCount() > answerCount, "a listing succeeds");
    }

    /** Adds the production store, lost log entries or stalled disks to {@code fixedOptions} if {@code remainder} is 1, 2 or 3. */
    private static Set<Option> selectOptions(long remainder, Option... fixedOptions) {
        Set<Option> options = EnumSet.noneOf(Option.class);
        options.addAll(List.of(fixedOptions));
        if (remainder >= 1 && remainder <= 3) {
            options.add(List.of(Option.PRODUCTION_STORE, Option.LOG_LOSS, Option.STALLED_DISKS)
                    .get((int) remainder - 1));
        }
        return options;
    }

    private static TestCluster runCluster(long seed, Set<Option> options) {
        return runCluster(seed, options, cluster -> {});
    }

    private static TestCluster runCluster(long seed, Set<Option> options, Consumer<TestCluster> clientStarter) {
        boolean usesProductionStore = options.contains(Option.PRODUCTION_STORE);
        boolean losesLog = options.contains(Option.LOG_LOSS);
        boolean stallsDisks = options.contains(Option.STALLED_DISKS);
        boolean isElastic = options.contains(Option.ELASTIC_CHECKPOINTS);
        boolean hasLocalRecovery = options.contains(Option.LOCAL_RECOVERY);
        boolean isExtended = options.contains(Option.EXTENDED_OPERATIONS);
        SimulatedCluster simulation = new SimulatedCluster(seed);
        RandomGenerator random = simulation.createRandom();
        simulation.setMaxActionDelay(Duration.ofNanos(chooseOne(random, 2_000, 50_000, 500_000)));
        ClusterConfiguration configuration =
                isElastic ? createElasticConfiguration(random) : ClusterConfiguration.createRandom(random);
        if (options.contains(Option.AUTO_MODE)) {
            configuration = configuration.withCheckpointMode(CheckpointMode.AUTO);
        }
        if (options.contains(Option.PULLED_SECTIONS)) {
            configuration = configuration.withPulledSections();
        }
        if (isExtended) {
            configuration = configuration.withProgram(configuration.program().withMapRanges());
        }
        SplittableRandom stallRandom = new SplittableRandom(~seed);
        if (stallsDisks) {
            WorkerSettings worker = configuration.worker();
            int partBytes = chooseOne(stallRandom, 60, 300, worker.client().maxSegmentPartBytes());
            configuration = configuration.withSettings(
                    worker.withClient(worker.client().withSegmentPartBytes(partBytes)), configuration.storage());
        }
        TestCluster cluster = new TestCluster(simulation, configuration);
        DiskStalls stalls = new DiskStalls(cluster, stallRandom);

        if (usesProductionStore) {
            cluster.useProductionStore(StoreConfiguration.createRandom(random));
        }
        var losses = new WorkerLosses(cluster, stallRandom);
        if (hasLocalRecovery) {
            cluster.enableLocalRecovery();
        }
        FaultInjector injector = new FaultInjector(cluster);
        if (isExtended) {
            injector.getOperations().enableSearchRounds();
        }
        double enableProbability = chooseOne(random, 0.1, 0.25, 0.7);
        List<Fault> faults = Arrays.stream(Fault.values())
                .filter(fault -> random.nextDouble() < enableProbability)
                .toList();
        double faultProbability = faults.isEmpty() ? 0 : chooseOne(random, 0.1, 0.2, 0.5);
        int maxStepMillis = chooseOne(random, 60, 200);
        int maxRecordCount = chooseOne(random, 2, 8);
        // In a third of the runs, the partitions end one after another while the faults go on.
        SplittableRandom endRandom = new SplittableRandom(seed);
        boolean isBounded = endRandom.nextInt(3) == 0 && !losesLog;
        LOG.info("seed={} faults={} {}", seed, faults, cluster.getConfiguration());

        cluster.startHosts();
        clientStarter.accept(cluster);
        if (random.nextInt(4) != 0) {
            cluster.waitUntil(() -> cluster.getChecker().getCompleted().epoch() > 0, "the job runs");
        }
        int stepCount = usesProductionStore ? STORE_STEP_COUNT : STEP_COUNT;
        int burstStep = usesProductionStore ? -1 : new SplittableRandom(~seed).nextInt(RUNS_PER_BURST * stepCount);
        for (int step = 0; step < stepCount; step++) {
            if (step == burstStep) {
                cluster.appendBurst(BURST_RECORD_COUNT);
            }
            cluster.appendRecords(random.nextInt(maxRecordCount + 1));
            if (isBounded && step >= stepCount - STEP_COUNT / 2 && endRandom.nextInt(3) == 0) {
                cluster.getInput()
                        .endPartition(endRandom.nextInt(cluster.getInput().getPartitionCount()));
            }
            simulation.runFor(Duration.ofNanos(random.nextLong(maxStepMillis * 1_000_000L)));
            cluster.checkMemory();
            if (usesProductionStore && random.nextInt(STEPS_PER_STORE_RESTART) == 0) {
                restartStorageNode(cluster, random);
            }
            if (losesLog && step % STEPS_PER_LOG_LOSS == STEPS_PER_LOG_LOSS - 1) {
                injector.cancelScheduledFaults();
                cluster.waitUntil(() -> !injector.hasActiveFault(), "the faults have ended");
                LogLoss.loseEntries(cluster, random);
            }
            if (random.nextDouble() < faultProbability) {
                injector.scheduleFault(faults.get(random.nextInt(faults.size())));
            }
            if (stallsDisks) {
                stalls.drawStall();
            }
            if (hasLocalRecovery && !losesLog) {
                losses.drawLoss();
            }
            if (isExtended && isElastic && seed % RUNS_PER_REPLAY_TOOL == 0 && step == STEP_COUNT / 3) {
                crashWorkersAndStartReplayTool(cluster, random);
            }
            if (isElastic && random.nextBoolean()) {
                stallWorker(cluster, random);
            }
        }
        while (stalls.hasActiveStall()) {
            if (!isBounded && cluster.getInput().countUnreadOffsets() < MAX_STALL_BACKLOG_COUNT) {
                cluster.appendRecords(stallRandom.nextInt(maxRecordCount + 1));
            }
            simulation.runFor(Duration.ofMillis(maxStepMillis));
            cluster.checkMemory();
        }
        injector.cancelScheduledFaults();
        cluster.waitUntil(() -> !injector.hasActiveFault(), "the faults have ended");
        if (losses.isActive()) {
            cluster.waitUntil(() -> !losses.isActive(), "the lost worker has returned");
        }
        cluster.recordEndOfFaults();
        if (isBounded) {
            cluster.finishInput();
        }
        cluster.waitUntilRecovered();
        return cluster;
    }

    /** A single worker and chained operators have only aligned epochs, so most runs avoid them. */
    private static ClusterConfiguration createElasticConfiguration(RandomGenerator random) {
        ClusterConfiguration configuration = ClusterConfiguration.createRandom(random);
        boolean isAlwaysAligned = configuration.workerCount() == 1
                || configuration.program().features().isChained();
        return isAlwaysAligned && random.nextInt(16) != 0
                ? createElasticConfiguration(random)
                : configuration.withElasticCheckpoints();
    }

    /** The command ends at any time, and the workers return before or after that. */
    private static void crashWorkersAndStartReplayTool(TestCluster cluster, RandomGenerator random) {
        List<WorkerHost> crashed =
                cluster.getWorkers().stream().filter(WorkerHost::isRunning).toList();
        crashed.forEach(WorkerHost::kill);
        WorkerHost tool = cluster.startReplayTool();
        cluster.getSimulation().runFor(Duration.ofMillis(random.nextInt(1500)));
        crashed.forEach(WorkerHost::start);
        cluster.getSimulation().runFor(Duration.ofMillis(random.nextInt(500)));
        tool.retire();
    }

    private static void stallWorker(TestCluster cluster, RandomGenerator random) {
        cluster.getWorkers()
                .get(random.nextInt(cluster.getWorkers().size()))
                .stallLoops(
                        chooseOne(random, "", "task-0"),
                        cluster.getSimulation().getNanos() + random.nextLong(MAX_WORKER_STALL.toNanos()));
    }

    private static void restartStorageNode(TestCluster cluster, RandomGenerator random) {
        StorageHost host = cluster.getStorageNodes()
                .get(random.nextInt(cluster.getStorageNodes().size()));
        if (host.isRunning()) {
            host.losePower();
            host.start();
        }
    }
}
