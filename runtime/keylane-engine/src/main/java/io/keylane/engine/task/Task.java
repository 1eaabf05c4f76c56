package io.keylane.engine.task;

import io.keylane.api.JobGraph;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.graph.Operation;
import io.keylane.engine.cache.StateCache;
import io.keylane.engine.call.CallScheduler;
import io.keylane.engine.client.StateClient;
import io.keylane.engine.collection.CollectionCache;
import io.keylane.engine.epoch.Epoch;
import io.keylane.engine.epoch.EpochQueue;
import io.keylane.engine.epoch.RecordCounter;
import io.keylane.engine.exchange.ExchangeReceiver;
import io.keylane.engine.keyed.FunctionServices;
import io.keylane.engine.keyed.KeyMonitor;
import io.keylane.engine.keyed.KeyedExecutor;
import io.keylane.engine.keyed.OperatorException;
import io.keylane.engine.keyed.OutboxTarget;
import io.keylane.engine.keyed.RedactedException;
import io.keylane.engine.keyed.TimerDispatcher;
import io.keylane.engine.routing.ExchangeInput;
import io.keylane.engine.routing.PrefetchWindow;
import io.keylane.engine.routing.RecordRouter;
import io.keylane.engine.source.IdlePartitions;
import io.keylane.engine.source.SourceDriver;
import io.keylane.engine.source.WatermarkEncoding;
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
import io.keylane.protocol.KeyReport;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.protocol.runtime.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one task in rounds. A round admits timers and input as far as the budgets allow, runs the keys that are ready,
 * and stages the epochs that have drained. Each part is bounded, so that the loop's other actions get their turn.
 *
 * <p>Thread ownership: the task's loop, except for the constructor.
 */
