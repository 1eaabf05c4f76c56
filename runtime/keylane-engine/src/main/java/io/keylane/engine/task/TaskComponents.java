package io.keylane.engine.task;

import io.keylane.api.JobGraph;
import io.keylane.api.function.TimeDomain;
import io.keylane.api.graph.Operation;
import io.keylane.engine.cache.RetainedCaches;
import io.keylane.engine.cache.StateCache;
import io.keylane.engine.call.CallScheduler;
import io.keylane.engine.collection.CollectionCache;
import io.keylane.engine.collection.ScanBudget;
import io.keylane.engine.epoch.Epoch;
import io.keylane.engine.epoch.EpochQueue;
import io.keylane.engine.epoch.RecordCounter;
import io.keylane.engine.flow.AdmissionTokenRing;
import io.keylane.engine.flow.ChainedOutput;
import io.keylane.engine.flow.DrainBudget;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.flow.FlowController;
import io.keylane.engine.flow.InputFlow;
import io.keylane.engine.flow.InputFlows;
import io.keylane.engine.keyed.FunctionServices;
import io.keylane.engine.keyed.Invocation;
import io.keylane.engine.keyed.KeyMonitor;
import io.keylane.engine.keyed.KeyedExecutor;
import io.keylane.engine.keyed.OutboxTarget;
import io.keylane.engine.keyed.TimerDispatcher;
import io.keylane.engine.routing.ExchangeInput;
import io.keylane.engine.routing.PrefetchWindow;
import io.keylane.engine.routing.RecordRouter;
import io.keylane.engine.source.IdlePartitions;
import io.keylane.engine.source.SourceDriver;
import io.keylane.engine.timer.OperatorWatermarks;
import io.keylane.engine.timer.ProcessingTimers;
import io.keylane.engine.timer.TaskClock;
import io.keylane.engine.timer.TimerAdmission;
import io.keylane.engine.timer.TimerCursor;
import io.keylane.engine.timer.TimerQuota;
import io.keylane.engine.timer.TimerService;
import io.keylane.engine.timer.WatermarkLatency;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.stateclient.StateClient;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates and connects the components of one task. They belong to the task's loop. */
final class TaskComponents {

    final int attempt;
    final boolean isLastFragment;
    final List<Operation.Process<?, ?, ?>> operators;
    final boolean isChained;
    final boolean isSourceFragment;
    final TaskLimits limits;
    final EventLoop loop;
    final StateClient client;
    final TaskListener listener;
    final TaskMeters meters;
    final StateCache cache;
    final RetainedCaches retainedCaches;
    final TimerService timers;
    final OperatorWatermarks watermarks;
    final RecordCounter counter;
    final EpochQueue epochs;
    final FunctionServices services;
    final KeyedExecutor executor;
    final PrefetchWindow window;
    final RecordRouter router;
    final KeyMonitor keyMonitor;
    final DrainBudget drainBudget;
    final InputFlows flows;

    /** Null unless the task is a keyed fragment before the last one. */
    final @Nullable ChainedOutput chainedOutput;

    final OverloadDetector overloads;
    final TaskBudgets budgets;
    final WatermarkLatency watermarkLatency;
    final SourceDriver sources;
    final SourcePolling polling;

    final TimerAdmission timerAdmission;
    final ProcessingTimers processingTimers;
    final IdlePartitions idlePartitions;
    final ExchangeInput inputs;
    final Pipeline pipeline;
    private final AdmissionTokenRing.Participant timerParticipant;

