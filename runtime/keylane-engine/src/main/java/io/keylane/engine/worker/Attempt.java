package io.keylane.engine.worker;

import io.keylane.engine.chain.TaskFactory;
import io.keylane.engine.client.ClientContext;
import io.keylane.engine.client.PageReader;
import io.keylane.engine.client.ReplicaReader;
import io.keylane.engine.exchange.Exchange;
import io.keylane.engine.exchange.ExchangeReceiver;
import io.keylane.engine.output.Publisher;
import io.keylane.engine.staging.EpochStager;
import io.keylane.engine.task.TaskCheckpoint;
import io.keylane.protocol.Failure;
import io.keylane.protocol.KeyReport;
import io.keylane.protocol.Placement;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.Environment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's share of one attempt: its tasks, exchange and publisher. After a failure, the tasks pause and the publisher
 * continues, so that the output of completed checkpoints appears even if the job is not restarted.
 *
 * <p>Thread ownership: the main loop.
 */
final class Attempt {
    private static final Logger LOG = LoggerFactory.getLogger(Attempt.class);
    private static final int MAIN_LOOP_CLIENT_INDEX = -1;

    private final Environment environment;
    private final PreparedJob job;
    private final ControlMessage.Assignment assignment;
    private final Runnable onReportChanged;
    private final List<TaskGroup> groups;
    private final List<TaskHandle> tasks = new ArrayList<>();
    private final Map<Integer, TaskHandle> tasksByIndex = new LinkedHashMap<>();

    /** One, unless the job has chained keyed operators. */
    private final List<Exchange> exchanges = new ArrayList<>();

    private final PageReader outboxReader;
    private final Publisher publisher;
    private final EpochStager stager;
    private final EpochCollector collector;
    private final PhaseRecorder phases;
    private int placementVersion;
    private long triggeredEpoch;
    private long completedEpoch;

    /** The epoch whose trigger memory pressure has asked for. */
    private long requestedEpoch;

    private boolean isStopping;
    private boolean isPaused;
    private boolean isClosed;
    private @Nullable Failure failure;

    Attempt(WorkerContext context, ControlMessage.Assignment assignment, int workerIndex, Runnable onReportChanged) {
        this.environment = context.environment();
        this.job = context.job();
        this.assignment = assignment;
        this.onReportChanged = onReportChanged;
        phases = new PhaseRecorder(environment.getMainLoop()::getNanos);
        WorkerSettings settings = context.settings();
        int exchangeCount = TaskFactory.countExchanges(context.job().graphs().get(0));
        int taskCount = assignment.workers().get(workerIndex).tasks().length;
        groups = IntStream.range(0, context.taskLoops().size())
                .mapToObj(threadIndex -> new TaskGroup(
                        context, assignment, threadIndex, context.countThreadTasks(threadIndex, taskCount)))
                .toList();
        for (int taskIndex : assignment.workers().get(workerIndex).tasks()) {
            int localIndex = tasks.size();
            TaskGroup group = groups.get(context.getThreadIndex(localIndex));
            List<TaskEventRelay> listeners = IntStream.range(0, exchangeCount)
                    .mapToObj(exchangeIndex -> new TaskEventRelay(group, this, localIndex, exchangeIndex))
                    .toList();
            var task = new TaskHandle(context, group, assignment, localIndex, taskIndex, listeners, phases);
            tasks.add(task);
            tasksByIndex.put(taskIndex, task);
        }
        long outputCreditBytes = settings.taskLimits().outputCreditBytes();
        while (exchanges.size() < exchangeCount) {
            int exchangeIndex = exchanges.size();
            List<ExchangeReceiver> receivers = tasks.stream()
                    .map(task -> task.createReceiver(exchangeIndex))
                    .toList();
            exchanges.add(new Exchange(
                    environment,
                    assignment,
                    workerIndex,
                    exchangeIndex,
                    receivers,
                    settings.exchange(),
                    outputCreditBytes));
        }
        var client = new StorageMessage.Client(assignment.jobId(), assignment.attempt(), MAIN_LOOP_CLIENT_INDEX);
        var clientContext =
                new ClientContext(environment.getMainLoop(), environment.getTransport(), client, settings.client());
        outboxReader = new PageReader(clientContext, assignment.placement());
        stager = new EpochStager(
                clientContext,
                listKeyGroups().toArray(),
                assignment.parent(),
                assignment.placement(),
                context.registry());
        publisher = new Publisher(
                environment,
                assignment,
                workerIndex,
                context.destination(),
                outboxReader,
                settings.publisher(),
                new PublisherEvents());
        completedEpoch = assignment.parent().epoch();
        triggeredEpoch = completedEpoch;
        collector = new EpochCollector(tasks.size(), completedEpoch + 1, stager, this::handleDurableEpoch);
        placementVersion = assignment.placement().version();
    }

