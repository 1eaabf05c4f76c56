package io.keylane.simulation.cluster;

import static io.keylane.engine.model.PromiseViolation.Promise.P5;

import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.leader.Leader;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.LaneCommitState;
import io.keylane.coordinator.testing.SimulatedLog;
import io.keylane.engine.model.InputLog;
import io.keylane.engine.model.InputRecord;
import io.keylane.engine.model.ProgramJob;
import io.keylane.engine.model.PromiseViolation;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.MessageCodec;
import io.keylane.protocol.message.Role;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNetwork;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.simulation.check.MemoryChecker;
import io.keylane.simulation.check.PromiseChecker;
import io.keylane.simulation.check.StagingObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A whole cluster with its source and destination. Its {@link PromiseChecker} watches every run. */
public final class TestCluster {
    static final List<NodeEndpoint> COORDINATOR_ENDPOINTS = IntStream.range(0, 3)
            .mapToObj(index -> SimulatedNode.createEndpoint("coordinator-" + index))
            .toList();

    private static final Logger LOG = LoggerFactory.getLogger(TestCluster.class);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private static final Duration OPERATOR_INTERVAL = Duration.ofSeconds(1);
    private static final int POLLS_PER_MEMORY_CHECK = 5;

    private final SimulatedCluster simulation;
    private final ClusterConfiguration configuration;
    private final CheckedJob mainJob;
    private final List<CheckedJob> jobs = new ArrayList<>();
    private final List<WorkerHost> secondJobWorkers = new ArrayList<>();
    private final SimulatedLog log;
    private final List<CoordinatorHost> coordinators;
    private final List<StorageHost> storageNodes = new ArrayList<>();
    private final List<WorkerHost> workers = new ArrayList<>();
    private boolean failsNextCallback;
    private int exportCount;
    boolean hasLocalRecovery;
    private @Nullable StoreConfiguration storeConfiguration;

    /** Creates the hosts without starting them. */
    public TestCluster(SimulatedCluster simulation, ClusterConfiguration configuration) {
        this(simulation, configuration, new SimulatedDestination(simulation));
    }

    /** Creates the hosts of a cluster that writes to the destination of an earlier one. */
    public TestCluster(
            SimulatedCluster simulation, ClusterConfiguration configuration, SimulatedDestination destination) {
        this.simulation = simulation;
        this.configuration = configuration;
        List<String> coordinatorNames =
                COORDINATOR_ENDPOINTS.stream().map(NodeEndpoint::name).toList();
        this.log = new SimulatedLog(simulation, coordinatorNames);
        this.coordinators = coordinatorNames.stream()
                .map(name -> new CoordinatorHost(this, name))
                .toList();
        getNetwork().requireEndpoints();
        getNetwork().addInterceptor(TestCluster::checkSenderRole);
        this.mainJob = new CheckedJob(this, ProgramJob.NAME, destination);
        jobs.add(mainJob);
        log.addCommitObserver(command -> {
            if (command.change() instanceof Change.StartSeal) {
                scheduleLossDeclaration();
            }
        });
        if (LOG.isDebugEnabled()) {
            getNetwork().addInterceptor(this::logMessage);
        }
        if (configuration.encodesMessages()) {
            getNetwork()
                    .addInterceptor((senderName, receiverName, message) ->
                            MessageCodec.decodeMessage(MessageCodec.encodeMessage(message)));
        }
        for (int index = 0; index < configuration.storageNodeCount(); index++) {
            addStorageNode();
        }
        for (int index = 0; index < configuration.workerCount(); index++) {
            addWorker();
        }
    }

    /** It must precede the start of the workers. */
    public void enableLocalRecovery() {
        hasLocalRecovery = true;
    }

    /** Replaces the in-memory store of the storage nodes. It must precede their start. */
    public void useProductionStore(StoreConfiguration newConfiguration) {
        storeConfiguration = newConfiguration;
    }

    public @Nullable StoreConfiguration findStoreConfiguration() {
        return storeConfiguration;
    }

    public StorageHost addStorageNode() {
        StorageHost host = new StorageHost(
                this, "storage-" + storageNodes.size(), "zone-" + storageNodes.size() % Placement.REPLICA_COUNT);
        storageNodes.add(host);
        return host;
    }

