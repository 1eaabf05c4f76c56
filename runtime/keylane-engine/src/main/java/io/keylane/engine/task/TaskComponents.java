package io.keylane.engine.task;

import io.keylane.engine.call.CallScheduler;
import io.keylane.engine.flow.DrainBudget;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.flow.FlowController;
import io.keylane.engine.flow.InputFlows;
import io.keylane.engine.keyed.BroadcastWaits;
import io.keylane.engine.keyed.FunctionServices;
import io.keylane.engine.keyed.Invocation;
import io.keylane.engine.keyed.KeyMonitor;
import io.keylane.engine.keyed.KeyedExecutor;
import io.keylane.engine.keyed.OutboxTarget;
import io.keylane.engine.keyed.TimerDispatcher;
import io.keylane.engine.timer.TaskClock;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.stateclient.StateClient;
import java.util.function.BooleanSupplier;

/** Creates and connects the components of one task. They belong to the task's loop. */
final class TaskComponents {
    final boolean isChained;
    final boolean isSourceFragment;
    final TaskLimits limits;
    final EventLoop loop;
    final StateClient client;
    final TaskListener listener;
    final TaskClock clock;
    final TaskMeters meters;
    final OpenFunctions functions;

    // The record path, in order.
    final RecordInput input;
    final TaskTimers timers;
    final KeyedExecutor executor;
    final FunctionServices services;
    final TaskState state;
    final OutputEdge outputEdge;

    // Flow control.
    final KeyMonitor keyMonitor;
    final DrainBudget drainBudget;
    final InputFlows flows;
    final OverloadDetector overloads;
    final TaskBudgets budgets;

    /** {@code onProgress} runs when a component may have work for another round. */
    TaskComponents(TaskContext context, Runnable onProgress) {
        ControlMessage.Assignment assignment = context.assignment();
        TaskEnvironment environment = context.environment();
        EffectBudget effectBudget = environment.effectBudget();
        Fragment fragment = context.fragment();
        isChained = fragment != null;
        isSourceFragment = context.getKeyedDepth() == 0;
        limits = context.limits();
        loop = context.loop();
        client = context.client();
        listener = context.listener();
        clock = new TaskClock(environment.wallClockMillis());
        meters = new TaskMeters(context.registry(), context.taskIndex(), fragment);

        long epochBytes = Math.min(limits.epochBytes(), effectBudget.getTaskBytes());
        drainBudget = new DrainBudget(limits.drainTimeNanos(), loop.getNanos());
        flows = createFlows(context, epochBytes, drainBudget);
        overloads = new OverloadDetector(context, flows);
        keyMonitor = new KeyMonitor(
                loop::getNanos, limits.drainTimeNanos(), flows.getFlowCount(), overloads::handleOverloadedKey);

        state = new TaskState(context, onProgress, this::acknowledgeEpoch);
        outputEdge = fragment == null || isSourceFragment || context.isLastFragment()
                ? new OutputEdge.SinkEdge()
                : new OrderedEdge(fragment, flows, limits.outputCreditBytes());
        services = new FunctionServices(
                state.collections,
                new CallScheduler(loop, !environment.isWarmUp(), environment.callSlots()),
                new BroadcastWaits(environment.broadcastTables(), loop, environment.wallClockMillis()),
                clock,
                state.watermarks,
                state.counter,
                effectBudget,
                environment.largeRecords(),
                environment.isWarmUp());
        OutboxTarget outboxTarget = new OutboxTarget(effectBudget.getMaxOutputBytes());
        executor = new KeyedExecutor(
                state.epochs,
                state.cache,
                state.timers,
                client,
                services,
                outboxTarget,
                keyMonitor,
                flows,
                limits.pendingRecordBytes() / 2,
                new ExecutorListener(onProgress));
        if (!limits.isPrefetchEnabled()) {
            executor.disablePrefetch();
        }
        budgets = new TaskBudgets(context, epochBytes, flows, state, executor);
        var timerDispatcher = new TimerDispatcher(executor.getTimers(), assignment.keyGroupOwners().length);
        input = new RecordInput(context, this, outboxTarget, timerDispatcher, onProgress);
        functions = new OpenFunctions(context, meters, () -> executor.isShadowRunning() || input.isPreviewRunning());
        timers = new TaskTimers(context, this, timerDispatcher, onProgress);
    }

    private static InputFlows createFlows(TaskContext context, long epochBytes, DrainBudget drainBudget) {
        TaskEnvironment environment = context.environment();
        int workerCount = context.assignment().workers().size();
        return new InputFlows(
                InputFlows.countSourceFlows(context.graph()),
                workerCount,
                () -> new FlowController(
                        context.limits().pendingRecordBytes(),
                        epochBytes,
                        drainBudget,
                        FlowController.computeInitialBytes(
                                workerCount,
                                environment.replayMarks().computeInitialRecordCount(environment.effectBudget())),
                        context.loop().getNanos()));
    }

    private void acknowledgeEpoch(TaskCheckpoint checkpoint) {
        drainBudget.recordDrain(loop.getNanos());
        input.handleDrainedEpoch();
        outputEdge.handleDrainedEpoch(checkpoint.epoch());
        input.awaitConfirmation(checkpoint.epoch(), () -> listener.acknowledgeEpoch(checkpoint));
    }

    private final class ExecutorListener implements KeyedExecutor.Listener {
        private final Runnable onProgress;

        ExecutorListener(Runnable onProgress) {
            this.onProgress = onProgress;
        }

        @Override
        public void handleProgress() {
            onProgress.run();
        }

        @Override
        public void handleExchangeOutput(int senderIndex) {
            listener.recordExchangeOutput(senderIndex);
        }

        @Override
        public void handleReleasedReads() {
            loop.execute(onProgress);
        }

        @Override
        public BooleanSupplier createOwnershipCheck() {
            return loop.createOwnershipCheck();
        }

        @Override
        public void handleLargeValue(Invocation invocation, long valueBytes, long fetchedBytes) {
            overloads.handleLargeValue(invocation, valueBytes, state.epochs.getIncompleteBytes(), fetchedBytes);
        }

        @Override
        public void handleOversizedSegment(Invocation invocation) {
            overloads.handleOversizedSegment(invocation);
        }

        @Override
        public void handleStartedRecord(Invocation invocation) {
            overloads.observeRecord(invocation);
        }

        @Override
        public void handleSlowRecord(Invocation invocation) {
            overloads.observeSlowRecord(invocation);
        }

        @Override
        public void handleCallbackEnd(Invocation invocation) {
            outputEdge.handleCallbackEnd(invocation);
        }
    }
}
