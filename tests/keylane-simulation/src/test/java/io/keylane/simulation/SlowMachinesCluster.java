package io.keylane.simulation;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.coordinator.CheckpointMode;
import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.testing.SimulatedLog;
import io.keylane.engine.model.InputLog;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.PreparedJob;
import io.keylane.engine.worker.Worker;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.simulation.check.CommittedInput;
import io.keylane.simulation.fault.MachineStalls;
import io.keylane.storage.StorageNode;
import io.keylane.storage.latency.LatencyEnvironment;
import io.keylane.storage.latency.LatencyProfile;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.assertj.core.api.Assertions;

/**
 * A simulated cluster whose records cost CPU time. Its job has the shape of the fraud job: each event has a key that its partition's
 * worker owns, and one that is shuffled. 5% of the shuffled records have one key.
 */
final class SlowMachinesCluster {
    /** The share of its threads' time that a worker needs. */
    private static final double UTILIZATION = 0.2;

    private static final String JOB_NAME = "payments";
    private static final String HOT_KEY = "hot";
    private static final int TICKS_PER_SECOND = 100;

    final SimulatedCluster simulation;
    final InputLog<Event> input;
    final List<MachineStalls> workers = new ArrayList<>();
    final List<MachineStalls> storageNodes = new ArrayList<>();
    private final int eventsPerSecond;
    private final SimulatedLog log;
    private final CommittedInput committedInput = new CommittedInput();
    private final RandomGenerator random;

    /** Returns after the first checkpoint. Five tasks share one partition and two threads. */
    SlowMachinesCluster(long seed, CheckpointMode mode, int workerCount, int tasksPerWorker, int eventsPerSecond) {
        this(seed, mode, Duration.ofMillis(100), workerCount, tasksPerWorker, eventsPerSecond);
    }

    SlowMachinesCluster(
            long seed,
            CheckpointMode mode,
            Duration interval,
            int workerCount,
            int tasksPerWorker,
            int eventsPerSecond) {
        this.eventsPerSecond = eventsPerSecond;
        simulation = new SimulatedCluster(seed);
        random = simulation.createRandom();
        input = new InputLog<>(workerCount * Math.max(1, tasksPerWorker / 5));
        List<String> coordinatorNames =
                CustomJobCluster.COORDINATORS.stream().map(NodeEndpoint::name).toList();
        log = new SimulatedLog(simulation, coordinatorNames);
        simulation.getNetwork().addInterceptor(committedInput);
        log.addCommitObserver(command -> {
            if (command.jobName().equals(JOB_NAME)) {
                committedInput.recordRevision(getJobRecord());
            }
        });
        var checkpoints = new CoordinatorSettings.Checkpoints(interval, Duration.ofSeconds(5), 8, false, mode);
        var settings = new CoordinatorSettings(
                workerCount * tasksPerWorker, workerCount, 6, checkpoints, CoordinatorSettings.Timeouts.DEFAULTS);
        coordinatorNames.forEach(name -> log.startCoordinator(simulation.startNode(name), settings));
        while (storageNodes.size() < settings.expectedStorageNodeCount()) {
            startStorageNode();
        }
        int threadCount = Math.max(1, 2 * tasksPerWorker / 5);
        long recordNanos = (long) (UTILIZATION * 1e9 * workerCount * threadCount / (2.0 * eventsPerSecond));
        while (workers.size() < workerCount) {
            startWorker(tasksPerWorker, threadCount, recordNanos);
        }
        simulation.runUntil(
                () -> getJobRecord() != null && getJobRecord().hasAttemptCompletedCheckpoint(), Duration.ofMinutes(1));
    }

    JobRecord getJobRecord() {
        return log.getCommittedState().findJob(JOB_NAME);
    }

    /** Appends input at the cluster's rate, and runs {@code afterTick} every 10 ms. */
    void runWithInput(Duration duration, Runnable afterTick) {
        Duration tick = Duration.ofSeconds(1).dividedBy(TICKS_PER_SECOND);
        for (long count = duration.dividedBy(tick); count > 0; count--) {
            appendEvents(eventsPerSecond / TICKS_PER_SECOND);
            simulation.runFor(tick);
            afterTick.run();
        }
    }

