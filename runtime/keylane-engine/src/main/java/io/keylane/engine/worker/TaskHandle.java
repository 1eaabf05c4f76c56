package io.keylane.engine.worker;

import io.keylane.engine.chain.TaskFactory;
import io.keylane.engine.client.ClientContext;
import io.keylane.engine.client.RemoteStateClient;
import io.keylane.engine.exchange.ExchangeReceiver;
import io.keylane.engine.task.TaskEnvironment;
import io.keylane.engine.task.TaskInput;
import io.keylane.engine.task.TaskListener;
import io.keylane.protocol.KeyReport;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The main loop's view of one task and its storage client. Each call is queued for the task's loop, in order. */
final class TaskHandle {
    private record RunningTask(TaskInput task, RemoteStateClient client) {}

    private final WorkerContext context;
    private final ControlMessage.Assignment assignment;
    private final int slotIndex;
    private final int taskIndex;
    private final EventLoop loop;
    private final TaskGroup group;
    private final PhaseRecorder phases;

    /** Written on the task's loop. Null before the task has started and after it has closed. */
    private volatile @Nullable RunningTask running;

    TaskHandle(
            WorkerContext context,
            TaskGroup group,
            ControlMessage.Assignment assignment,
            int slotIndex,
            int taskIndex,
            List<? extends TaskListener> listeners,
            PhaseRecorder phases) {
        this.phases = phases;
        this.context = context;
        this.assignment = assignment;
        this.slotIndex = slotIndex;
        this.taskIndex = taskIndex;
        this.group = group;
        loop = group.getLoop();
        group.executeOnThread(() -> createTask(listeners), false);
    }

    ExchangeReceiver createReceiver(int exchangeIndex) {
        return new ExchangeReceiver() {
            @Override
            public void receiveChunk(int senderIndex, ExchangeMessage.RecordChunk chunk) {
                callTask(target -> target.task().getReceiver(exchangeIndex).receiveChunk(senderIndex, chunk), false);
            }

            @Override
            public void receiveWatermark(long watermark) {
                callTask(target -> target.task().getReceiver(exchangeIndex).receiveWatermark(watermark), false);
            }

            @Override
            public void receiveBarrier(long epoch) {
                callTask(
                        target -> {
                            // The barriers between chained operators belong to the drain.
                            if (exchangeIndex == 0) {
                                phases.recordStep(PhaseRecorder.Step.ALIGNED, epoch);
                            }
                            target.task().getReceiver(exchangeIndex).receiveBarrier(epoch);
                        },
                        true);
            }

            @Override
            public void grantOutputCredit(long byteCount) {
                callTask(target -> target.task().getReceiver(exchangeIndex).grantOutputCredit(byteCount), false);
            }
        };
    }

    void triggerCheckpoint(long epoch) {
        callTask(target -> target.task().triggerCheckpoint(epoch), true);
    }

    void completeCheckpoint(long epoch) {
        callTask(target -> target.task().completeCheckpoint(epoch), false);
    }

    void setPaused(boolean isPaused) {
        callTask(target -> target.task().setPaused(isPaused), false);
    }

    void handleStorageResponse(String nodeName, StorageMessage response) {
        boolean isUrgent = response instanceof StorageMessage.StageResponse;
        callTask(target -> target.client().handleResponse(nodeName, response), isUrgent);
    }

    void handleDisconnect(String nodeName) {
        callTask(target -> target.client().handleDisconnect(nodeName), false);
    }

    void updatePlacement(Placement placement) {
        callTask(target -> target.client().updatePlacement(placement), false);
    }

    List<KeyReport> getKeyReports() {
        RunningTask target = running;
        return target == null ? List.of() : target.task().getKeyReports();
    }

    long getRecordCount(int keyGroup) {
        RunningTask target = running;
        return target == null ? 0 : target.task().getRecordCount(keyGroup);
    }

    /** Returns what the task needs to acknowledge {@code epoch}, whose barrier it has received. */
    String describeWait(long epoch) {
        RunningTask target = running;
        boolean isStaged = target != null && target.client().getStagedEpoch() >= epoch;
        return (isStaged ? "a storage quorum for task " : "the pending records of task ") + taskIndex;
    }

    /** Ends the task, and then runs {@code onClosed} on the main loop. */
    void close(Runnable onClosed) {
        EventLoop mainLoop = context.environment().getMainLoop();
        if (!group.isStarted()) {
            mainLoop.execute(onClosed);
            return;
        }
        group.executeOnThread(
                () -> {
                    RunningTask target = running;
                    running = null;
                    if (target != null) {
                        target.task().close();
                    }
                    mainLoop.execute(onClosed);
                },
                true);
        group.flushActions();
    }

    private void callTask(Consumer<RunningTask> call, boolean isUrgent) {
        group.executeOnThread(
                () -> {
                    RunningTask target = running;
                    if (target != null) {
                        call.accept(target);
                    }
                },
                isUrgent);
    }

    private void createTask(List<? extends TaskListener> listeners) {
        int[] owners = assignment.keyGroupOwners();
        int[] shards = IntStream.range(0, owners.length)
                .filter(shard -> owners[shard] == taskIndex)
                .toArray();
        var clientContext = new ClientContext(
                loop,
                context.environment().getTransport(),
                new StorageMessage.Client(assignment.jobId(), assignment.attempt(), taskIndex),
                context.settings().client());
        var client = new RemoteStateClient(
                clientContext, shards, assignment.parent(), assignment.placement(), context.registry());
        client.setStagingListener(epoch -> phases.recordStep(PhaseRecorder.Step.DRAINED, epoch));
        var environment = new TaskEnvironment(context.environment()::getEpochMillis, context.isWarmUp());
        var factory = new TaskFactory(
                taskIndex,
                assignment,
                context.job().graphs().get(slotIndex),
                context.settings().taskLimits(),
                loop,
                environment,
                context.registry());
        TaskInput task = factory.createTask(client, listeners);
        running = new RunningTask(task, client);
        task.start();
    }
}
