package io.keylane.simulation.fault;

import static io.keylane.engine.model.Choices.chooseOne;

import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.Command;
import io.keylane.coordinator.testing.SimulatedLog;
import io.keylane.engine.model.ProgramJob;
import io.keylane.protocol.testing.NetworkConditions;
import io.keylane.protocol.testing.SimulatedNetwork;
import io.keylane.simulation.cluster.Host;
import io.keylane.simulation.cluster.SimulatedDestination.Outcome;
import io.keylane.simulation.cluster.StateExport;
import io.keylane.simulation.cluster.StateOperations;
import io.keylane.simulation.cluster.StorageHost;
import io.keylane.simulation.cluster.TestCluster;
import io.keylane.simulation.cluster.WorkerHost;
import io.keylane.storage.testing.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts faults on random targets, and ends each after a random time. Faults overlap freely. */
public final class FaultInjector {
    private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
    private static final int MAX_WORKER_COUNT = 4;
    private static final Duration EXPORT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration ZOMBIE_DURATION = Duration.ofMillis(500);
    private static final Duration MAX_STOP_DURATION = Duration.ofMillis(300);

    private final TestCluster cluster;
    private final SimulatedNetwork network;
    private final RandomGenerator random;
    private final DataLoss dataLoss;
    private final StorageResizing resizing;
    private final StateOperations operations;
    private final Map<Class<?>, Fault> faultsByTrigger = new HashMap<>();
    private int activeCount;

    public FaultInjector(TestCluster cluster) {
        this.cluster = cluster;
        this.network = cluster.getNetwork();
        this.random = cluster.getSimulation().createRandom();
        this.dataLoss = new DataLoss(cluster);
        this.resizing = new StorageResizing(cluster);
        this.operations = new StateOperations(cluster);
        cluster.getLog().addCommitObserver(this::scheduleResumption);
        cluster.getLog().addCommitObserver(this::injectTriggeredFault);
    }

    public StateOperations getOperations() {
        return operations;
    }

    /** Starts {@code fault} now, or just after one of the next commits, when the nodes react to it. */
    public void scheduleFault(Fault fault) {
        if (random.nextBoolean()) {
            injectFault(fault);
        } else {
            faultsByTrigger.put(
                    chooseOne(
                            random,
                            Change.CompleteCheckpoint.class,
                            Change.CompleteCheckpoint.class,
                            Change.StartAttempt.class,
                            Change.ChangePlacement.class,
                            Change.StartEdit.class,
                            Change.CommitEdit.class),
                    fault);
        }
    }

    /** Drops the faults that wait for a commit. The active ones end by themselves. */
    public void cancelScheduledFaults() {
        faultsByTrigger.clear();
    }

    public boolean hasActiveFault() {
        return activeCount > 0 || operations.isBusy();
    }

    private void injectTriggeredFault(Command command) {
        Fault fault = faultsByTrigger.remove(command.change().getClass());
        if (fault != null) {
            runLater(random.nextLong(chooseOne(random, 1, 2_000_000, 20_000_000)), () -> injectFault(fault));
        }
    }

    private void injectFault(Fault fault) {
        long durationNanos = random.nextLong(chooseOne(random, 20, 300, 1500) * 1_000_000L);
        LOG.info(
                "{} ms: {} for {} ms",
                cluster.getSimulation().getNanos() / 1_000_000,
                fault,
                durationNanos / 1_000_000);
        Runnable end = startFault(fault);
        runLater(durationNanos, () -> {
            LOG.info("End of {}", fault);
            end.run();
        });
    }

    private void runLater(long delayNanos, Runnable action) {
        activeCount++;
        cluster.getSimulation().schedule(delayNanos, () -> {
            activeCount--;
            action.run();
        });
    }

