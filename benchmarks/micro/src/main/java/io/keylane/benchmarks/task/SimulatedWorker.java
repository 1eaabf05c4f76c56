package io.keylane.benchmarks.task;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.Sink;
import io.keylane.api.connector.Source;
import io.keylane.api.graph.GraphInterceptor;
import io.keylane.api.serialization.ByteReader;
import io.keylane.engine.cache.RetainedCaches;
import io.keylane.engine.call.CallSlots;
import io.keylane.engine.chain.TaskFactory;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.flow.LargeRecordBudget;
import io.keylane.engine.flow.PendingBytes;
import io.keylane.engine.flow.ReplayMarks;
import io.keylane.engine.source.BackfillSuspension;
import io.keylane.engine.task.TaskCheckpoint;
import io.keylane.engine.task.TaskEnvironment;
import io.keylane.engine.task.TaskInput;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.task.TaskListener;
import io.keylane.examples.fraud.FraudJob;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.Failure;
import io.keylane.protocol.Placement;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.stateclient.ClientContext;
import io.keylane.stateclient.ClientSettings;
import io.keylane.stateclient.ReplicaReader;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Runs the tasks of one thread with their real storage client, and stands in for the exchange and the coordinator. */
final class SimulatedWorker {

    private static final long CHECKPOINT_INTERVAL_NANOS = 50_000_000;
    private static final long COMMIT_NANOS = 20_000_000;

    private final EventLoop loop;
    private final ThreadCost cost;
    private final MemoryStorage storage;
    private final ReplicaReader reader;
    private final List<TaskInput> tasks = new ArrayList<>();
    private final long[] watermarks;
    private final CRC32C checksum = new CRC32C();
    private final List<ExchangeMessage.RecordChunk> bufferedChunks = new ArrayList<>();
    private long jobWatermark = Long.MIN_VALUE;
    private long barrierCount;
    private long outputChecksum;
    private long scoreCount;

    SimulatedWorker(
            EventLoop loop,
            ThreadCost cost,
            PaymentSource source,
            List<String> jobArguments,
            int keyGroupCount,
            long cacheBytes) {
        int taskCount = source.discoverPartitions().size();
        watermarks = new long[taskCount];
        this.loop = loop;
        this.cost = cost;
        Arrays.fill(watermarks, Long.MIN_VALUE);
        storage = new MemoryStorage(loop, cost, this::handleResponse);
        ControlMessage.Assignment assignment =
                createAssignment(buildGraph(source, jobArguments), taskCount, keyGroupCount);
        reader = new ReplicaReader(
                new ClientContext(loop, storage, new StorageMessage.Client(1, 1, 0), ClientSettings.DEFAULT),
                taskCount,
                assignment.parent(),
                assignment.placement());
        EffectBudget budget = new EffectBudget(1 << 30, taskCount);
        LargeRecordBudget largeRecords = budget.startAttempt(0, 1, assignment.partitions());
        for (int index = 0; index < taskCount; index++) {
            var registry = new SimpleMeterRegistry();
            var environment = new TaskEnvironment(
                    System::currentTimeMillis,
                    false,
                    budget,
                    largeRecords,
                    new ReplayMarks(),
                    new RetainedCaches(),
                    new CallSlots(1),
                    List.of(),
                    new BackfillSuspension(List.of()));
            tasks.add(new TaskFactory(
                            index,
                            assignment,
                            buildGraph(source, jobArguments),
                            TaskLimits.createDefault(cacheBytes),
                            loop,
                            environment,
                            registry)
                    .createTask(reader.createClient(index, registry), List.of(new Listener(index))));
        }
        tasks.forEach(TaskInput::start);
        scheduleCheckpoint(1);
    }

    /** Returns a checksum of all scores that does not depend on their order. */
    long getOutputChecksum() {
        return outputChecksum;
    }

    MemoryStorage getStorage() {
        return storage;
    }

    long getScoreCount() {
        return scoreCount;
    }

    private void handleResponse(StorageMessage response) {
        reader.handleResponse(response);
    }

    private void scheduleCheckpoint(long epoch) {
        loop.schedule(CHECKPOINT_INTERVAL_NANOS, () -> {
            tasks.forEach(task -> task.triggerCheckpoint(epoch));
            scheduleCheckpoint(epoch + 1);
        });
    }

    /** As in the real exchange, chunks and watermarks wait for the barrier. */
    private void deliverEpoch(long epoch, long watermark) {
        bufferedChunks.forEach(chunk -> tasks.get(chunk.task()).getReceiver(0).receiveChunk(0, chunk));
        bufferedChunks.clear();
        if (watermark > jobWatermark) {
            jobWatermark = watermark;
            tasks.forEach(task -> task.getReceiver(0).receiveWatermark(watermark));
        }
        tasks.forEach(task -> task.getReceiver(0).receiveBarrier(epoch));
    }