    private void appendEvents(int eventCount) {
        for (int count = 0; count < eventCount; count++) {
            String key = Integer.toString(random.nextInt(eventsPerSecond));
            String shuffledKey = random.nextInt(20) == 0 ? HOT_KEY : Integer.toString(random.nextInt(eventsPerSecond));
            input.appendRecord(
                    KeyGroups.getKeyGroup(key.getBytes(StandardCharsets.UTF_8), input.getPartitionCount()),
                    new Event(key, 0, shuffledKey));
        }
    }

    /** Returns the time in which the input that no source has read has arrived. */
    long computeUnreadMillis() {
        return 1000 * input.countUnreadOffsets() / eventsPerSecond;
    }

    /** Returns the time in which the input that no checkpoint covers has arrived. */
    long computeUncommittedMillis() {
        long eventCount = 0;
        for (SourcePosition position : committedInput.listPositions()) {
            eventCount += input.getEndOffset(position.partition()) - position.offset();
        }
        return 1000 * eventCount / eventsPerSecond;
    }

    /** Likewise for the median partition. */
    long computeMedianUncommittedMillis() {
        long[] eventCounts = committedInput.listPositions().stream()
                .mapToLong(position -> input.getEndOffset(position.partition()) - position.offset())
                .sorted()
                .toArray();
        return 1000 * eventCounts[eventCounts.length / 2] * eventCounts.length / eventsPerSecond;
    }

    private void startStorageNode() {
        SimulatedNode node = simulation.startNode("storage-" + storageNodes.size());
        storageNodes.add(new MachineStalls(simulation, node));
        var disk = new SimulatedDisk();
        var storageNode = new StorageNode(
                new LatencyEnvironment(node, StorageSettings.DEFAULT, LatencyProfile.parse("remote")),
                CustomJobCluster.COORDINATORS,
                "",
                StorageSettings.DEFAULT,
                disk,
                disk,
                new SimpleMeterRegistry());
        node.getMainLoop().execute(storageNode::start);
    }

    private void startWorker(int taskCount, int threadCount, long recordNanos) {
        SimulatedNode node = simulation.startNode("worker-%02d".formatted(workers.size()));
        var machine = new MachineStalls(simulation, node);
        workers.add(machine);
        WorkerSettings settings = WorkerSettings.createDefault(TaskLimits.createDefault(1 << 22))
                .withResources(threadCount, Long.MAX_VALUE);
        Supplier<PreparedJob> prepareJob =
                () -> PreparedJob.prepareJob(new PaymentJob(input, machine, recordNanos), List.of(), taskCount);
        var worker = new Worker(
                node,
                CustomJobCluster.COORDINATORS,
                prepareJob.get(),
                prepareJob.get(),
                settings,
                new SimpleMeterRegistry(),
                Assertions::fail);
        node.getMainLoop().execute(worker::start);
    }

    private record PaymentJob(InputLog<Event> input, MachineStalls machine, long recordNanos)
            implements Job, KeyedFunction<String, Event, String> {
        private static final RunningCount COUNT = new RunningCount();

        @Override
        public String getName() {
            return JOB_NAME;
        }

        @Override
        public void defineGraph(JobGraph graph, List<String> arguments) {
            DataStream<Event> events = graph.readFrom("input", input);
            events.keyBy(Event::key, Serializers.STRING, Serializers.forRecord(Event.class))
                    .process("local", this);
            events.keyBy(Event::text, Serializers.STRING, Serializers.forRecord(Event.class))
                    .process("shuffled", this);
        }

        @Override
        public List<State<?>> getStates() {
            return COUNT.getStates();
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            Callback<String> callback = COUNT.processRecord(key, event, reader);
            return context -> {
                // The records of a hot key share their reads and writes.
                machine.consumeCpuTime(key.equals(HOT_KEY) ? recordNanos / 20 : recordNanos);
                callback.run(context);
            };
        }
    }
}
