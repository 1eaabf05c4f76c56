package io.keylane.engine.worker;

import io.keylane.engine.call.CallSlots;
import io.keylane.engine.chain.TaskFactory;
import io.keylane.engine.exchange.ExchangeReceiver;
import io.keylane.engine.flow.LargeRecordBudget;
import io.keylane.engine.source.BackfillSuspension;
import io.keylane.engine.task.SourceState;
import io.keylane.engine.task.TaskEnvironment;
import io.keylane.engine.task.TaskInput;
import io.keylane.engine.task.TaskListener;
import io.keylane.protocol.Failure;
import io.keylane.protocol.KeyReport;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.protocol.runtime.EventLoop;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The main loop's view of one task . Each call is queued for the task's loop, in order. */
final class TaskHandle {

    private final WorkerContext context;
    private final ControlMessage.Assignment assignment;
    private final int slotIndex;
    private final int taskIndex;
    private final EventLoop loop;
    private final TaskGroup group;
    private final PhaseRecorder phases;
    private final BackfillSuspension backfillSuspension;

    /** Written on the task's loop. Null before the task has started and after it has closed. */
    private volatile @Nullable TaskInput running;

    TaskHandle(
            WorkerContext context,
            TaskGroup group,
            ControlMessage.Assignment assignment,
            int slotIndex,
            int taskIndex,
            List<? extends TaskListener> listeners,
            PhaseRecorder phases,
            LargeRecordBudget largeRecords) {
        this.phases = phases;
        this.context = context;
        this.assignment = assignment;
        this.slotIndex = slotIndex;
        this.taskIndex = taskIndex;
        this.group = group;
        loop = group.getLoop();
        backfillSuspension = new BackfillSuspension(context.job().startPositions());
        group.executeOnThread(() -> createTask(listeners, largeRecords), false);
    }

    ExchangeReceiver createReceiver(int exchangeIndex) {
        return new ExchangeReceiver() {
            @Override
            public void receiveChunk(int senderIndex, ExchangeMessage.RecordChunk chunk) {
                callTask(target -> target.getReceiver(exchangeIndex).receiveChunk(senderIndex, chunk), false);
            }

            @Override
            public void receiveWatermark(long watermark) {
                callTask(target -> target.getReceiver(exchangeIndex).receiveWatermark(watermark), false);
            }

            @Override
            public void receiveProposedWatermark(long watermark) {
                callTask(target -> target.getReceiver(exchangeIndex).receiveProposedWatermark(watermark), false);
            }

            @Override
            public void receiveBarrier(long epoch) {
                receiveBarrier(epoch, 0);
            }

            @Override
            public void receiveBarrier(long epoch, long jobBytes) {
                callTask(
                        target -> {
                            // The barriers between chained operators belong to the drain.
                            if (exchangeIndex == 0) {
                                phases.recordStep(PhaseRecorder.Step.ALIGNED, epoch);
                            }
                            target.getReceiver(exchangeIndex).receiveBarrier(epoch, jobBytes);
                        },
                        true);
            }

            @Override
            public void setUsableBuffer(int flowIndex, long byteCount) {
                callTask(target -> target.getReceiver(exchangeIndex).setUsableBuffer(flowIndex, byteCount), false);
            }

            @Override
            public void grantOutputCredit(int flowIndex, long byteCount) {
                callTask(target -> target.getReceiver(exchangeIndex).grantOutputCredit(flowIndex, byteCount), false);
            }
        };
    }

    void triggerCheckpoint(long epoch) {
        callTask(target -> target.triggerCheckpoint(epoch), true);
    }

    void completeCheckpoint(long epoch) {
        callTask(target -> target.completeCheckpoint(epoch), false);
    }

    void raiseSourceWatermarks(Map<String, Long> watermarks) {
        callTask(target -> target.raiseSourceWatermarks(watermarks), false);
    }

    void releaseWatermarks(long appliedEpoch) {
        callTask(target -> target.releaseWatermarks(appliedEpoch), false);
    }

    void setPaused(boolean isPaused) {
        callTask(target -> target.setPaused(isPaused), false);
    }

    void setResumedFlows(BitSet flowIndexes) {
        callTask(target -> target.setResumedFlows(flowIndexes), true);
    }

    void setReplaying(boolean isReplaying) {
        callTask(target -> target.setReplaying(isReplaying), true);
    }

    int getTaskIndex() {
        return taskIndex;
    }

    List<KeyReport> getKeyReports() {
        TaskInput target = running;
        return target == null ? List.of() : target.getKeyReports();
    }

    @Nullable
    Failure findBackfillFailure() {
        return backfillSuspension.findCause();
    }

    SourceState getSourceState() {
        TaskInput target = running;
        return target == null ? SourceState.BACKLOG : target.getSourceState();
    }

    long getRecordCount(int keyGroup) {
        TaskInput target = running;
        return target == null ? 0 : target.getRecordCount(keyGroup);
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
                    TaskInput target = running;
                    running = null;
                    if (target != null) {
                        target.close();
                    }
                    mainLoop.execute(onClosed);
                },
                true);
        group.flushActions();
    }

    private void callTask(Consumer<TaskInput> call, boolean isUrgent) {
        group.executeOnThread(
                () -> {
                    TaskInput target = running;
                    if (target != null) {
                        call.accept(target);
                    }
                },
                isUrgent);
    }

    private void createTask(List<? extends TaskListener> listeners, LargeRecordBudget largeRecords) {
        var client = group.getReader().createClient(taskIndex, context.registry());
        var environment = new TaskEnvironment(
                context.environment()::getEpochMillis,
                context.isWarmUp(),
                context.effectBudget(),
                largeRecords,
                context.replayMarks(),
                context.caches().get(slotIndex),
                new CallSlots(context.settings().taskLimits().mergedTaskCount()),
                context.broadcasts().getTables(),
                backfillSuspension);
        var factory = new TaskFactory(
                taskIndex,
                assignment,
                context.job().graphs().get(slotIndex),
                context.settings().taskLimits(),
                loop,
                environment,
                context.registry());
        TaskInput task = factory.createTask(client, listeners);
        running = task;
        task.start();
    }
}
