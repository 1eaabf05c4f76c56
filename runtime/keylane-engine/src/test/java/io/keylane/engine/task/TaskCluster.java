package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.MergeProgress;
import io.keylane.api.graph.Operation;
import io.keylane.engine.epoch.OutboxCodec;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.flow.LargeRecordBudget;
import io.keylane.engine.flow.ReplayMarks;
import io.keylane.protocol.AlignmentPlan;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.Failure;
import io.keylane.protocol.Placement;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import io.keylane.protocol.message.ControlMessage.Assignment;
import io.keylane.protocol.message.ControlMessage.Takeover;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the tasks of one job against fake storage, and stands in for the coordinator. */
final class TaskCluster {
    record Checkpoint(
            List<SourcePosition> positions,
            long[] keyGroupWatermarks,
            EventTimeState eventTime,
            List<byte[]> outboxes) {}

    final SimulatedCluster simulation;
    final VersionedStorage storage;
    final TaskLimits limits;
    final TaskTiming timing;

    /** Applies from the next attempt on. */
    StateCatalog catalog;

    /** Applies from the next attempt on. */
    List<SkippedRecord> skippedRecords = List.of();

    /** By how much the wall clock of all tasks is ahead. */
    long clockErrorMillis;

    /** Applies from the next attempt on. */
    EffectBudget effectBudget = new EffectBudget(Long.MAX_VALUE, 1);

    /** Applies from the next attempt on. Without them, only {@code outputCreditBytes} limits what a task receives. */
    boolean hasInputWindows;

    /** By default, each task of each attempt stands for a new process. */
    Supplier<ReplayMarks> replayMarks = ReplayMarks::new;

    private final Supplier<JobGraph> graphs;
    private final RandomGenerator random;
    private final int keyGroupCount;
    private final List<TaskHost> hosts = new ArrayList<>();
    private Consumer<Checkpoint> checkpointListener = checkpoint -> {};
    private Consumer<Failure> failureListener = failure -> {
        throw new AssertionError("A task failed: " + failure);
    };
    private @Nullable SimulatedNode node;
    private List<SourcePosition> positions = new ArrayList<>();
    private Map<String, List<Integer>> formerPartitionCounts = Map.of();
    private int[] keyGroupOwners = {};
    private final long[] keyGroupWatermarks;
    private EventTimeState eventTime = EventTimeState.INITIAL;
    private CheckpointId completed = CheckpointId.INITIAL;
    private int attempt;
    private long triggeredEpoch;

    TaskCluster(
            SimulatedCluster simulation,
            Supplier<JobGraph> graphs,
            int keyGroupCount,
            TaskLimits limits,
            TaskTiming timing) {
        this.simulation = simulation;
        this.graphs = graphs;
        this.keyGroupCount = keyGroupCount;
        this.limits = limits;
        this.timing = timing;
        this.random = simulation.createRandom();
        this.storage = new VersionedStorage(keyGroupCount);
        this.keyGroupWatermarks = new long[keyGroupCount];
        Arrays.fill(keyGroupWatermarks, Long.MIN_VALUE);
        JobGraph graph = graphs.get();
        this.catalog = new StateCatalog(StateSchema.describeGraph(graph));
        for (Operation.Read<?> read : graph.getOperations(Operation.Read.class)) {
            read.source()
                    .discoverPartitions()
                    .forEach(start -> positions.add(new SourcePosition(
                            read.name(), start.partition(), start.identity(), start.offset(), Long.MIN_VALUE)));
        }
    }

    void setCheckpointListener(Consumer<Checkpoint> checkpointListener) {
        this.checkpointListener = checkpointListener;
    }

    /** By default, a task's failure fails the test. */
    void setFailureListener(Consumer<Failure> failureListener) {
        this.failureListener = failureListener;
    }

    /** Ends the running tasks, and starts new ones from the last completed checkpoint. */
    void startAttempt(int taskCount) {
        if (node != null) {
            node.crash();
        }
        node = simulation.startNode("worker");
        attempt++;
        triggeredEpoch = completed.epoch();
        int rotation = random.nextInt(taskCount);
        keyGroupOwners = IntStream.range(0, keyGroupCount)
                .map(keyGroup -> (keyGroup + rotation) % taskCount)
                .toArray();
        Assignment assignment = createAssignment(taskCount);
        LargeRecordBudget largeRecords = effectBudget.startAttempt(0, 1, assignment.partitions());
        hosts.clear();
        for (int taskIndex = 0; taskIndex < taskCount; taskIndex++) {
            hosts.add(new TaskHost(taskIndex, assignment, graphs.get(), node.createLoop("task"), this, largeRecords));
        }
        triggerPeriodically();
    }

    /** Starts one task whose cursor is at the lowest watermark, while {@code operator} is at {@code operatorWatermark}. */
    void startAttemptBehindOperator(String operator, long operatorWatermark) {
        Arrays.fill(keyGroupWatermarks, operatorWatermark);
        eventTime = eventTime.keepWatermarks(List.of(operator), keyGroupWatermarks);
        Arrays.fill(keyGroupWatermarks, Long.MIN_VALUE);
        startAttempt(1);
    }

    /** Starts one task as after an import that has merged lagging key groups with one at {@code cleanupWatermark}. */
    void startAttemptBehindCleanup(String operator, long cleanupWatermark) {
        long[] watermarks = new long[keyGroupCount];
        Arrays.fill(watermarks, cleanupWatermark);
        eventTime = eventTime.raiseWatermarks(
                new EventTimeState.OperatorEntry(operator, EventTimeState.Kind.CLEANUP, watermarks));
        startAttempt(1);
    }