    /** Returns the action that ends the fault. */
    private Runnable startFault(Fault fault) {
        return switch (fault) {
            case UNRELIABLE_NETWORK -> degradeNetwork();
            case PARTITION, ONE_WAY_PARTITION -> partitionNetwork(fault == Fault.ONE_WAY_PARTITION);
            case PAUSE -> switchOn(chooseHost(cluster.getHosts())::setPaused);
            case ZOMBIE_WORKER -> pauseAndIsolate(chooseHost(cluster.getWorkers()));
            case SLOW_WORKER_LOOPS ->
                slowLoops(chooseHost(cluster.getWorkers()), chooseOne(random, "main", "task-0", "output"));
            case SLOW_STORAGE_LOOPS ->
                slowLoops(
                        chooseStorageNode(),
                        chooseOne(random, "storage-log", "storage-apply", "storage-copy", "storage-read"));
            case WORKER_CRASH -> crashHost(chooseHost(cluster.getWorkers()));
            case STORAGE_CRASH -> crashHost(chooseStorageNode());
            case CRASH_DURING_DISK_WRITE -> crashDuringDiskWrite(chooseStorageNode());
            case COORDINATOR_CRASH -> crashHost(chooseHost(cluster.getCoordinators()));
            case LEADER_CHANGE -> runOnce(cluster.getLog()::changeLeader);
            case CLUSTER_POWER_LOSS -> cutPower();
            case FULL_DISK -> switchOn(chooseStorageNode().getDisk()::setFull);
            case FAILED_SYNC -> failSyncs(chooseStorageNode().getDisk());
            case FAILED_STORE -> switchOn(chooseStorageNode().getDisk()::setStoreFailing);
            case EMPTY_DISK -> dataLoss.wipeDisk(chooseStorageNode());
            case OLD_DISK -> dataLoss.rewindDisk(chooseStorageNode());
            case CORRUPT_DISK -> runOnce(() -> dataLoss.corruptDisk(chooseStorageNode(), random));
            case STORAGE_NODE_LOSS -> dataLoss.replaceNode(chooseStorageNode());
            case STORAGE_NODE_ADDITION -> runOnce(resizing::addNode);
            case DECOMMISSION -> resizing.decommissionNode(chooseStorageNode(), random.nextInt(3) == 0);
            case WORKER_COUNT_CHANGE -> runOnce(this::changeWorkerCount);
            case WORKER_TERMINATION -> runOnce(() -> terminateWorker(chooseHost(cluster.getWorkers())));
            case DESTINATION_OUTAGE -> switchOn(isOn -> cluster.getDestination().setAvailable(!isOn));
            case AMBIGUOUS_COMMIT ->
                runOnce(() -> cluster.getDestination()
                        .setNextOutcome(chooseOne(random, Outcome.REPLY_LOST, Outcome.DELAYED, Outcome.ABANDONED)));
            case CALLBACK_ERROR -> runOnce(cluster::failNextCallback);
            case SECOND_JOB -> runOnce(cluster::startSecondJob);
            case EXPORT -> exportState();
            case UPGRADE -> runOnce(operations::upgradeJob);
            case ERASURE -> runOnce(operations::eraseKey);
            case SAVEPOINT_AND_RESTORE -> runOnce(operations::restoreJob);
            case STOP ->
                runOnce(() -> cluster.callLeader(leader -> leader.stopJob(ProgramJob.NAME))
                        .isDone());
        };
    }

    private Runnable degradeNetwork() {
        network.setConditions(new NetworkConditions(
                50_000,
                chooseOne(random, 500_000, 20_000_000),
                chooseOne(random, 0.0, 0.05, 0.4),
                chooseOne(random, 0.0, 0.2),
                chooseOne(random, 0.0, 0.2),
                chooseOne(random, 20_000_000L, 2_000_000_000L)));
        cluster.getLog()
                .setConditions(chooseOne(random, SimulatedLog.Conditions.RELIABLE, SimulatedLog.Conditions.UNRELIABLE));
        return () -> {
            network.setConditions(NetworkConditions.RELIABLE);
            cluster.getLog().setConditions(SimulatedLog.Conditions.RELIABLE);
        };
    }

