package io.keylane.simulation;

import io.keylane.api.DataStream;
import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.function.FlatMapFunction;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.coordinator.Coordinator;
import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.coordinator.leader.Leader;
import io.keylane.coordinator.state.ClusterState;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.testing.SimulatedLog;
import io.keylane.engine.model.EncodingSink;
import io.keylane.engine.model.InputLog;
import io.keylane.engine.output.FakeDestination;
import io.keylane.engine.worker.PreparedJob;
import io.keylane.engine.worker.ReplayToolEnvironment;
import io.keylane.engine.worker.Worker;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.stateclient.ClientSettings;
import io.keylane.storage.StorageNode;
import io.keylane.storage.latency.LatencyEnvironment;
import io.keylane.storage.latency.LatencyProfile;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import io.keylane.transfer.editor.StateEditor;
import io.keylane.transfer.editor.WatermarkLowering;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A whole simulated cluster that runs one test-specific keyed function. The test checks the output itself. */
final class CustomJobCluster implements Job {
    static final List<String> STORAGE_NAMES = List.of("storage-0", "storage-1", "storage-2");

    private static final List<String> COORDINATOR_NAMES = List.of("coordinator-0", "coordinator-1", "coordinator-2");
    static final List<NodeEndpoint> COORDINATORS =
            COORDINATOR_NAMES.stream().map(SimulatedNode::createEndpoint).toList();
    private static final Duration TIMEOUT = Duration.ofMinutes(30);

    /** An input record. It moves the watermark of its partition to {@code timeMillis} - 1. */
    public record Event(String key, long timeMillis, String text) {}

    final SimulatedCluster simulation = new SimulatedCluster(1);
    final InputLog<Event> input;
    final List<SimulatedDisk> disks = new ArrayList<>();
    final Set<String> nodesFromEarlierRelease = new HashSet<>();
    final List<MeterRegistry> storageMeters = new ArrayList<>();
    final List<String> refusals = new ArrayList<>();
    boolean hasSink = true;

    /** Whether each input record also goes directly to the sink. */
    boolean copiesInputToSink;

    int tasksPerWorker = 2;

    /** A second source without event time, whose own operator runs the same function. */
    @Nullable
    InputLog<Event> secondInput;

    /** A second keyed operator, which gets each result as the text of an event with one key. */
    @Nullable
    KeyedFunction<String, Event, String> chainedFunction;

    /** What the workers that start from now on run. */
    KeyedFunction<String, Event, String> function;

    /** Replaces {@code function} with another operator. */
    @Nullable
    Function<KeyedStream<String, Event>, DataStream<String>> operatorFactory;

    /** Precedes the keyed operator. */
    @Nullable
    FlatMapFunction<Event, Event> inputFunction;

    Serializer<Event> recordSerializer = Serializers.forRecord(Event.class);

    /** Applies from the next start of a coordinator. */
    CoordinatorSettings.Timeouts timeouts = CoordinatorSettings.Timeouts.DEFAULTS;

    private final StorageSettings storage;
    private final CoordinatorSettings.Checkpoints checkpoints;
    private final int keyGroupCount;
    final FakeDestination destination = new FakeDestination();
    private final List<Coordinator> coordinators = new ArrayList<>();
    private final SimulatedLog log = new SimulatedLog(simulation, COORDINATOR_NAMES);

    /** Starts the coordinators and storage nodes. */
    CustomJobCluster(KeyedFunction<String, Event, String> function, int partitionCount, StorageSettings storage) {
        this(function, partitionCount, storage, CoordinatorSettings.Checkpoints.DEFAULTS);
    }

    CustomJobCluster(
            KeyedFunction<String, Event, String> function,
            int partitionCount,
            StorageSettings storage,
            CoordinatorSettings.Checkpoints checkpoints) {
        this(function, partitionCount, storage, checkpoints, 4);
    }

    CustomJobCluster(
            KeyedFunction<String, Event, String> function,
            int partitionCount,
            StorageSettings storage,
            CoordinatorSettings.Checkpoints checkpoints,
            int keyGroupCount) {
        this.keyGroupCount = keyGroupCount;
        this.checkpoints = checkpoints;
        this.function = function;
        this.input = new InputLog<>(partitionCount);
        this.storage = storage;
        startCoordinators();
        for (String name : STORAGE_NAMES) {
            disks.add(new SimulatedDisk());
            storageMeters.add(new SimpleMeterRegistry());
            startStorageNode(name);
        }
    }

    void loseCoordinatorEntries(int entryCount) {
        COORDINATOR_NAMES.forEach(name -> simulation.findRunningNode(name).crash());
        log.loseEntries(entryCount);
    }

    int getCoordinatorEntryCount() {
        return log.getEntryCount();
    }

    ClusterState getClusterState() {
        return log.getCommittedState();
    }

    void changeLeader() {
        log.changeLeader();
    }

    void restartStorageAfterPowerLoss() {
        STORAGE_NAMES.forEach(name -> simulation.findRunningNode(name).crashSilently());
        disks.forEach(disk -> disk.simulatePowerLoss(simulation.createRandom()));
        STORAGE_NAMES.forEach(this::startStorageNode);
    }