    /** Starts the takeover and the exchange. Input for the tasks is queued until {@link #startTasks}. */
    void start() {
        assignment.workers().forEach(worker -> environment.getTransport().registerEndpoint(worker.endpoint()));
        assignment.placement().nodes().forEach(environment.getTransport()::registerEndpoint);
        publisher.start();
    }

    void startTasks() {
        job.setSinkPartitionCounts(assignment.sinkPartitionCounts());

        groups.forEach(TaskGroup::start);
    }

    /** {@code isNowStopping} comes from the newest directive, which {@code directive} need not be. */
    void applyDirective(ControlMessage.WorkerDirective directive, boolean isNowStopping) {
        // Sources pause before the trigger, so that the last checkpoint covers all that they have read.
        isStopping = isNowStopping;
        publisher.setStopping(isStopping);
        updatePause();
        if (directive.completed().attempt() == assignment.attempt()
                && directive.completed().epoch() > completedEpoch) {
            completedEpoch = directive.completed().epoch();
            phases.recordStepThrough(PhaseRecorder.Step.COMPLETED, completedEpoch);
            collector.completeCheckpoint(completedEpoch);
            tasks.forEach(task -> task.completeCheckpoint(completedEpoch));
            publisher.completeCheckpoint(completedEpoch);
            recordVisibleEpoch();
        }
        if (directive.triggeredEpoch() > triggeredEpoch) {
            phases.recordTrigger(triggeredEpoch + 1, directive.triggeredEpoch());
            triggeredEpoch = directive.triggeredEpoch();
            tasks.forEach(task -> task.triggerCheckpoint(triggeredEpoch));
        }
    }

    void updatePlacement(int jobId, Placement placement) {
        if (jobId == assignment.jobId() && placement.version() > placementVersion) {
            placementVersion = placement.version();
            placement.nodes().forEach(environment.getTransport()::registerEndpoint);
            outboxReader.updatePlacement(placement);
            stager.updatePlacement(placement);
            callReaders(reader -> reader.updatePlacement(placement));
        }
    }

    void handleExchangeMessage(ExchangeMessage message) {
        if (isSameAttempt(message.sender().jobId(), message.sender().attempt())) {
            exchanges.get(message.sender().exchangeIndex()).handleMessage(message);
        }
    }

    void handleSessionReset(String nodeName, TrafficClass trafficClass) {
        if (trafficClass == TrafficClass.EXCHANGE) {
            exchanges.forEach(exchange -> exchange.handleSessionReset(nodeName));
        } else if (trafficClass == TrafficClass.REQUEST) {
            callReaders(reader -> reader.handleSessionReset(nodeName));
        } else if (trafficClass == TrafficClass.BULK) {
            outboxReader.handleSessionReset(nodeName);
        }
    }

    void handleStorageResponse(String nodeName, StorageMessage response) {
        StorageMessage.Client client = response.client();
        if (isSameAttempt(client.jobId(), client.attempt())) {
            if (client.index() >= 0 && client.index() < groups.size()) {
                groups.get(client.index()).callReader(reader -> reader.handleResponse(response));
            } else if (client.index() == MAIN_LOOP_CLIENT_INDEX) {
                outboxReader.handleResponse(response);
                stager.handleResponse(nodeName, response);
            }
        }
    }

    void handleDisconnect(String nodeName) {
        callReaders(reader -> reader.handleDisconnect(nodeName));
    }

    ControlMessage.WorkerReport createReport(String jobName, long incarnation, ControlMessage.WorkerPhase phase) {
        return new ControlMessage.WorkerReport(
                jobName,
                incarnation,
                phase,
                assignment.attempt(),
                placementVersion,
                triggeredEpoch,
                collector.getAcknowledgments(),
                publisher.isTakeoverComplete(),
                publisher.getPublishedEpoch(),
                requestedEpoch > triggeredEpoch,
                describeWait(),
                failure,
                publisher.getVisibleEpoch(),
                publisher.getStreamPosition(),
                job.describeOutage());
    }

