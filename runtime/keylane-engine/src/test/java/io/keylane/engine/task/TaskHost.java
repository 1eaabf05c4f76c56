package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.JobGraph;
import io.keylane.engine.cache.RetainedCaches;
import io.keylane.engine.call.CallSlots;
import io.keylane.engine.chain.TaskFactory;
import io.keylane.engine.flow.InputFlows;
import io.keylane.engine.flow.LargeRecordBudget;
import io.keylane.engine.source.BackfillSuspension;
import io.keylane.protocol.Failure;
import io.keylane.protocol.KeyReport;
import io.keylane.protocol.message.ControlMessage.Assignment;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.testing.SimulatedNode;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Stands in for a worker with one task. Its channels keep the order of each sender, and nothing more. */
final class TaskHost {
    final SimpleMeterRegistry registry = new SimpleMeterRegistry();
    final FakeStateClient client;
    final BackfillSuspension backfillSuspension = new BackfillSuspension(List.of());
    final Map<Long, TaskCheckpoint> checkpoints = new HashMap<>();

    private final int taskIndex;
    private final TaskCluster cluster;
    private final TaskInput task;
    private final List<ExchangeEnd> exchangeEnds = new ArrayList<>();
    private final OrderedChannel controlChannel;
    private final OrderedChannel durableChannel;
    private long acknowledgedEpoch;

    TaskHost(
            int taskIndex,
            Assignment assignment,
            JobGraph graph,
            EventLoop loop,
            TaskCluster cluster,
            LargeRecordBudget largeRecords) {
        RandomGenerator random = cluster.simulation.createRandom();
        this.taskIndex = taskIndex;
        this.cluster = cluster;
        this.client = new FakeStateClient(cluster.storage, cluster::getCompletedEpoch, loop, random, cluster.timing);
        this.acknowledgedEpoch = assignment.parent().epoch();
        this.durableChannel = new OrderedChannel(loop, random, cluster.timing.commitNanos());
        this.controlChannel = new OrderedChannel(loop, random, cluster.timing.commitNanos());
        while (exchangeEnds.size() < TaskFactory.countExchanges(graph)) {
            exchangeEnds.add(new ExchangeEnd(exchangeEnds.size()));
        }
        var environment = new TaskEnvironment(
                () -> SimulatedNode.START_EPOCH_MILLIS
                        + cluster.clockErrorMillis
                        + cluster.simulation.getNanos() / 1_000_000,
                false,
                cluster.effectBudget,
                largeRecords,
                cluster.replayMarks.get(),
                new RetainedCaches(),
                new CallSlots(1),
                List.of(),
                backfillSuspension);
        this.task = new TaskFactory(taskIndex, assignment, graph, cluster.limits, loop, environment, registry)
                .createTask(client, exchangeEnds);
        for (ExchangeEnd end : exchangeEnds) {
            if (cluster.hasInputWindows) {
                end.windows = new HostWindows(
                        taskIndex,
                        assignment.workers().size(),
                        InputFlows.countSourceFlows(graph),
                        cluster.limits.outputCreditBytes(),
                        peerIndex -> Objects.requireNonNull(
                                cluster.getHosts().get(peerIndex).exchangeEnds.get(end.index).windows),
                        call -> callTask(target -> call.accept(target.getReceiver(end.index))));
            }
            end.aligner = new BarrierAligner(
                    task.getReceiver(end.index), assignment.workers().size(), acknowledgedEpoch + 1);
            assignment
                    .workers()
                    .forEach(sender ->
                            end.inputChannels.add(new OrderedChannel(loop, random, cluster.timing.exchangeNanos())));
        }
        loop.execute(task::start);
    }

    void callTask(Consumer<TaskInput> call) {
        controlChannel.send(() -> call.accept(task));
    }

    List<KeyReport> getKeyReports() {
        return task.getKeyReports();
    }

    long getAcknowledgedEpoch() {
        return acknowledgedEpoch;
    }

    private final class ExchangeEnd implements TaskListener {
        private final int index;
        private final List<OrderedChannel> inputChannels = new ArrayList<>();
        private BarrierAligner aligner;
        private @Nullable HostWindows windows;

        ExchangeEnd(int index) {
            this.index = index;
        }

        @Override
        public void emitOutput(
                long epoch, List<RecordChunk> chunks, long watermark, long idleLimit, boolean closesEpoch) {
            for (RecordChunk chunk : chunks) {
                if (windows != null) {
                    windows.recordSentChunk(chunk);
                }
                TaskHost receiver = cluster.getHosts().get(chunk.task());
                receiver.exchangeEnds.get(index).inputChannels.get(taskIndex).send(() -> receiver.task
                        .getReceiver(index)
                        .receiveChunk(taskIndex, chunk));
            }
            for (TaskHost receiver : cluster.getHosts()) {
                receiver.exchangeEnds.get(index).inputChannels.get(taskIndex).send(() -> receiver.exchangeEnds
                        .get(index)
                        .aligner
                        .receiveProgress(taskIndex, watermark, idleLimit, closesEpoch));
            }
        }

        @Override
        public void returnInputCredit(int flowIndex, int senderIndex, long byteCount) {
            if (windows != null) {
                windows.returnInputCredit(flowIndex, senderIndex, byteCount);
            } else {
                cluster.getHosts().get(senderIndex).callTask(sender -> sender.getReceiver(index)
                        .grantOutputCredit(flowIndex, byteCount));
            }
        }

        @Override
        public void setInputLimit(int flowIndex, long byteCount) {
            if (windows != null) {
                windows.setInputLimit(flowIndex, byteCount);
            }
        }

        @Override
        public void setBufferLimit(int flowIndex, long byteCount) {}

        @Override
        public void acknowledgeEpoch(TaskCheckpoint checkpoint) {
            durableChannel.send(() -> client.runUnlessClosed(() -> {
                assertThat(checkpoint.epoch()).as("acknowledged epoch").isEqualTo(++acknowledgedEpoch);
                checkpoints.put(checkpoint.epoch(), checkpoint.withStoredOutbox());
                cluster.scheduleCommit();
            }));
        }

        @Override
        public void requestCheckpoint() {
            cluster.triggerCheckpoint();
        }

        @Override
        public void reportFailure(Failure failure) {
            cluster.handleFailure(failure);
        }
    }
}