    private Runnable partitionNetwork(boolean isOneWay) {
        List<String> first =
                new ArrayList<>(List.of(chooseHost(cluster.getHosts()).getName()));
        List<String> second = new ArrayList<>();
        double firstProbability = chooseOne(random, 0.0, 0.3);
        double secondProbability = chooseOne(random, 0.4, 1.0);
        for (Host host : cluster.getHosts()) {
            if (random.nextDouble() < firstProbability) {
                first.add(host.getName());
            } else if (random.nextDouble() < secondProbability) {
                second.add(host.getName());
            }
        }
        boolean isOutbound = random.nextBoolean();
        if (isOutbound || !isOneWay) {
            network.partitionOneWay(first, second);
        }
        if (!isOutbound || !isOneWay) {
            network.partitionOneWay(second, first);
        }
        return network::healPartitions;
    }

    /** After the pause, the worker acts for a while before it learns that it has been replaced. */
    private Runnable pauseAndIsolate(Host worker) {
        worker.setPaused(true);
        network.partitionOneWay(
                cluster.getCoordinators().stream().map(Host::getName).toList(), List.of(worker.getName()));
        return () -> {
            runLater(ZOMBIE_DURATION.toNanos(), () -> worker.setPaused(false));
            runLater(2 * ZOMBIE_DURATION.toNanos(), network::healPartitions);
        };
    }

    private Runnable slowLoops(Host host, String prefix) {
        return host.addLoopDelay(prefix, Duration.ofMillis(chooseOne(random, 5, 100, 1000)));
    }

    private Runnable crashHost(Host host) {
        if (random.nextBoolean()) {
            host.kill();
        } else {
            host.losePower();
        }
        return host::start;
    }

    private Runnable crashDuringDiskWrite(StorageHost host) {
        host.setWritesUntilCrash(1 + random.nextInt(8));
        return () -> {
            host.setWritesUntilCrash(0);
            host.start();
        };
    }

    private static Runnable failSyncs(SimulatedDisk disk) {
        return switchOn(
                isOn -> disk.setSyncMode(isOn ? SimulatedDisk.SyncMode.FAILING : SimulatedDisk.SyncMode.WORKING));
    }

    private Runnable cutPower() {
        cluster.getHosts().forEach(Host::losePower);
        return cluster::startHosts;
    }

    private void changeWorkerCount() {
        int workerCount = cluster.getWorkers().size();
        if (workerCount == 1 || (workerCount < MAX_WORKER_COUNT && random.nextBoolean())) {
            cluster.addWorker().start();
        } else {
            chooseHost(cluster.getWorkers()).retire();
        }
    }

    /** A supervisor starts the worker again. */
    private void terminateWorker(WorkerHost worker) {
        long delayNanos = random.nextLong(MAX_STOP_DURATION.toNanos());
        worker.terminate(() -> cluster.getSimulation().schedule(delayNanos, worker::start));
    }

    private Runnable exportState() {
        CompletableFuture<StateExport> export = cluster.startExport();
        return runOnce(() -> cluster.getSimulation().schedule(EXPORT_TIMEOUT.toNanos(), () -> {
            if (!export.cancel(false) && !export.isCompletedExceptionally()) {
                export.join().kill();
            }
        }));
    }

    /** Only a new worker process resumes a stopped job. */
    private void scheduleResumption(Command command) {
        if (command.change() instanceof Change.HaltJob halt && halt.lifecycle().needsNewWorker()) {
            cluster.getSimulation().schedule(random.nextLong(MAX_STOP_DURATION.toNanos()), () -> cluster.getWorkers()
                    .forEach(worker -> crashHost(worker).run()));
        }
    }

    private static Runnable switchOn(Consumer<Boolean> setter) {
        setter.accept(true);
        return () -> setter.accept(false);
    }

    private static Runnable runOnce(Runnable action) {
        action.run();
        return () -> {};
    }

    private StorageHost chooseStorageNode() {
        return chooseHost(cluster.getStorageNodes());
    }

    private <T extends Host> T chooseHost(List<T> hosts) {
        T host = hosts.get(random.nextInt(hosts.size()));
        LOG.info("The target is {}", host.getName());
        return host;
    }
}