    public WorkerHost addWorker() {
        WorkerHost host = new WorkerHost(this, mainJob, "worker-" + workers.size());
        workers.add(host);
        return host;
    }

    /** Starts the worker of a command that needs an aligned checkpoint. */
    public WorkerHost startReplayTool() {
        WorkerHost host = new WorkerHost(this, mainJob, "replay-" + exportCount++);
        host.isReplayTool = true;
        host.start();
        return host;
    }

    /** Starts a second job on one worker, if there is none. The methods that name no job concern the first. */
    public void startSecondJob() {
        if (secondJobWorkers.isEmpty()) {
            CheckedJob job = new CheckedJob(this, "second", new SimulatedDestination(simulation));
            jobs.add(job);
            secondJobWorkers.add(new WorkerHost(this, job, "second-worker"));
            secondJobWorkers.get(0).start();
        }
    }

    public List<CheckedJob> getJobs() {
        return jobs;
    }

    /** Starts each host that is neither running nor retired. */
    public void startHosts() {
        getHosts().forEach(Host::start);
    }

    public void appendRecords(int recordCount) {
        jobs.forEach(job -> job.generator.appendRecords(recordCount));
    }

    /** Makes the next callback of any task throw an {@link Error}. */
    public void failNextCallback() {
        failsNextCallback = true;
    }

    /** Returns the last elected coordinator, if it runs and knows that it leads. */
    public Optional<CoordinatorHost> findLeader() {
        return coordinators.stream()
                .filter(host -> host.getName().equals(log.getLeaderName()) && host.isLeader())
                .findFirst();
    }

    /** Makes an admin request. The result never completes if there is no leader or job, or if the leader crashes. */
    public <T> CompletableFuture<T> callLeader(Function<Leader, CompletableFuture<T>> request) {
        return findLeader().map(leader -> leader.callLeader(request)).orElseGet(CompletableFuture::new);
    }

    /** Pins the next checkpoint, and then starts to export it. */
    public CompletableFuture<StateExport> startExport() {
        String name = "export-" + exportCount++;
        return callLeader(leader -> leader.pinCheckpoint(ProgramJob.NAME))
                .thenApply(pin -> new StateExport(simulation.startNode(name), pin, getChecker()));
    }

    /** Runs until all output is visible and no transaction is open. */
    public void waitUntilCaughtUp() {
        waitUntil(() -> jobs.stream().allMatch(CheckedJob::isCaughtUp), "all output is visible");
    }

    /** Runs until all output is visible, and each shard has three replicas that acknowledge new checkpoints. */
    public void waitUntilRecovered() {
        waitUntilCaughtUp();
        for (CheckedJob job : jobs) {
            StagingObserver staging = job.getChecker().getStaging();
            CheckpointId highestStaged = staging.getHighestStaged();
            waitUntil(
                    () -> staging.isFullyReplicatedAfter(
                            highestStaged, job.getChecker().findJob().placement()),
                    "all replicas of " + job.name + " have recovered");
        }
    }

    /** Ends all partitions, and runs until the leader reports that the job has finished. */
    public void finishInput() {
        IntStream.range(0, getInput().getPartitionCount()).forEach(getInput()::endPartition);
        waitUntil(() -> getChecker().findJob() != null, "the job exists");
        waitUntil(
                () -> findLeader()
                        .filter(leader -> leader.getStatus().jobState() == JobState.FINISHED)
                        .isPresent(),
                "the job has finished");
    }

    public void checkMemory() {
        workers.forEach(worker -> MemoryChecker.checkTasks(
                worker.getMeters(), configuration.worker().taskLimits()));
        if (getChecker().findJob() != null) {
            MemoryChecker.checkReadAhead(
                    mainJob.input,
                    getChecker().listCommittedPositions(),
                    configuration.worker(),
                    workers.size(),
                    workers.size() * configuration.tasksPerWorker());
        }
    }

