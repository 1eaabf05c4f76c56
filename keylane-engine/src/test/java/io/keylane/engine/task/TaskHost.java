package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.JobGraph;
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
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Stands in for a worker with one task. Its channels keep the order of each sender, and nothing more. */
final class TaskHost implements TaskListener {
    final SimpleMeterRegistry registry = new SimpleMeterRegistry();
    final FakeStateClient client;
    final Map<Long, TaskCheckpoint> checkpoints = new HashMap<>();

    long inputWindowBytes;

    private final int taskIndex;
    private final TaskCluster cluster;
    private final Task task;
    private final BarrierAligner aligner;
    private final OrderedChannel controlChannel;
    private final List<OrderedChannel> inputChannels = new ArrayList<>();
    private long acknowledgedEpoch;

    TaskHost(int taskIndex, Assignment assignment, JobGraph graph, EventLoop loop, TaskCluster cluster) {
        RandomGenerator random = cluster.simulation.createRandom();
        this.taskIndex = taskIndex;
        this.cluster = cluster;
        this.client = new FakeStateClient(cluster.storage, cluster::getCompletedEpoch, loop, random, cluster.timing);
        this.task = new Task(
                taskIndex,
                assignment,
                graph,
                cluster.limits,
                loop,
                client,
                this,
                new TaskEnvironment(
                        () -> SimulatedNode.START_EPOCH_MILLIS + cluster.simulation.getNanos() / 1_000_000, false),
                registry);
        this.acknowledgedEpoch = assignment.parent().epoch();
        this.aligner = new BarrierAligner(task, assignment.workers().size(), acknowledgedEpoch + 1);
        this.controlChannel = new OrderedChannel(loop, random, cluster.timing.commitNanos());
        for (int sender = 0; sender < assignment.workers().size(); sender++) {
            inputChannels.add(new OrderedChannel(loop, random, cluster.timing.exchangeNanos()));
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

    @Override
    public void emitOutput(long epoch, List<RecordChunk> chunks, long watermark, boolean closesEpoch) {
        for (RecordChunk chunk : chunks) {
            TaskHost receiver = cluster.getHosts().get(chunk.task());
            receiver.inputChannels.get(taskIndex).send(() -> receiver.task.receiveChunk(taskIndex, chunk));
        }
        for (TaskHost receiver : cluster.getHosts()) {
            receiver.inputChannels
                    .get(taskIndex)
                    .send(() -> receiver.aligner.receiveProgress(taskIndex, watermark, closesEpoch));
        }
    }

    @Override
    public void returnInputCredit(int senderIndex, long byteCount) {
        cluster.getHosts().get(senderIndex).callTask(sender -> sender.grantOutputCredit(byteCount));
    }

    @Override
    public void setInputWindow(long byteCount) {
        inputWindowBytes = byteCount;
    }

    @Override
    public void acknowledgeEpoch(TaskCheckpoint checkpoint) {
        assertThat(checkpoint.epoch()).as("acknowledged epoch").isEqualTo(++acknowledgedEpoch);
        checkpoints.put(checkpoint.epoch(), checkpoint);
        cluster.scheduleCommit();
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
