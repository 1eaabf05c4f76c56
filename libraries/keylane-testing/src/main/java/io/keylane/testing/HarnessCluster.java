package io.keylane.testing;

import io.keylane.api.Job;
import io.keylane.coordinator.Coordinator;
import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.planning.CatalogPlanner;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.RecoveryPoint;
import io.keylane.engine.task.FunctionMeters;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.PreparedJob;
import io.keylane.engine.worker.Worker;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Failure;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.RecordCount;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.storage.StorageNode;
import io.keylane.storage.latency.LatencyEnvironment;
import io.keylane.storage.latency.LatencyProfile;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Measurement;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Statistic;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** One coordinator, three storage nodes and two workers in virtual time. */
final class HarnessCluster {
    private static final String COORDINATOR_NAME = "coordinator";
    private static final List<NodeEndpoint> COORDINATORS = List.of(SimulatedNode.createEndpoint(COORDINATOR_NAME));
    private static final int WORKER_COUNT = 2;

    private static final int KEY_GROUP_COUNT = 8;
    private static final long STATE_CACHE_BYTES = 16 << 20;

    /** Wider than the time for which a task batches its input, so that keys overtake each other. */
    private static final String STORAGE_LATENCY = "uniform:0ms-60ms";

    private static final Duration MAX_CRASH_DELAY = Duration.ofMillis(250);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

    /** A timer can become due in one checkpoint, and its output can reach the next operator in another. */
    private static final int IDLE_CHECKPOINT_COUNT = 3;

    private final SimulatedCluster simulation;
    private final RandomGenerator random;
    private final MemoryConnectors connectors;
    private final JobErrors errors;
    private final Coordinator coordinator;
    private final Map<String, SimulatedDisk> disks = new TreeMap<>();
    private final List<SimulatedNode> workerNodes = new ArrayList<>();
    private final List<MeterRegistry> workerMeters = new ArrayList<>();

    /** The meters of the functions of all attempts. */
    private final List<Meter> functionMeters = new ArrayList<>();

    private Supplier<PreparedJob> jobSupplier = () -> {
        throw new IllegalStateException("No job has started");
    };
    private String jobName = "";
    private int tasksPerWorker = 2;
    private int replacedAttempt;
    private long clockMillis;

    HarnessCluster(long seed, long clockMillis, MemoryConnectors connectors, JobErrors errors) {
        this.simulation = new SimulatedCluster(seed);
        this.random = simulation.createRandom();
        this.clockMillis = clockMillis;
        this.connectors = connectors;
        this.errors = errors;
        SimulatedNode node = simulation.startNode(COORDINATOR_NAME);
        var settings = new CoordinatorSettings(
                KEY_GROUP_COUNT,
                WORKER_COUNT,
                Placement.REPLICA_COUNT,
                CoordinatorSettings.Checkpoints.DEFAULTS,
                CoordinatorSettings.Timeouts.DEFAULTS);
        coordinator = new Coordinator(node, settings, new LocalLog(node.getMainLoop()));
        node.getTransport().setHandler(coordinator);
        coordinator.start();
        for (int index = 0; index < Placement.REPLICA_COUNT; index++) {
            disks.put("storage-" + index, new SimulatedDisk());
        }
        disks.forEach(this::startStorageNode);
    }

    /** Replaces the workers, if any run, by those of {@code job}. */
    void startWorkers(Job job, List<String> arguments) {
        if (!jobName.isEmpty() && !jobName.equals(job.getName())) {
            throw new IllegalArgumentException(
                    "The job has name='%s', expected '%s'".formatted(job.getName(), jobName));
        }
        jobName = job.getName();
        jobSupplier = () -> PreparedJob.prepareJob(job, arguments, tasksPerWorker);
        restartWorkers();
    }

    void crashAndRestore() {
        simulation.runFor(Duration.ofNanos(random.nextLong(MAX_CRASH_DELAY.toNanos())));
        checkFailure();
        disks.forEach((name, disk) -> {
            Objects.requireNonNull(simulation.findRunningNode(name)).crash();
            disk.simulatePowerLoss(random);
            startStorageNode(name, disk);
        });
        restartWorkers();
    }

    void rescaleWorkers(int newTasksPerWorker) {
        if (newTasksPerWorker < 1 || newTasksPerWorker > KEY_GROUP_COUNT / WORKER_COUNT) {
            throw new IllegalArgumentException("tasksPerWorker=%d must be from 1 to %d"
                    .formatted(newTasksPerWorker, KEY_GROUP_COUNT / WORKER_COUNT));
        }
        tasksPerWorker = newTasksPerWorker;
        crashAndRestore();
    }

    void skipRecord(String source, int partition, long offset) {
        var response = coordinator.getLeader().skipRecord(null, source, partition, offset);
        simulation.tryRunUntil(response::isDone, PROGRESS_TIMEOUT);
        Objects.requireNonNull(response.getNow(null), "The coordinator has not confirmed the skip");
    }

    void advanceClock(long durationMillis) {
        clockMillis = Math.addExact(clockMillis, durationMillis);
    }