    void startCoordinators() {
        coordinators.clear();
        COORDINATOR_NAMES.forEach(name -> coordinators.add(startCoordinator(name)));
    }

    void restartCoordinator(int index) {
        simulation.findRunningNode(COORDINATOR_NAMES.get(index)).crash();
        coordinators.set(index, startCoordinator(COORDINATOR_NAMES.get(index)));
    }

    private Coordinator startCoordinator(String name) {
        var settings = new CoordinatorSettings(keyGroupCount, 1, 3, checkpoints, timeouts);
        return log.startCoordinator(simulation.startNode(name), settings);
    }

    @Override
    public String getName() {
        return "custom";
    }

    @Override
    public void defineGraph(JobGraph graph, List<String> arguments) {
        addOperator("operator", graph.readFrom("input", input).withEventTime(Event::timeMillis, Duration.ZERO));
        if (secondInput != null) {
            addOperator("second-operator", graph.readFrom("second-input", secondInput));
        }
    }

    private void addOperator(String name, DataStream<Event> events) {
        KeyedStream<String, Event> keyed = (inputFunction == null ? events : events.flatMap(inputFunction))
                .keyBy(Event::key, Serializers.STRING, recordSerializer);
        DataStream<String> results =
                operatorFactory == null ? keyed.process(name, function) : operatorFactory.apply(keyed);
        if (chainedFunction != null) {
            results = results.map(text -> new Event("all", 0, text))
                    .keyBy(Event::key, Serializers.STRING, Serializers.forRecord(Event.class))
                    .process("chained-" + name, chainedFunction);
        }
        if (copiesInputToSink) {
            results = results.union(events.map(event -> "copy of " + event.text()));
        }
        if (hasSink) {
            results.writeTo(new EncodingSink<String>(destination, (text, writer) -> writer.writeUtf8(text)));
        }
    }

    /** Starts a worker in place of a running one of that name, and returns its meters. */
    MeterRegistry startWorker(String name, WorkerSettings settings, String... arguments) {
        SimulatedNode previous = simulation.findRunningNode(name);
        if (previous != null) {
            previous.crash();
        }
        SimulatedNode node = simulation.startNode(name);
        MeterRegistry meters = new SimpleMeterRegistry();
        PreparedJob job = PreparedJob.prepareJob(this, List.of(arguments), tasksPerWorker);
        node.getMainLoop().execute(new Worker(node, COORDINATORS, job, settings, meters, refusals::add)::start);
        return meters;
    }

    /** Starts a command that replays the exchange log. */
    SimulatedNode startReplayTool(WorkerSettings settings, String... arguments) {
        SimulatedNode node = simulation.startNode("replay-tool");
        PreparedJob job = PreparedJob.prepareJob(this, List.of(arguments), 1);
        node.getMainLoop()
                .execute(new Worker(
                        new ReplayToolEnvironment(node),
                        COORDINATORS,
                        job,
                        settings,
                        new SimpleMeterRegistry(),
                        refusals::add)::start);
        return node;
    }

    Leader getLeader() {
        return getLeadingCoordinator().getLeader();
    }

    Coordinator getLeadingCoordinator() {
        return coordinators.stream().filter(Coordinator::isLeader).findFirst().orElseThrow();
    }

    JobRecord getJobRecord() {
        return log.getCommittedState().findJob(getName());
    }

    /** Returns the visible output of the first worker. */
    List<String> getOutputs() {
        return destination.getRecords(0);
    }

    long countCommittedRecords() {
        return getJobRecord().recoveryPoint().positions().stream()
                .mapToLong(SourcePosition::offset)
                .sum();
    }

    void runUntil(BooleanSupplier condition) {
        simulation.runUntil(condition, TIMEOUT);
    }

    /** Runs until a checkpoint covers the input of all partitions that the job reads. */
    void commitInput() {
        runUntil(() -> getJobRecord() != null
                && getJobRecord().hasAttemptCompletedCheckpoint()
                && getJobRecord().recoveryPoint().positions().stream()
                        .allMatch(position -> position.offset() == input.getEndOffset(position.partition())));
    }

    WatermarkLowering.Result lowerWatermark(long watermark) {
        SimulatedNode tool = simulation.startNode("tool");
        var editor = new StateEditor(tool, COORDINATORS, getName(), null, ClientSettings.DEFAULT);
        CompletableFuture<WatermarkLowering.Result> result = editor.startEdit()
                .thenCompose(grant -> new WatermarkLowering(editor, grant, watermark).startLowering())
                .thenCompose(lowered -> editor.finishEdit(new long[0]).thenApply(checkpoint -> lowered));
        runUntil(result::isDone);
        tool.crash();
        return result.join();
    }

    void startStorageNode(String name) {
        int index = STORAGE_NAMES.indexOf(name);
        SimulatedNode node = simulation.startNode(name);
        SimulatedDisk disk = disks.get(index);
        StorageNode storageNode = new StorageNode(
                new LatencyEnvironment(node, storage, LatencyProfile.parse("remote")),
                COORDINATORS,
                "",
                storage,
                disk,
                disk,
                storageMeters.get(index));
        if (nodesFromEarlierRelease.contains(name)) {
            storageNode.markDataFromEarlierRelease();
        }
        node.getMainLoop().execute(storageNode::start);
    }
}