public final class Task implements TaskInput, ExchangeReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(Task.class);
    private static final int MAX_ADMISSIONS_PER_ROUND = 1024;

    private static final int MAX_RELEASES_PER_ROUND = 2048;

    /** More than the releases, so that the queue of a hot key shrinks. */
    private static final int MAX_CALLBACKS_PER_ROUND = 4096;

    private final int attempt;
    private final boolean isLastStage;
    private final List<Operation.Process<?, ?, ?>> operators;
    private final boolean isSourceStage;
    private final TaskLimits limits;
    private final EventLoop loop;
    private final StateClient client;
    private final TaskListener listener;
    private final TaskMeters meters;
    private final StateCache cache;
    private final TimerService timers;
    private final OperatorWatermarks watermarks;
    private final RecordCounter counter;
    private final EpochQueue epochs;
    private final FunctionServices services;
    private final KeyedExecutor executor;
    private final PrefetchWindow window;
    private final RecordRouter router;
    private final KeyMonitor keyMonitor;
    private final InputLimit inputLimit;
    private final TaskBudgets budgets;
    private final WatermarkLatency watermarkLatency;
    private final SourceDriver sources;
    private final SourcePolling polling;
    private final InputCredits inputCredits;
    private final TimerAdmission timerAdmission;
    private final ProcessingTimers processingTimers;
    private final IdlePartitions idlePartitions;
    private final ExchangeInput inputs;
    private final Pipeline pipeline;
    private boolean isRunning;
    private boolean isClosed;
    private boolean isRoundScheduled;
    private long completedEpoch;

    /** {@code stage} is null unless the task runs one stage of a chained job. */
    public Task(
            int taskIndex,
            ControlMessage.Assignment assignment,
            JobGraph graph,
            TaskLimits limits,
            EventLoop loop,
            StateClient client,
            TaskListener listener,
            TaskEnvironment environment,
            @Nullable Stage stage,
            MeterRegistry registry) {
        this.limits = limits;
        this.loop = loop;
        this.client = client;
        this.listener = listener;
        isSourceStage = stage != null && stage.getIndex() == 0;
        int keyedDepth = stage == null ? 1 : stage.getIndex();
        isLastStage = graph.getKeyedOperators(keyedDepth + 1).isEmpty();
        operators = graph.getKeyedOperators(keyedDepth).stream()
                .<Operation.Process<?, ?, ?>>map(node -> (Operation.Process<?, ?, ?>) node.operation())
                .toList();
        attempt = assignment.attempt();
        completedEpoch = assignment.parent().epoch();

        int[] owners = assignment.keyGroupOwners();
        int[] shards = IntStream.range(0, owners.length)
                .filter(shard -> owners[shard] == taskIndex)
                .toArray();
        OutboxTarget outboxTarget = new OutboxTarget();
        watermarks = stage == null
                ? new OperatorWatermarks(taskIndex, owners, assignment.keyGroupWatermarks(), assignment.eventTime())
                : stage.getWatermarks();
        counter = new RecordCounter(environment.wallClockMillis());
        meters = new TaskMeters(registry, taskIndex, stage);
        inputCredits = new InputCredits(assignment.workers().size(), limits.outputCreditBytes(), listener);
        cache = new StateCache(limits.stateCacheBytes(), completedEpoch);
        timers = new TimerService(
                client,
                shards,
                assignment.keyGroupWatermarks(),
                assignment.parent(),
                limits.stateCacheBytes() / 4,
                this::scheduleRound);
        TaskClock clock = new TaskClock(environment.wallClockMillis(), timers);
        epochs = new EpochQueue(
                completedEpoch, shards, cache, timers, watermarks::getExpiryLimit, this::acknowledgeEpoch);
        if (stage != null) {
            epochs.setOutboxFilter(stage::splitOutbox);
        }
        services = new FunctionServices(
                new CollectionCache(cache, client, assignment.parent(), limits.stateCacheBytes() / 4),
                new CallScheduler(loop, !environment.isWarmUp()),
                clock,
                watermarks,
                counter,
                environment.isWarmUp());
        keyMonitor = new KeyMonitor(loop::getNanos, limits.drainTimeNanos());
        executor = new KeyedExecutor(
                epochs, cache, timers, client, services, outboxTarget, keyMonitor, new ExecutorListener());
        if (!limits.isPrefetchEnabled()) {
            executor.disablePrefetch();
        }
        inputLimit = new InputLimit(limits, loop.getNanos());
        watermarkLatency = new WatermarkLatency(executor, meters::recordWatermarkLatency);
        window = new PrefetchWindow(loop, limits.prefetchWindowNanos(), executor, this::scheduleRound);
        budgets = new TaskBudgets(
                limits,
                inputLimit,
                new CheckpointId(attempt, completedEpoch),
                cache,
                services.getCollections(),
                timers,
                epochs,
                executor,
                client);
        TimerDispatcher timerDispatcher = new TimerDispatcher(executor, epochs, owners.length);
        router = new RecordRouter(taskIndex, owners, timerDispatcher, window, stage != null);
        inputs = new ExchangeInput(epochs, executor, router, window, limits.pendingRecordBytes());
        idlePartitions = new IdlePartitions(loop);
        sources = new SourceDriver(
                taskIndex, assignment, idlePartitions, epochs.getOpenEpoch(), outboxTarget, clock, counter);
        var timerLoad = new TimerQuota.Load(
                timers::countDueTimers,
                () -> executor.getTimersSetByRecords() + services.getOtherTimerCount(),
                sources::getRecordCount,
                sources::computeLag);
        timerAdmission = new TimerAdmission(
                executor,
                timerDispatcher::dispatchTimer,
                new TimerQuota(loop, limits.timersPerSecond(), timerLoad, this::scheduleRound),
                budgets::canAdmitNewWork);
        processingTimers = new ProcessingTimers(
                loop, shards, services.getCollections(), clock, timers, executor, timerAdmission, this::scheduleRound);
        polling = new SourcePolling(loop, limits, sources, router, budgets, listener, isSourceStage);
        pipeline = new Pipeline(graph, assignment.catalog(), stage, sources, router, outboxTarget, watermarks, counter);
    }

    @Override
    public void start() {
        isRunning = !isClosed;
        runGuarded(() -> {
            pipeline.connectGraph();
            registerMeters();
            timers.startLoading();
            processingTimers.startLoading(limits.stateCacheBytes() / 8);
            idlePartitions.start(this::scheduleRound);
            polling.openReaders(this::scheduleRound);
            scheduleRound();
        });
    }

    @Override
    public void triggerCheckpoint(long epoch) {
        runGuarded(() -> {
            while (sources.getEpoch().getNumber() <= epoch) {
                polling.emitOutput(true);
                sources.switchEpoch(epochs.getEpoch(sources.getEpoch().getNumber() + 1));
            }
        });
    }

    @Override
    public ExchangeReceiver getReceiver(int exchangeIndex) {
        return this;
    }

    @Override
    public void receiveChunk(int senderIndex, ExchangeMessage.RecordChunk chunk) {
        inputCredits.addReceivedBytes(chunk.records().length);
        inputs.addChunk(senderIndex, chunk);
        scheduleRound();
    }

    @Override
    public void receiveWatermark(long watermark) {
        long arrivalNanos = loop.getNanos();
        inputs.addWatermark(() -> applyWatermark(watermark, arrivalNanos));
        scheduleRound();
    }

    @Override
    public void receiveBarrier(long epoch) {
        inputs.addBarrier(() -> applyBarrier(epoch));
        scheduleRound();
    }

    @Override
    public void completeCheckpoint(long epoch) {
        if (isRunning && epoch > completedEpoch) {
            completedEpoch = epoch;

            cache.completeCheckpoint(epoch);
            timers.completeCheckpoint(new CheckpointId(attempt, epoch));
            services.getCollections().completeCheckpoint(new CheckpointId(attempt, epoch));
            epochs.completeCheckpoint(epoch);
            scheduleRound();
        }
    }

    @Override
    public void grantOutputCredit(long byteCount) {
        polling.grantCredit(byteCount);
        scheduleRound();
    }

    @Override
    public void setPaused(boolean paused) {
        budgets.setPaused(paused);
        scheduleRound();
    }

    @Override
    public long getRecordCount(int keyGroup) {
        return router.getRecordCount(keyGroup);
    }

    @Override
    public List<KeyReport> getKeyReports() {
        return keyMonitor.getReports();
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            isRunning = false;
            client.close();
            services.getCalls().close();
            idlePartitions.close();
            meters.removeMeters();
            try {
                sources.closeReaders();
            } catch (RuntimeException exception) {
                LOG.warn("Closing a source reader failed", exception);
            }
        }
    }

    private void scheduleRound() {
        if (isRunning && !isRoundScheduled) {
            isRoundScheduled = true;
            loop.execute(() -> runGuarded(this::runRound));
        }
    }

    private void runGuarded(Runnable action) {
        if (!isRunning) {
            return;
        }
        try {
            action.run();
        } catch (Throwable exception) {
            LOG.warn("Task failed in attempt={}", attempt, RedactedException.redactException(exception));
            close();
            listener.reportFailure(OperatorException.describeFailure(exception));
        }
    }

    private void runRound() {
        long startNanos = loop.getNanos();
        long oldFinishedCount = getFinishedCount();
        budgets.evictEntries();
        long oldSourceCount = sources.getRecordCount();
        timerAdmission.beginRound();
        timers.advanceCursor(timerAdmission);
        processingTimers.admitDueTimers();
        int admissionCount = inputs.admitInput(MAX_ADMISSIONS_PER_ROUND);
        long pollStartNanos = loop.getNanos();
        admissionCount += inputs.isEmpty() ? polling.pollRecords(MAX_ADMISSIONS_PER_ROUND) : 0;
        // A barrier does not wait for the reading of sources, whose records may also finish on other tasks.
        startNanos += loop.getNanos() - pollStartNanos;
        idlePartitions.setBackpressured(polling.mayHaveRecords() && sources.getRecordCount() == oldSourceCount);
        polling.emitOutput(false);
        executor.startReads();
        client.flushReads();

        long oldPendingCount = executor.getPendingCount();
        int releasedCount = window.releaseInput(MAX_RELEASES_PER_ROUND);
        boolean hasReadyKeys = executor.runReadyKeys(MAX_CALLBACKS_PER_ROUND);
        client.flushReads();
        boolean hasStaged = epochs.stageDrainedEpochs();
        budgets.evictEntries();
        boolean hasHigherLimit = updateInputLimit(startNanos, getFinishedCount() - oldFinishedCount);
        if (budgets.canReturnCredit()) {
            inputCredits.returnCredits(hasStaged || isDrained());
        }
        if (budgets.shouldRequestCheckpoint(sources.getEpoch().getNumber())) {
            listener.requestCheckpoint();
        }

        // Finished work frees budget, which input that was refused in this round can use.
        boolean hasProgress = admissionCount + releasedCount + timerAdmission.getRoundCount() > 0
                || executor.getPendingCount() != oldPendingCount
                || hasHigherLimit;
        boolean hasWaitingWork = !inputs.isEmpty() || polling.mayHaveRecords() || timerAdmission.hasRefusedTimer();
        boolean hasTimerWork = processingTimers.hasChanged() || processingTimers.finishInput();
        isRoundScheduled = false;
        if (hasReadyKeys
                || hasTimerWork
                || releasedCount >= MAX_RELEASES_PER_ROUND
                || (hasProgress && hasWaitingWork)) {
            scheduleRound();
        }
    }

    /** Accounts for the end of a round. Returns whether the limit has risen. */
    private boolean updateInputLimit(long startNanos, long finishedCount) {
        long nowNanos = loop.getNanos();
        long oldLimit = inputLimit.getRecordCount();
        inputLimit.recordRound(nowNanos - startNanos, finishedCount);
        long callLimit = services.getCalls().updateRecordLimit(finishedCount, limits.drainTimeNanos());
        inputLimit.updateLimit(Math.min(keyMonitor.computeRecordLimit(), callLimit), nowNanos);
        inputCredits.updateWindow(inputLimit.getRecordCount());
        keyMonitor.updateReports(executor);
        watermarkLatency.recordProgress(timers.getCursor().watermark(), nowNanos);
        return inputLimit.getRecordCount() > oldLimit;
    }

    private long getFinishedCount() {
        return executor.getFinishedRecordCount() + executor.getFiredTimerCount();
    }

    private void applyWatermark(long encodedWatermark, long arrivalNanos) {
        long watermark = WatermarkEncoding.decodeWatermark(encodedWatermark);
        watermarks.raiseExpiryLimit(WatermarkEncoding.decodeExpiryLimit(encodedWatermark));
        processingTimers.raiseInputWatermark(watermark);
        timers.advanceCursor(timerAdmission);
        watermarkLatency.addWatermark(watermark, arrivalNanos);
        watermarkLatency.recordProgress(timers.getCursor().watermark(), loop.getNanos());
    }

    private void applyBarrier(long epoch) {
        epochs.closeEpoch(epoch);
        timerAdmission.beginEpoch();
        executor.releaseHeldRecords();
    }

    private boolean isDrained() {
        return window.isEmpty() && executor.isDrained();
    }

    private void acknowledgeEpoch(Epoch epoch, long expiryWatermark, List<Segment> segments, byte[] outbox) {
        TimerCursor cursor = epoch.getEndCursor();
        var summary = new EpochSummary(
                watermarks.describeWatermarks(operators, cursor, isLastStage),
                epoch.getHighestSourceWatermark(),
                counter.finishEpoch(epoch));
        listener.acknowledgeEpoch(new TaskCheckpoint(
                epoch.getNumber(),
                epoch.getPositions(),
                cursor.watermark(),
                expiryWatermark,
                segments,
                outbox,
                summary));
    }

    private void registerMeters() {
        meters.addCounter("keylane.task.source.records", sources::getRecordCount);
        meters.addGauge("keylane.task.source.lag", sources::computeLag);
        meters.addCounter("keylane.task.keyed.records", executor::getFinishedRecordCount);
        meters.addCounter("keylane.task.timers.fired", executor::getFiredTimerCount);
        meters.addCounter("keylane.task.remote.writes", epochs::getStagedEntryCount);
        meters.addGauge("keylane.task.records.pending", executor::getPendingCount);
        meters.addGauge("keylane.task.records.limit", inputLimit::getRecordCount);
        meters.addGauge("keylane.task.keys.active", executor::getActiveKeyCount);
        meters.addGauge("keylane.task.records.blocked", executor::getBlockedCount);
        meters.addGauge("keylane.task.cache.bytes", () -> cache.getByteCount() + budgets.getReservedCacheBytes());
        meters.addGauge("keylane.task.calls.in.flight", services.getCalls()::getRunningCount);
        meters.addCounter("keylane.task.call.timeouts", services.getCalls()::getTimeoutCount);
        for (RecordOutcome outcome : RecordOutcome.values()) {
            meters.addCounter(
                    "keylane.task.record.outcomes", () -> counter.getTotal(outcome), "outcome", outcome.getLabel());
        }
        if (!isSourceStage) {
            meters.addGauge("keylane.task.watermark", () -> timers.getCursor().watermark());
        }
    }

    private final class ExecutorListener implements KeyedExecutor.Listener {
        @Override
        public void handleProgress() {
            scheduleRound();
        }

        @Override
        public void handleFinishedRecord(int senderIndex, int byteCount) {
            inputCredits.addFinishedRecord(senderIndex, byteCount);
        }
    }
}