    void runUntilIdle() {
        List<Object> lastProgress = List.of();
        long idleEpoch = Long.MAX_VALUE;
        errors.resetTimerCount();
        while (true) {
            RecoveryPoint point = runUntilNextCheckpoint();
            List<Object> progress =
                    List.of(point.positions(), Arrays.toString(point.keyGroupWatermarks()), countFinishedWork());
            if (!progress.equals(lastProgress)
                    || !connectors.isInputCovered(point.positions())
                    || CatalogPlanner.hasExhaustedBackfill(Objects.requireNonNull(findJob()))) {
                lastProgress = progress;
                idleEpoch = point.checkpoint().epoch() + IDLE_CHECKPOINT_COUNT;
            } else if (point.publishedEpoch() >= idleEpoch) {
                return;
            }
        }
    }

    void runUntilFinished() {
        errors.resetTimerCount();
        RecoveryPoint point;
        do {
            point = runUntilNextCheckpoint();
        } while (!point.isFinished());
    }

    StatusResponse getStatus() {
        return coordinator.getLeader().getStatus(null);
    }

    List<RecordCount> getRecordCounts() {
        return Objects.requireNonNull(findJob()).recoveryPoint().getRecordCounts();
    }

    double countLateUpdates() {
        return workerMeters.stream()
                .flatMap(registry -> registry.find("keylane.broadcast.late.updates").counters().stream())
                .mapToDouble(Counter::count)
                .sum();
    }

    /** Adds up {@code statistic} over the meters of all functions that have {@code name}. */
    double sumFunctionMeters(String name, Statistic statistic) {
        List<Measurement> measurements = functionMeters.stream()
                .filter(meter -> meter.getId().getName().equals(FunctionMeters.NAME_PREFIX + name))
                .flatMap(meter -> StreamSupport.stream(meter.measure().spliterator(), false))
                .filter(measurement -> measurement.getStatistic() == statistic)
                .toList();
        if (measurements.isEmpty()) {
            throw new IllegalArgumentException(
                    "No function has registered a metric of this type with name='%s'".formatted(name));
        }
        return measurements.stream().mapToDouble(Measurement::getValue).sum();
    }

    /** Returns the next checkpoint of the current workers. */
    private RecoveryPoint runUntilNextCheckpoint() {
        JobRecord before = findJob();
        CheckpointId completed = before == null ? CheckpointId.INITIAL : before.getCompleted();
        BooleanSupplier hasCheckpoint = () -> {
            checkFailure();
            JobRecord job = findJob();
            return job != null
                    && job.getCompleted().isAfter(completed)
                    && job.getCompleted().attempt() > replacedAttempt;
        };
        if (!simulation.tryRunUntil(hasCheckpoint, PROGRESS_TIMEOUT)) {
            errors.recordError("The job makes no progress: " + getStatus().reason(), null);
        }
        errors.throwIfFailed();
        return Objects.requireNonNull(findJob()).recoveryPoint();
    }

    private double countFinishedWork() {
        return workerMeters.stream()
                .flatMap(registry -> Stream.of("keylane.task.keyed.records", "keylane.task.timers.fired")
                        .flatMap(name -> registry.find(name).functionCounters().stream()))
                .mapToDouble(FunctionCounter::count)
                .sum();
    }

    private void checkFailure() {
        JobRecord job = findJob();
        Failure failure = job == null ? null : job.lifecycle().failure();
        if (failure != null) {
            errors.recordFailure(failure);
        }
        errors.throwIfFailed();
    }

    private @Nullable JobRecord findJob() {
        return coordinator.getState().findJob(jobName);
    }

    private void startStorageNode(String name, SimulatedDisk disk) {
        SimulatedNode node = simulation.startNode(name);
        var environment = new LatencyEnvironment(node, StorageSettings.DEFAULT, LatencyProfile.parse(STORAGE_LATENCY));
        var storageNode = new StorageNode(
                environment, COORDINATORS, "", StorageSettings.DEFAULT, disk, disk, new CompositeMeterRegistry());
        node.getMainLoop().execute(storageNode::start);
    }

    private void restartWorkers() {
        JobRecord job = findJob();
        replacedAttempt = job == null ? 0 : job.attempt().number();
        workerNodes.forEach(SimulatedNode::crash);
        workerNodes.clear();
        workerMeters.clear();
        for (int index = 0; index < WORKER_COUNT; index++) {
            SimulatedNode node = simulation.startNode("worker-" + index);
            MeterRegistry registry = new SimpleMeterRegistry();
            registry.config().onMeterAdded(meter -> {
                if (meter.getId().getName().startsWith(FunctionMeters.NAME_PREFIX)) {
                    functionMeters.add(meter);
                }
            });
            Worker worker = new Worker(
                    new ManualClockEnvironment(node, () -> clockMillis),
                    COORDINATORS,
                    jobSupplier.get(),
                    WorkerSettings.createDefault(TaskLimits.createDefault(STATE_CACHE_BYTES)),
                    registry,
                    reason -> errors.recordError("The job was refused: " + reason, null));
            node.getMainLoop().execute(worker::start);
            workerNodes.add(node);
            workerMeters.add(registry);
        }
    }
}