    /** Starts one task as after an import that has merged all key groups with one that lags at {@code watermark}. */
    void startAttemptAtWatermark(long watermark) {
        Arrays.fill(keyGroupWatermarks, watermark);
        positions = positions.stream()
                .map(position -> new SourcePosition(
                        position.source(), position.partition(), position.identity(), position.offset(), watermark))
                .toList();
        startAttempt(1);
    }

    /** Lets task 0 of later attempts read all partitions, as after an addition to {@code source}. */
    void mergePartitions(String source) {
        formerPartitionCounts = Map.of(source, List.of(1));
    }

    List<TaskHost> getHosts() {
        return hosts;
    }

    List<SourcePosition> getPositions() {
        return positions;
    }

    long getWatermark(int keyGroup) {
        return keyGroupWatermarks[keyGroup];
    }

    long getCompletedEpoch() {
        return completed.epoch();
    }

    void triggerCheckpoint() {
        if (triggeredEpoch - completed.epoch() < timing.maxPendingCheckpoints()) {
            long epoch = ++triggeredEpoch;
            hosts.forEach(host -> host.callTask(task -> task.triggerCheckpoint(epoch)));
        }
    }

    void scheduleCommit() {
        node.getMainLoop().schedule(TaskTiming.drawDelayNanos(random, timing.commitNanos()), this::commitCheckpoint);
    }

    void handleFailure(Failure failure) {
        failureListener.accept(failure);
    }

    private void triggerPeriodically() {
        node.getMainLoop().schedule(timing.checkpointIntervalNanos(), () -> {
            triggerCheckpoint();
            triggerPeriodically();
        });
    }

    private void commitCheckpoint() {
        long lastEpoch =
                hosts.stream().mapToLong(TaskHost::getAcknowledgedEpoch).min().orElseThrow();
        if (lastEpoch == completed.epoch()) {
            return;
        }
        List<byte[]> outboxes = new ArrayList<>();
        for (long epoch = completed.epoch() + 1; epoch <= lastEpoch; epoch++) {
            positions = new ArrayList<>();
            List<TaskCheckpoint> checkpoints = new ArrayList<>();
            for (int taskIndex = 0; taskIndex < hosts.size(); taskIndex++) {
                TaskCheckpoint checkpoint = hosts.get(taskIndex).checkpoints.remove(epoch);
                applySegments(taskIndex, checkpoint);
                positions.addAll(checkpoint.positions());
                outboxes.add(checkpoint.outbox());
                checkpoints.add(checkpoint);
            }
            eventTime = eventTime.advanceTo(
                    TaskCheckpoint.combineSummaries(checkpoints), keyGroupOwners, keyGroupWatermarks);
        }
        completed = new CheckpointId(attempt, lastEpoch);
        hosts.forEach(host -> host.callTask(task -> task.completeCheckpoint(lastEpoch)));
        checkpointListener.accept(new Checkpoint(positions, getKeyGroupWatermarks(), eventTime, outboxes));
    }

    private void applySegments(int taskIndex, TaskCheckpoint checkpoint) {

        List<Integer> shards = IntStream.range(0, keyGroupCount)
                .filter(shard -> keyGroupOwners[shard] == taskIndex)
                .boxed()
                .toList();
        assertThat(checkpoint.segments().stream().map(Segment::shard).distinct().toList())
                .isEqualTo(shards);
        assertThat(checkpoint.expiryWatermark()).isLessThanOrEqualTo(checkpoint.watermark());
        shards.forEach(
                shard -> keyGroupWatermarks[shard] = Math.max(keyGroupWatermarks[shard], checkpoint.watermark()));
        for (Segment segment : checkpoint.segments()) {
            assertThat(OutboxCodec.decodeOutbox(segment.outbox()))
                    .isEqualTo(checkpoint.segments().indexOf(segment) == 0 ? checkpoint.outbox() : new byte[0]);
            assertThat(segment.checksum())
                    .isEqualTo(new Segment(segment.shard(), segment.entries(), segment.outbox()).checksum());
            storage.applySegment(checkpoint.epoch(), checkpoint.expiryWatermark(), segment);
        }
    }

    /** Returns the watermark at which the entries of {@code shard} are expired in the last checkpoint. */
    long getExpiryWatermark(int shard) {
        return Math.min(keyGroupWatermarks[shard], eventTime.expiryLimit());
    }

    private long[] getKeyGroupWatermarks() {
        return keyGroupWatermarks.clone();
    }

    private Assignment createAssignment(int taskCount) {
        return new Assignment(
                1,
                "instance",
                attempt,
                completed,
                IntStream.range(0, taskCount)
                        .mapToObj(task ->
                                new AssignedWorker(SimulatedNode.createEndpoint("worker-" + task), 0, new int[] {task}))
                        .toList(),
                keyGroupOwners,
                getKeyGroupWatermarks(),
                positions.stream()
                        .map(position -> new AssignedPartition(
                                position, formerPartitionCounts.isEmpty() ? random.nextInt(taskCount) : 0))
                        .toList(),
                catalog,
                new Placement(1, List.of(), new int[keyGroupCount * Placement.REPLICA_COUNT], List.of()),
                new Takeover(taskCount, List.of(), completed.epoch(), List.of()),
                eventTime,
                Map.of(),
                skippedRecords,
                formerPartitionCounts,
                formerPartitionCounts.keySet().stream()
                        .collect(Collectors.toMap(
                                source -> source, source -> new AlignmentPlan(List.of(), true, MergeProgress.INITIAL))),
                false,
                null,
                null,
                null);
    }
}