    private void commitEpoch(TaskCheckpoint checkpoint) {
        checkpoint.segments().forEach(segment -> storage.applyEntries(segment.shard(), segment.entries()));
        for (ByteReader outbox = new ByteReader(checkpoint.outbox()); outbox.getRemainingBytes() > 0; ) {
            int length = outbox.readVarInt();
            checksum.reset();
            checksum.update(outbox.getArray(), outbox.skipBytes(length), length);
            outputChecksum += checksum.getValue();
            scoreCount += Math.min(1, length);
        }
    }

    private static JobGraph buildGraph(PaymentSource payments, List<String> jobArguments) {
        JobGraph graph = new JobGraph();
        graph.setInterceptor(new GraphInterceptor() {
            @Override
            @SuppressWarnings("unchecked") // The job's only source has the same record type.
            public <T> Source<T> interceptSource(String name, Source<T> source) {
                return (Source<T>) payments;
            }

            @Override
            public <T> Sink<T> interceptSink(Sink<T> sink) {
                return new ScoreSink<>();
            }
        });
        new FraudJob().defineGraph(graph, jobArguments);
        return graph;
    }

    private static ControlMessage.Assignment createAssignment(JobGraph graph, int taskCount, int keyGroupCount) {
        long[] keyGroupWatermarks = new long[keyGroupCount];
        Arrays.fill(keyGroupWatermarks, Long.MIN_VALUE);
        int nodeCount = Placement.REPLICA_COUNT;
        var placement = new Placement(
                1,
                IntStream.range(0, nodeCount)
                        .mapToObj(index -> SimulatedNode.createEndpoint("storage-" + index))
                        .toList(),
                IntStream.range(0, nodeCount * keyGroupCount)
                        .map(index -> (index / nodeCount + index) % nodeCount)
                        .toArray(),
                List.of());
        return new ControlMessage.Assignment(
                1,
                "instance",
                1,
                CheckpointId.INITIAL,
                List.of(new ControlMessage.AssignedWorker(
                        SimulatedNode.createEndpoint("worker"),
                        0,
                        IntStream.range(0, taskCount).toArray())),
                IntStream.range(0, keyGroupCount)
                        .map(keyGroup -> keyGroup % taskCount)
                        .toArray(),
                keyGroupWatermarks,
                IntStream.range(0, taskCount)
                        .mapToObj(index -> new ControlMessage.AssignedPartition(
                                new SourcePosition("payments", index, "", 0, Long.MIN_VALUE), index))
                        .toList(),
                new StateCatalog(StateSchema.describeGraph(graph)),
                placement,
                new ControlMessage.Takeover(1, List.of(), 0, List.of()),
                EventTimeState.INITIAL,
                Map.of(),
                List.of(),
                Map.of(),
                Map.of(),
                false,
                null,
                null,
                null);
    }

    private final class Listener implements TaskListener {
        private final int taskIndex;
        private long usedCreditBytes;

        Listener(int taskIndex) {
            this.taskIndex = taskIndex;
        }

        @Override
        public void emitOutput(
                long epoch,
                List<ExchangeMessage.RecordChunk> chunks,
                long watermark,
                long idleLimit,
                boolean closesEpoch) {
            bufferedChunks.addAll(chunks);
            chunks.forEach(chunk -> usedCreditBytes += PendingBytes.countChunk(chunk));
            watermarks[taskIndex] = watermark;
            if (closesEpoch && ++barrierCount % tasks.size() == 0) {
                long lowestWatermark = Arrays.stream(watermarks).min().orElseThrow();
                loop.execute(() -> deliverEpoch(epoch, lowestWatermark));
            }
        }

        @Override
        public void acknowledgeEpoch(TaskCheckpoint checkpoint) {
            loop.schedule(COMMIT_NANOS, () -> {
                cost.runExcluded(() -> commitEpoch(checkpoint));
                tasks.get(taskIndex).getReceiver(0).grantOutputCredit(0, usedCreditBytes);
                usedCreditBytes = 0;
                tasks.get(taskIndex).completeCheckpoint(checkpoint.epoch());
            });
        }

        @Override
        public void returnInputCredit(int flowIndex, int senderIndex, long byteCount) {}

        @Override
        public void setInputLimit(int flowIndex, long byteCount) {}

        @Override
        public void setBufferLimit(int flowIndex, long byteCount) {}

        @Override
        public void requestCheckpoint() {}

        @Override
        public void reportFailure(Failure failure) {
            throw new IllegalStateException("task=%d failed: %s".formatted(taskIndex, failure));
        }
    }
}