    /** {@code onProgress} runs when a component may have work for another round. */
    TaskComponents(TaskContext context, Runnable onProgress) {
        int taskIndex = context.taskIndex();
        ControlMessage.Assignment assignment = context.assignment();
        JobGraph graph = context.graph();
        TaskEnvironment environment = context.environment();
        Fragment fragment = context.fragment();
        limits = context.limits();
        loop = context.loop();
        client = context.client();
        listener = context.listener();
        isChained = fragment != null;
        isSourceFragment = fragment != null && fragment.getIndex() == 0;
        int keyedDepth = fragment == null ? 1 : fragment.getIndex();
        isLastFragment = graph.getKeyedOperators(keyedDepth + 1).isEmpty();
        operators = graph.getKeyedOperators(keyedDepth).stream()
                .<Operation.Process<?, ?, ?>>map(node -> (Operation.Process<?, ?, ?>) node.operation())
                .toList();
        attempt = assignment.attempt();
        long completedEpoch = assignment.parent().epoch();

        int[] owners = assignment.keyGroupOwners();
        int[] shards = IntStream.range(0, owners.length)
                .filter(shard -> owners[shard] == taskIndex)
                .toArray();
        EffectBudget effectBudget = environment.effectBudget();
        OutboxTarget outboxTarget = new OutboxTarget(effectBudget.getMaxOutputBytes());
        watermarks = fragment == null
                ? new OperatorWatermarks(taskIndex, owners, assignment.keyGroupWatermarks(), assignment.eventTime())
                : fragment.getWatermarks();
        counter = new RecordCounter(environment.wallClockMillis());
        meters = new TaskMeters(context.registry(), taskIndex, fragment);

        retainedCaches = environment.caches();
        cache = retainedCaches.takeCache(
                assignment, taskIndex, fragment == null ? 0 : fragment.getIndex(), limits.stateCacheBytes());
        timers = new TimerService(
                client,
                shards,
                assignment.keyGroupWatermarks(),
                assignment.parent(),
                limits.stateCacheBytes() / 4,
                onProgress);
        TaskClock clock = new TaskClock(environment.wallClockMillis());
        epochs = new EpochQueue(
                completedEpoch,
                shards,
                cache,
                timers,
                () -> subtractInputDelay(watermarks.advanceReclaimLimit(loop.getNanos()), assignment.catalog()),
                this::acknowledgeEpoch);
        if (fragment != null) {
            epochs.setOutboxFilter(fragment::splitOutbox);
        }
        var scanBudget = new ScanBudget(
                Math.min(limits.pendingRecordBytes(), effectBudget.getTaskBytes()), effectBudget.getMaxPageBytes());
        scanBudget.setPermitAccess(new ScanBudget.PermitAccess(
                effectBudget.getLargeReadPermit(), attempt, effectBudget.getTaskBytes(), () -> context.loop()
                        .execute(onProgress)));
        services = new FunctionServices(
                new CollectionCache(cache, client, assignment.parent(), limits.stateCacheBytes() / 4, scanBudget),
                new CallScheduler(loop, !environment.isWarmUp(), environment.callSlots()),
                clock,
                watermarks,
                counter,
                effectBudget,
                environment.largeRecords(),
                environment.isWarmUp());
        long epochBytes = Math.min(limits.epochBytes(), effectBudget.getTaskBytes());
        int workerCount = assignment.workers().size();
        drainBudget = new DrainBudget(limits.drainTimeNanos(), loop.getNanos());
        flows = new InputFlows(
                InputFlows.countSourceFlows(graph),
                workerCount,
                () -> new FlowController(
                        limits.pendingRecordBytes(),
                        epochBytes,
                        drainBudget,
                        FlowController.computeInitialBytes(
                                workerCount, environment.replayMarks().computeInitialRecordCount(effectBudget)),
                        loop.getNanos()));

        chainedOutput = isChained && !isSourceFragment && !isLastFragment
                ? new ChainedOutput(limits.outputCreditBytes())
                : null;
        overloads = new OverloadDetector(context, flows);
        keyMonitor = new KeyMonitor(
                loop::getNanos, limits.drainTimeNanos(), flows.getFlowCount(), overloads::handleOverloadedKey);
        executor = new KeyedExecutor(
                epochs,
                cache,
                timers,
                client,
                services,
                outboxTarget,
                keyMonitor,
                flows,
                limits.pendingRecordBytes() / 2,
                new ExecutorListener(fragment, onProgress));
        if (!limits.isPrefetchEnabled()) {
            executor.disablePrefetch();
        }

        watermarkLatency = new WatermarkLatency(executor, meters::recordWatermarkLatency);
        window = new PrefetchWindow(loop, limits.prefetchWindowNanos(), executor, onProgress);
        budgets = new TaskBudgets(
                limits,
                epochBytes,
                flows,
                environment.largeRecords(),
                new CheckpointId(attempt, completedEpoch),
                cache,
                services.getCollections(),
                timers,
                epochs,
                executor,
                client);
        TimerDispatcher timerDispatcher = new TimerDispatcher(executor, owners.length);
        router = new RecordRouter(taskIndex, owners, timerDispatcher, window, fragment != null);
        inputs = new ExchangeInput(epochs, executor, router, window, limits.pendingRecordBytes());
        idlePartitions = new IdlePartitions(loop);
        sources = new SourceDriver(
                taskIndex, assignment, idlePartitions, epochs.getOpenEpoch(), outboxTarget, clock, counter);
        var timerLoad = new TimerQuota.Load(
                () -> timers.countDueTimers()
                        + executor.getDeferredTimerCount(TimeDomain.EVENT_TIME)
                        + executor.getDeferredTimerCount(TimeDomain.PROCESSING_TIME),
                () -> executor.getTimersSetByRecords() + services.getOtherTimerCount(),
                sources::getRecordCount,
                sources::computeLag,
                flows::isNearLimit);
        AdmissionTokenRing ring = environment.largeRecords().getTokenRing();
        Runnable onToken = () -> context.loop().execute(onProgress);
        timerParticipant = ring.createParticipant(onToken);
        timerAdmission = new TimerAdmission(
                loop,
                executor,
                timerDispatcher::dispatchTimer,
                new TimerQuota(loop, limits.timersPerSecond(), timerLoad, onProgress),
                this::hasBudgetForTimer,
                onProgress);
        processingTimers = new ProcessingTimers(
                loop, shards, services.getCollections(), clock, timers, executor, timerAdmission, onProgress);

        polling = new SourcePolling(
                loop,
                limits,
                sources,
                router,
                flows,
                budgets,
                new SourceAdmission(ring, sources, onToken),
                listener,
                isSourceFragment ? fragment : null);
        pipeline = new Pipeline(
                graph,
                assignment.catalog(),
                fragment,
                sources,
                router,
                outboxTarget,
                watermarks,
                counter,
                effectBudget.getMaxBufferedOutputBytes());
    }