    /** Runs until {@code condition}. Fails after a minute in which the job has neither committed nor published. */
    public void waitUntil(BooleanSupplier condition, String description) {
        long progress = -1;
        long progressNanos = 0;
        int pollCount = 0;
        while (!condition.getAsBoolean()) {
            long progressCount = jobs.stream()
                    .mapToLong(job -> job.getChecker().getProgressCount())
                    .sum();
            if (progressCount != progress) {
                progress = progressCount;
                progressNanos = simulation.getNanos();
            } else if (simulation.getNanos() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
                throw new PromiseViolation(
                        P5,
                        "No progress while waiting until %s: %s%n  %s",
                        description,
                        jobs.stream()
                                .map(job -> job.getChecker().describeProgress())
                                .toList(),
                        findLeader().map(CoordinatorHost::getStatus).orElse(null));
            }
            simulation.runFor(POLL_INTERVAL);
            if (pollCount++ % POLLS_PER_MEMORY_CHECK == 0) {
                checkMemory();
            }
        }
    }

    /** Returns the latest committed revision of the job, which must exist. */
    public JobRecord getJobRecord() {
        return Objects.requireNonNull(getChecker().findJob());
    }

    public List<Host> getHosts() {
        return Stream.of(coordinators, storageNodes, workers, secondJobWorkers)
                .<Host>flatMap(List::stream)
                .filter(host -> !host.isRetired())
                .toList();
    }

    public List<CoordinatorHost> getCoordinators() {
        return coordinators;
    }

    public List<StorageHost> getStorageNodes() {
        return storageNodes.stream().filter(host -> !host.isRetired()).toList();
    }

    public List<WorkerHost> getWorkers() {
        return workers.stream().filter(host -> !host.isRetired()).toList();
    }

    public SimulatedCluster getSimulation() {
        return simulation;
    }

    public SimulatedNetwork getNetwork() {
        return simulation.getNetwork();
    }

    public ClusterConfiguration getConfiguration() {
        return configuration;
    }

    public InputLog<InputRecord> getInput() {
        return mainJob.input;
    }

    public SimulatedDestination getDestination() {
        return mainJob.destination;
    }

    /** Appends so many records at once that flow control may roll each job back once. */
    public void appendBurst(int recordCount) {
        jobs.forEach(job -> job.getChecker().getRestarts().recordBurst());
        appendRecords(recordCount);
    }

    /** Starts to bound the further attempts of each job. */
    public void recordEndOfFaults() {
        boolean isBalancingEnabled = configuration.coordinator().balancing().periodCount() > 0;
        jobs.forEach(job -> job.getChecker().getRestarts().recordEndOfFaults(isBalancingEnabled));
    }

    public PromiseChecker getChecker() {
        return mainJob.getChecker();
    }

    public SimulatedLog getLog() {
        return log;
    }

    /** Acts as an operator, who declares a destroyed storage node lost if the status asks for that. */
    private void scheduleLossDeclaration() {
        simulation.schedule(OPERATOR_INTERVAL.toNanos(), () -> {
            storageNodes.stream().filter(Host::isRetired).map(Host::getName).forEach(name -> callLeader(
                            leader -> leader.getStatus(ProgramJob.NAME).reason().contains("decommission " + name)
                                    ? leader.decommissionNode(name, true)
                                    : CompletableFuture.completedFuture(false))
                    .isDone());
            if (getChecker().findJob().isInPhase(LaneCommitState.Phase.SEALING)) {
                scheduleLossDeclaration();
            }
        });
    }

    private Message logMessage(String senderName, String receiverName, Message message) {
        LOG.debug("{} ms {} > {}: {}", simulation.getNanos() / 1_000_000, senderName, receiverName, message);
        return message;
    }

    void failIfRequested() {
        if (failsNextCallback) {
            failsNextCallback = false;
            throw new InternalError(PromiseChecker.INJECTED_FAULT_MARKER);
        }
    }

    /** With TLS, a node refuses a message that the role of its sender does not permit. */
    private static Message checkSenderRole(String senderName, String receiverName, Message message) {
        Role role = senderName.startsWith("storage")
                ? Role.STORAGE
                : senderName.startsWith("coordinator")
                        ? Role.COORDINATOR
                        : senderName.contains("worker")
                                ? Role.WORKER
                                : senderName.equals(LookupReader.NODE_NAME) ? Role.READER : Role.ADMIN;
        if (!Role.getSenders(message).contains(role)) {
            throw new AssertionError("Role.RULES forbids the %s from '%s' to '%s'"
                    .formatted(message.getClass().getSimpleName(), senderName, receiverName));
        }
        return message;
    }
}