    /** Returns the keyed records of each of the worker's key groups, in key group order. */
    long[] getRecordCounts() {
        int[] owners = assignment.keyGroupOwners();
        return listKeyGroups()
                .mapToLong(keyGroup -> Objects.requireNonNull(tasksByIndex.get(owners[keyGroup]))
                        .getRecordCount(keyGroup))
                .toArray();
    }

    List<SourcePosition> takeCompletedPositions() {
        return collector.takeCompletedPositions();
    }

    int getNumber() {
        return assignment.attempt();
    }

    Exchange getExchange(int exchangeIndex) {
        return exchanges.get(exchangeIndex);
    }

    PhaseRecorder getPhases() {
        return phases;
    }

    boolean isClosed() {
        return isClosed;
    }

    List<KeyReport> getKeyReports() {
        return tasks.stream().flatMap(task -> task.getKeyReports().stream()).toList();
    }

    long getUnpublishedBytes() {
        return publisher.getUnpublishedBytes();
    }

    boolean isBackpressured() {
        return exchanges.stream().anyMatch(Exchange::isBackpressured);
    }

    /** Ends the attempt. {@code onTaskClosed} runs later, once per task; their number is returned. */
    int close(Runnable onTaskClosed) {
        isClosed = true;
        callReaders(ReplicaReader::close);
        stager.close();
        tasks.forEach(task -> task.close(onTaskClosed));
        exchanges.forEach(Exchange::close);
        publisher.close();
        return tasks.size();
    }

    private IntStream listKeyGroups() {
        int[] owners = assignment.keyGroupOwners();
        return IntStream.range(0, owners.length).filter(keyGroup -> tasksByIndex.containsKey(owners[keyGroup]));
    }

    private void callReaders(Consumer<ReplicaReader> call) {
        groups.forEach(group -> group.callReader(call));
    }

    private boolean isSameAttempt(int jobId, int attempt) {
        return jobId == assignment.jobId() && attempt == assignment.attempt();
    }

    private String describeWait() {
        if (!publisher.isTakeoverComplete()) {
            return "the takeover of the output streams";
        }
        long epoch = collector.getNextEpoch();
        if (epoch > triggeredEpoch) {
            return "";
        }
        return exchanges.stream()
                .map(exchange -> exchange.describeMissingBarrier(epoch))
                .filter(Objects::nonNull)
                .findFirst()
                .orElseGet(() -> collector.isNextEpochStaged()
                        ? "a storage quorum"
                        : "the pending records of task "
                                + tasks.get(collector.findMissingTask()).getTaskIndex());
    }

    void addTaskCheckpoint(int localIndex, TaskCheckpoint checkpoint) {
        collector.addCheckpoint(localIndex, checkpoint);
    }

    private void handleDurableEpoch(List<TaskCheckpoint> checkpoints) {
        long epoch = checkpoints.get(0).epoch();
        phases.recordStep(PhaseRecorder.Step.DURABLE, epoch);
        publisher.addEpoch(
                epoch, checkpoints.stream().map(TaskCheckpoint::outbox).toList());
        updatePause();
        onReportChanged.run();
    }

    private void recordVisibleEpoch() {
        phases.recordStepThrough(PhaseRecorder.Step.VISIBLE, publisher.getVisibleEpoch());
    }

    private void updatePause() {
        boolean shouldPause = isStopping || failure != null || publisher.isOverBudget();
        if (shouldPause != isPaused) {
            isPaused = shouldPause;
            tasks.forEach(task -> task.setPaused(shouldPause));
            if (publisher.isOverBudget()) {
                requestTrigger();
            }
        }
    }

    void requestTrigger() {
        if (requestedEpoch <= triggeredEpoch) {
            requestedEpoch = triggeredEpoch + 1;
            onReportChanged.run();
        }
    }

    void recordFailure(Failure newFailure) {
        if (failure == null || (newFailure.isFatal() && !failure.isFatal())) {
            LOG.warn("Attempt {} has failed: {}", assignment.attempt(), newFailure.message());
            failure = newFailure;
            updatePause();
            onReportChanged.run();
        }
    }

    private final class PublisherEvents implements Publisher.Listener {
        private boolean isTakeoverReported;

        @Override
        public void handlePublisherProgress() {
            recordVisibleEpoch();
            updatePause();
            // The published epoch otherwise travels with the next report.
            if (!isTakeoverReported || isStopping) {
                isTakeoverReported = true;
                onReportChanged.run();
            }
        }

        @Override
        public void handleFailure(Failure newFailure) {
            recordFailure(newFailure);
        }
    }
}
