package io.keylane.engine.worker;

import io.keylane.engine.chain.TaskFactory;
import io.keylane.engine.exchange.Exchange;
import io.keylane.engine.exchange.ExchangeReceiver;
import io.keylane.engine.flow.InputFlows;
import io.keylane.engine.flow.LargeRecordBudget;
import io.keylane.engine.output.Publisher;
import io.keylane.engine.replay.EpochPadding;
import io.keylane.engine.replay.ExchangeReplay;
import io.keylane.engine.staging.EpochStager;
import io.keylane.engine.task.TaskCheckpoint;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.runtime.Environment;
import io.keylane.stateclient.ClientContext;
import io.keylane.stateclient.PageReader;
import io.keylane.stateclient.ReplicaReader;
import io.keylane.stateclient.SectionReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates, connects and closes the parts of one {@link Attempt}. Thread ownership: the main loop. */
final class AttemptComponents {
    static final int MAIN_LOOP_CLIENT_INDEX = -1;

    /** Is added to the storage client indexes of a guest. It exceeds each thread count. */
    private static final int GUEST_CLIENT_OFFSET = 2048;

    /** Creates the listener of one task and exchange. */
    interface RelayFactory {
        TaskEventRelay createRelay(TaskGroup group, int localIndex, int exchangeIndex, boolean isLogged);
    }

    final ControlMessage.Assignment assignment;
    final LaneEnvironment lane;
    final int clientOffset;
    final List<TaskGroup> groups;
    final List<TaskHandle> tasks = new ArrayList<>();

    /** One, unless the job has chained keyed operators. */
    final List<Exchange> exchanges = new ArrayList<>();

    final ClientContext clientContext;
    final PageReader outboxReader;

    /** Null unless the lanes pull their sections. */
    private final @Nullable SectionReader sectionReader;

    final Publisher publisher;
    final EpochStager stager;
    final EpochPadding padding = new EpochPadding();
    final LaneCommits commits;
    final EpochCollector collector;
    final PhaseRecorder phases;

    /** Null if no record waits in the exchange log. */
    final @Nullable ExchangeReplay replay;

    private final Map<Integer, TaskHandle> tasksByIndex = new LinkedHashMap<>();