    /** The next fragment gets the output of timers, and returns their credit, only after a barrier. */
    boolean areTimersWaitingForBarrier() {
        return chainedOutput != null
                && timerAdmission.hasRefusedTimer()
                && chainedOutput.hasTimerOutput(sources.getEpoch().getNumber())
                && !chainedOutput.hasCreditForTimer(flows.getTimerFlow().getUnfinishedCount());
    }

    private boolean hasBudgetForTimer() {
        InputFlow flow = flows.getTimerFlow();
        return budgets.canAdmitNewWork(flow)
                && (chainedOutput == null || chainedOutput.hasCreditForTimer(flow.getUnfinishedCount()))
                && timerParticipant.tryAdmitTimer(epochs.getOpenEpoch().getNumber(), flow.getUnfinishedCount());
    }

    private void acknowledgeEpoch(Epoch epoch, long expiryWatermark, List<Segment> segments, byte[] outbox) {
        drainBudget.recordDrain(loop.getNanos());
        polling.handleDrainedEpoch();
        if (chainedOutput != null) {
            chainedOutput.sendEpoch(epoch.getNumber());
        }
        TimerCursor cursor = epoch.getEndCursor();
        var summary = new EpochSummary(
                watermarks.describeWatermarks(operators, cursor, isLastFragment),
                epoch.getHighestSourceWatermark(),
                counter.finishEpoch(epoch),
                watermarks.getReclaimProgress());
        listener.acknowledgeEpoch(new TaskCheckpoint(
                epoch.getNumber(),
                epoch.getPositions(),
                cursor.watermark(),
                expiryWatermark,
                segments,
                outbox,
                summary));
    }

    private final class ExecutorListener implements KeyedExecutor.Listener {
        private final @Nullable Fragment fragment;
        private final Runnable onProgress;
        private long countedRoutedBytes;

        ExecutorListener(@Nullable Fragment fragment, Runnable onProgress) {
            this.fragment = fragment;
            this.onProgress = onProgress;
        }

        @Override
        public void handleProgress() {
            onProgress.run();
        }

        @Override
        public void handleLargeValue(Invocation invocation, long valueBytes, long fetchedBytes) {
            overloads.handleLargeValue(invocation, valueBytes, epochs.getIncompleteBytes(), fetchedBytes);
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
            if (chainedOutput == null || fragment == null || fragment.getRoutedBytes() == countedRoutedBytes) {
                return;
            }
            long byteCount = fragment.getRoutedBytes() - countedRoutedBytes;
            countedRoutedBytes += byteCount;
            if (invocation.getFlowIndex() == flows.getTimerFlow().getIndex()) {
                chainedOutput.addTimerOutput(invocation.getEpoch().getNumber(), byteCount);
            } else {
                chainedOutput.addRecordOutput(byteCount);
            }
        }
    }

    /** The confirmed limit follows the sources' watermark, which the operators of a later fragment trail. */
    private long subtractInputDelay(long reclaimLimit, StateCatalog catalog) {
        return operators.isEmpty()
                ? reclaimLimit
                : catalog.computeInputWatermark(operators.get(0).name(), reclaimLimit);
    }
}