    AttemptComponents(
            WorkerContext context,
            ControlMessage.Assignment assignment,
            int workerIndex,
            RelayFactory relays,
            Publisher.Listener publisherListener,
            BiConsumer<EpochKind, List<TaskCheckpoint>> onDurableEpoch,
            Runnable onReplaySent,
            AttemptHost host) {
        this.assignment = assignment;
        lane = new LaneEnvironment(context.environment(), assignment.attempt(), host.localReceiver());
        clientOffset = assignment.isGuest(workerIndex) ? GUEST_CLIENT_OFFSET : 0;
        Environment environment = assignment.lanes() == null ? context.environment() : lane;
        phases = new PhaseRecorder(environment, context.trace(), assignment.attempt(), workerIndex);
        WorkerSettings settings = context.settings();
        int exchangeCount = TaskFactory.countExchanges(context.job().graphs().get(0));
        // Chained operators sort the records of one epoch from all workers.
        boolean isElastic = assignment.isElastic() && exchangeCount == 1;
        int taskCount = assignment.workers().get(workerIndex).tasks().length;

        LargeRecordBudget largeRecords = context.effectBudget()
                .startAttempt(workerIndex, assignment.workers().size(), assignment.partitions());
        groups = IntStream.range(0, context.taskLoops().size())
                .mapToObj(threadIndex -> new TaskGroup(
                        context, assignment, environment.getTransport(), threadIndex, clientOffset + threadIndex, (int)
                                IntStream.range(0, taskCount)
                                        .filter(slot -> context.getThreadIndex(slot) == threadIndex)
                                        .count()))
                .toList();
        for (int taskIndex : assignment.workers().get(workerIndex).tasks()) {
            int localIndex = tasks.size();
            TaskGroup group = groups.get(context.getThreadIndex(localIndex));
            List<TaskEventRelay> listeners = IntStream.range(0, exchangeCount)
                    .mapToObj(exchangeIndex -> relays.createRelay(
                            group,
                            localIndex,
                            exchangeIndex,
                            isElastic && assignment.workers().size() > 1))
                    .toList();
            var task =
                    new TaskHandle(context, group, assignment, localIndex, taskIndex, listeners, phases, largeRecords);
            tasks.add(task);
            tasksByIndex.put(taskIndex, task);
        }
        long outputCreditBytes = settings.taskLimits().outputCreditBytes();
        while (exchanges.size() < exchangeCount) {
            int exchangeIndex = exchanges.size();
            List<ExchangeReceiver> receivers = tasks.stream()
                    .map(task -> task.createReceiver(exchangeIndex))
                    .toList();
            // The sources use the grants of a later exchange for two epochs before its tasks have measured a record.
            long initialRecordCount =
                    exchangeIndex > 0 ? 1 : context.replayMarks().computeInitialRecordCount(context.effectBudget());
            exchanges.add(new Exchange(
                    environment,
                    assignment,
                    workerIndex,
                    exchangeIndex,
                    receivers,
                    settings.exchange(),
                    InputFlows.countSourceFlows(context.job().graphs().get(0)),
                    outputCreditBytes,
                    taskCount * settings.taskLimits().pendingRecordBytes(),
                    initialRecordCount,
                    isElastic));
        }
        exchanges.get(0).connectTokenRing(largeRecords.getTokenRing());
        var client = new StorageMessage.Client(
                assignment.jobId(), assignment.attempt(), clientOffset + MAIN_LOOP_CLIENT_INDEX);
        clientContext =
                new ClientContext(environment.getMainLoop(), environment.getTransport(), client, settings.client());
        outboxReader = new PageReader(clientContext, assignment.placement());
        sectionReader = exchanges.get(0).createSectionReader(clientContext, assignment);
        stager = new EpochStager(
                clientContext,
                listKeyGroups().toArray(),
                EpochPadding.getPaddedParent(assignment),
                assignment.placement(),
                context.registry());
        publisher = new Publisher(
                environment,
                context.job().name(),
                assignment,
                workerIndex,
                context.destinations(),
                outboxReader,
                settings.publisher(),
                publisherListener);

        if (assignment.replay() == null) {
            replay = null;
        } else {
            replay = new ExchangeReplay(
                    environment,
                    assignment,
                    workerIndex,
                    context.job().graphs().get(0).listSourceNames(),
                    outboxReader,
                    largeRecords.getTokenRing(),
                    exchanges.get(0),
                    onReplaySent);
            exchanges.get(0).connectReplay(replay::scheduleRecords, replay::recordBarrier);
        }
        commits = new LaneCommits(publisher::recordStagedEpoch);
        collector = new EpochCollector(
                tasks.size(),
                assignment,
                stager,
                commits,
                exchanges.get(0)::takeClosedEpoch,
                replay == null ? () -> ExchangeReplay.Progress.NONE : replay::takeProgress,
                onDurableEpoch,
                host.onReportChanged());
    }

    /** Returns the worker's key groups, in order. */
    IntStream listKeyGroups() {
        int[] owners = assignment.keyGroupOwners();
        return IntStream.range(0, owners.length).filter(keyGroup -> tasksByIndex.containsKey(owners[keyGroup]));
    }

    TaskHandle getOwner(int keyGroup) {
        return Objects.requireNonNull(tasksByIndex.get(assignment.keyGroupOwners()[keyGroup]));
    }

    void callSectionReader(Consumer<SectionReader> call) {
        if (sectionReader != null) {
            call.accept(sectionReader);
        }
    }

    void callReaders(Consumer<ReplicaReader> call) {
        groups.forEach(group -> group.callReader(call));
    }

    /** {@code onTaskClosed} runs later, once per task. */
    void close(Runnable onTaskClosed) {
        callReaders(ReplicaReader::close);
        callSectionReader(SectionReader::close);
        stager.close();
        padding.close();
        if (replay != null) {
            replay.setPaused(true);
        }
        tasks.forEach(task -> task.close(onTaskClosed));
        exchanges.forEach(Exchange::close);
        publisher.close();
    }
}
