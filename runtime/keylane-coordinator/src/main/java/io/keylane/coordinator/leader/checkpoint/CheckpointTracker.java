package io.keylane.coordinator.leader.checkpoint;

import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.state.Change.CompleteCheckpoint;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.StoredCheckpoint;
import io.keylane.coordinator.state.StoredCheckpoint.Outcome;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.Failure;
import io.keylane.protocol.LogReplay;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StreamPosition;
import io.keylane.protocol.WorkerEpoch;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import io.keylane.protocol.message.ControlMessage.WorkerReport;
import io.keylane.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints of one attempt.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Triggers are not replicated. The tracker learns those of other leaders from reports, and triggers nothing
 *       before each worker has reported.
 *   <li>A worker gets no trigger while it has twice {@code maxInProgressCount} open epochs. The history declines those of the
 *       worker with the most.
 *   <li>The newest epoch of that worker is never declined for a timeout, so however slow storage is, some checkpoint can
 *       complete.
 *   <li>While a worker still drains an epoch, no two consecutive epochs are declined. Epochs drain one after another, so
 *       each decline postpones the next commit by one drain.
 * </ul>
 */
public final class CheckpointTracker {
    /** A storage node indexes each unpublished epoch of each task on its heap, with up to about 130 bytes. */
    private static final int MAX_UNPUBLISHED_TASK_EPOCHS = 1 << 18;

    private static final int MIN_UNPUBLISHED_LIMIT = 4096;

    /** A storage node also keeps their log records, and reads them when it restarts. */
    private static final int MAX_UNPUBLISHED_LIMIT = 32_768;

    /** Each unpublished epoch beyond the limit lengthens the interval by this time, so a day adds about 4,000 with up to 64 tasks. */
    private static final long EXCESS_EPOCH_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long MAX_EXCESS_EPOCH_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Trigger(long loopNanos, long observedNanos, long epochMillis) {}

    /** Memory pressure shortens the interval to this fraction while checkpoints are in progress. */
    private static final int EARLY_TRIGGER_DIVISOR = 4;

    /** For this long, the workers of an elastic attempt get triggers although one of them commits none. */
    private static final Duration MAX_LEAD = Duration.ofSeconds(2);

    /** Likewise with local recovery. It covers the longest failure timeout. */
    private static final Duration MAX_LANE_LEAD = Duration.ofSeconds(4);

    /** A checkpoint that takes longer shows a slow worker, for which aligned epochs would make all others wait. */
    private static final Duration MAX_BACKLOG_DELAY = Duration.ofSeconds(1);

    private final LeaderContext context;
    private final EventLoop loop;
    private final CoordinatorSettings.Checkpoints settings;
    private final int attempt;
    private final List<WorkerProgress> workers;
    private final CutPlanner cuts;
    /** An epoch without an entry was learned together with the next entry. */
    private final NavigableMap<Long, Trigger> triggers = new TreeMap<>();

    /** By epoch, when all workers had acknowledged it. It is kept only while lanes commit. */
    private final NavigableMap<Long, Long> durableNanosByEpoch = new TreeMap<>();

    private long triggeredEpoch;
    private long lastTriggerNanos;

    /** The last epoch that this leader has asked the workers of an elastic attempt to align. */
    private long alignedEpoch;
    /** The last epoch of a requested stop, or -1. */
    private long stopEpoch = -1;

    public CheckpointTracker(LeaderContext context, JobRecord job) {
        this.context = context;
        this.loop = context.environment.getMainLoop();
        this.settings = context.settings.checkpoints();
        this.attempt = job.attempt().number();
        this.workers = job.attempt().workers().stream().map(WorkerProgress::new).toList();
        this.cuts = new CutPlanner(context, workers);
        this.triggeredEpoch = job.decidedEpoch();
        this.lastTriggerNanos = loop.getNanos() - settings.interval().toNanos();
        if (job.attempt().isContinuation()) {
            List<StreamPosition> streams = job.recoveryPoint().streams();
            IntStream.range(0, streams.size()).forEach(index -> workers.get(index).stream = streams.get(index));
        }
    }

    public boolean areTakeoversComplete() {
        return workers.stream().allMatch(worker -> worker.isTakeoverComplete);
    }

    public int getAttempt() {
        return attempt;
    }

    public long getTriggeredEpoch() {
        return triggeredEpoch;
    }

    /** Returns the epoch up to which a worker that has committed {@code committedEpoch} may close its epochs. */
    public long limitTriggeredEpoch(long committedEpoch) {
        return Math.min(triggeredEpoch, committedEpoch + getMaxOpenCount());
    }

    int getMaxOpenCount() {
        return 2 * settings.maxInProgressCount();
    }

    /** Returns the last epoch that all workers may close. An earlier leader may have had a higher limit. */
    public long getCommonTriggeredEpoch(JobRecord job) {
        return Math.max(limitTriggeredEpoch(job.getAttemptEpoch()), Math.min(triggeredEpoch, job.decidedEpoch() + 1));
    }

    public long getAlignedEpoch() {
        return alignedEpoch;
    }

    /** Makes the epoch that has just been triggered an aligned one. */
    public void alignTriggeredEpoch() {
        alignedEpoch = triggeredEpoch;
    }

    /** Returns whether no worker has a latency to protect, and none delays the checkpoints of the others. */
    public boolean hasUniformBacklog(JobRecord job) {
        return workers.stream().noneMatch(worker -> worker.isCaughtUp)
                && !context.clock.hasElapsed(getTrigger(job.decidedEpoch() + 1).observedNanos(), MAX_BACKLOG_DELAY);
    }

    public long getOldestEpochInProgress() {
        return triggers.isEmpty() ? triggeredEpoch : triggers.firstKey();
    }

    /** {@code epoch} must be in progress. */
    public long getTriggerNanos(long epoch) {
        return getTrigger(epoch).loopNanos();
    }

    public List<WorkerProgress> getWorkers() {
        return workers;
    }

    public boolean haveAllReported() {
        return !workers.isEmpty() && workers.stream().allMatch(worker -> worker.hasReported);
    }

    /** Returns false if the report permits no new command or trigger. */
    public boolean handleReport(int workerIndex, WorkerReport report, JobRecord job) {
        WorkerProgress worker = workers.get(workerIndex);
        boolean isRoutine = worker.isTakeoverComplete
                && report.failure() == null
                && !report.needsCheckpoint()
                && stopEpoch < 0
                && job.recoveryPoint().replay() == null;
        boolean wasAwaited = worker.acknowledgedEpoch <= job.decidedEpoch();
        worker.mergeReport(report, job.getWorkerEpoch(workerIndex));
        if (report.triggeredEpoch() > triggeredEpoch) {
            // The lane closed it after its previous report, or another leader after the last completed checkpoint.
            StoredCheckpoint previous = context.state.getHistory(job.name()).findLastCompleted();
            triggeredEpoch = report.triggeredEpoch();
            triggers.put(
                    triggeredEpoch,
                    createTrigger(
                            Math.max(worker.reportEpochMillis, previous == null ? 0 : previous.triggerEpochMillis())));
        }
        if (job.permitsLaneCommits()) {
            worker.reportEpochMillis = context.environment.getEpochMillis();
            durableNanosByEpoch.putIfAbsent(getLowestAcknowledgedEpoch(), loop.getNanos());
        }
        return !isRoutine
                || (wasAwaited && workers.stream().allMatch(other -> other.acknowledgedEpoch > job.decidedEpoch()));
    }

    public void handleCommit(JobRecord job) {
        advanceTriggeredEpoch(job.decidedEpoch());
        triggers.headMap(job.decidedEpoch(), true).clear();
        durableNanosByEpoch.headMap(job.decidedEpoch(), true).clear();
        // A commit of an earlier leader may be ahead of the reports. No later one may fall behind it.
        for (int index = 0; index < workers.size(); index++) {
            workers.get(index).discardAcknowledgments(job.getWorkerEpoch(index));
        }
    }

    /** Triggers the next epoch if it is due, and returns whether it did. A stop triggers exactly one more. */
    public boolean triggerIfDue(JobRecord job, long regularIntervalNanos, boolean isStopping, boolean isUrgent) {
        // The last epoch is unaligned if another leader has triggered it first.
        if (!isStopping
                || (job.getCompleted().epoch() >= triggeredEpoch
                        && !job.recoveryPoint().isAligned())) {
            stopEpoch = -1;
        }
        long leadingEpoch = findLeadingEpoch(job);
        long inProgressCount = triggeredEpoch - Math.max(leadingEpoch, job.decidedEpoch());
        long openCount = triggeredEpoch - leadingEpoch;
        // The record of a declined epoch is never aligned. If it made room for a trigger, each later epoch could be
        // declined too.
        boolean awaitsAlignedEpoch =
                job.permitsLaneCommits() && job.hasDeclinedCheckpoint() && alignedEpoch == triggeredEpoch;
        boolean isAtLimit = inProgressCount >= settings.maxInProgressCount()
                || (inProgressCount > 0 && (openCount >= getMaxOpenCount() || awaitsAlignedEpoch));
        if (isAtLimit || stopEpoch >= 0 || !haveAllReported()) {
            return false;
        }
        long intervalNanos = regularIntervalNanos;
        if (isUrgent || workers.stream().anyMatch(worker -> worker.checkpointRequestEpoch == triggeredEpoch)) {
            intervalNanos = inProgressCount == 0 ? 0 : intervalNanos / EARLY_TRIGGER_DIVISOR;
        }
        if (!isUrgent) {
            intervalNanos = Math.max(intervalNanos, computeMinIntervalNanos(job));
        }
        if (!isStopping && loop.getNanos() - lastTriggerNanos < intervalNanos) {
            return false;
        }
        lastTriggerNanos = loop.getNanos();
        advanceTriggeredEpoch(triggeredEpoch + 1);
        if (isStopping) {
            stopEpoch = triggeredEpoch;
        }
        return true;
    }

    /** Returns the interval that the unpublished epochs require. */
    long computeMinIntervalNanos(JobRecord job) {
        int taskCount = job.attempt().getTaskCount();
        long excessCount = triggeredEpoch - getPublishedEpoch(job) - computeUnpublishedLimit(taskCount);
        return Math.max(0, excessCount) * computeExcessEpochNanos(taskCount);
    }

    /** The epochs grow with the inverse square root of this time, so their index does not grow with the task count, up to the cap. */
    public static long computeExcessEpochNanos(int taskCount) {
        double taskRatio = Math.max(1, taskCount / 64.0);
        return (long) Math.min((double) MAX_EXCESS_EPOCH_NANOS, EXCESS_EPOCH_NANOS * taskRatio * taskRatio);
    }

    /** Returns the number of unpublished epochs beyond which the interval grows. */
    public static int computeUnpublishedLimit(int taskCount) {
        int epochCount = MAX_UNPUBLISHED_TASK_EPOCHS / taskCount;
        return Math.max(MIN_UNPUBLISHED_LIMIT, Math.min(MAX_UNPUBLISHED_LIMIT, epochCount));
    }

    /**
     * Returns {@code intervalNanos}, lengthened by the triggers that the slowest worker does not get yet. That worker commits a limited number of
     * epochs per round trip. At a shorter interval, it would fall behind until the triggers of all workers stop.
     */
    public long limitTriggerRate(JobRecord job, long intervalNanos) {
        long withheldCount = triggeredEpoch - limitTriggeredEpoch(job.getAttemptEpoch());
        long pacedNanos = intervalNanos + intervalNanos * withheldCount / settings.maxInProgressCount();
        return job.permitsPartialCheckpoint()
                ? Math.max(intervalNanos, Math.min(CheckpointInterval.MAX_NANOS, pacedNanos))
                : intervalNanos;
    }

    /** Returns the committed epoch from which the open epochs are counted. */
    private long findLeadingEpoch(JobRecord job) {
        boolean mayLead = job.permitsPartialCheckpoint()
                && !context.clock.hasElapsed(
                        getTrigger(job.decidedEpoch() + 1).observedNanos(),
                        job.attempt().lanes() == null ? MAX_LEAD : MAX_LANE_LEAD);
        return mayLead ? job.recoveryPoint().getHighestCommit().epoch() : job.getAttemptEpoch();
    }

    CutPlanner getCuts() {
        return cuts;
    }

    /** Makes the lanes catch up with a new cut at once, if one is due. */
    void startCut(long epochLimit, long intervalNanos) {
        cuts.startCut(triggeredEpoch, epochLimit, intervalNanos);
        advanceTriggeredEpoch(cuts.getCutEpoch());
    }

    /** The lanes close their epochs again, so the last trigger no longer ends the attempt. */
    void cancelStop() {
        stopEpoch = -1;
    }

    /** Returns whether the last checkpoint of a stop has completed, and all its output is visible. */
    public boolean isStopPublished(JobRecord job) {
        return stopEpoch >= 0
                && job.recoveryPoint().isAligned()
                && job.getCompleted().epoch() >= triggeredEpoch
                && getPublishedEpoch() >= triggeredEpoch;
    }

    /** Returns the commit of the highest acknowledged epochs, or null. */
    public @Nullable CompleteCheckpoint findCompletion(JobRecord job, boolean needsPin, boolean mayBePartial) {
        // A continuation keeps all streams, so a later takeover could still publish what this one has not.
        boolean isTakeoverPending = !areTakeoversComplete() && !job.attempt().isContinuation();
        boolean defersOutput = findOutputFailure() != null;
        if (workers.isEmpty() || (!defersOutput && (isTakeoverPending || isReplayOutputPending(job)))) {
            return null;
        }
        long epoch = getLowestAcknowledgedEpoch();
        List<EpochAcknowledgment> acknowledgments = mayBePartial || epoch > job.decidedEpoch()
                ? EpochSelector.selectAcknowledgments(
                        workers, cuts.getCutEpoch() > 0 ? cuts.getCutEpoch() : Long.MAX_VALUE)
                : null;
        if (acknowledgments == null
                || IntStream.range(0, workers.size())
                        .noneMatch(index -> acknowledgments.get(index).epoch() > job.getWorkerEpoch(index))) {
            return null;
        }
        CompleteCheckpoint completion =
                createCompletion(job, acknowledgments, getStreamPositions(), needsPin, isTakeoverPending);
        // The commit of a declined epoch would permit further triggers, each of which could time out as well.
        boolean acceptsPartial = mayBePartial && (!job.hasDeclinedCheckpoint() || hasUnrecordedCommit(job));
        // This also refuses a quorum under an older placement, which may include a replica that has been deleted since.
        return completion.advancesJob(job)
                        && (acceptsPartial || completion.checkpoint().epoch() > job.decidedEpoch())
                ? completion
                : null;
    }

    /** {@code acknowledgments} and {@code streams} have one element per lane. */
    public CompleteCheckpoint createSealCompletion(
            JobRecord job, List<EpochAcknowledgment> acknowledgments, List<StreamPosition> streams) {
        return createCompletion(job, acknowledgments, streams, false, false);
    }

    private long getLowestAcknowledgedEpoch() {
        return workers.stream()
                .mapToLong(worker -> worker.acknowledgedEpoch)
                .min()
                .orElseThrow();
    }

    /** Returns the epoch that all lanes are known to have committed, recorded or not. */
    long getLowestCommittedEpoch(JobRecord job) {
        return Math.max(
                job.getCompleted().epoch(),
                job.permitsLaneCommits()
                        ? workers.stream()
                                .mapToLong(worker -> worker.committedEpoch)
                                .min()
                                .orElseThrow()
                        : 0);
    }

    public boolean hasUnrecordedCommit(JobRecord job) {
        return job.permitsLaneCommits()
                && IntStream.range(0, workers.size())
                        .anyMatch(index -> workers.get(index).committedEpoch > job.getWorkerEpoch(index));
    }

    /** The output of all input of the earlier attempts precedes the first checkpoint. */
    private boolean isReplayOutputPending(JobRecord job) {
        return job.recoveryPoint().replay() != null
                && !job.isReplaying()
                && getVisibleEpoch(job) < job.getCompleted().epoch();
    }

    private CompleteCheckpoint createCompletion(
            JobRecord job,
            List<EpochAcknowledgment> acknowledgments,
            List<StreamPosition> streams,
            boolean needsPin,
            boolean defersTakeover) {
        List<WorkerEpoch> workerEpochs =
                acknowledgments.stream().map(EpochAcknowledgment::toWorkerEpoch).toList();
        long epoch = workerEpochs.stream().mapToLong(WorkerEpoch::epoch).min().orElseThrow();
        // No lane has sent a record in its cut, so the cursors before it lack none.
        boolean isCut = acknowledgments.stream()
                .allMatch(acknowledgment -> acknowledgment.kind() == EpochKind.CUT && acknowledgment.epoch() == epoch);
        // Lanes may have committed a declined epoch. The history lists it under another identifier, which no pin can
        // name.
        boolean isAligned = (isCut || workerEpochs.stream().allMatch(WorkerEpoch::isAligned))
                && (epoch > job.decidedEpoch() || !job.mayHaveUnrecordedCommits());
        // Replicas pass a LANE epoch without waiting for a directive.
        boolean isPinnable = isAligned
                && !job.isReplaying()
                && acknowledgments.stream().noneMatch(acknowledgment -> acknowledgment.kind() == EpochKind.LANE);
        List<SourcePosition> positions = new ArrayList<>();
        List<EpochSummary> summaries = new ArrayList<>();
        long[] taskWatermarks = new long[job.attempt().getTaskCount()];
        int placementVersion = Integer.MAX_VALUE;
        for (int workerIndex = 0; workerIndex < workers.size(); workerIndex++) {
            EpochAcknowledgment acknowledgment = acknowledgments.get(workerIndex);
            placementVersion = Math.min(placementVersion, acknowledgment.placementVersion());
            positions.addAll(acknowledgment.positions());
            summaries.add(acknowledgment.summary());
            int[] tasks = workers.get(workerIndex).worker.tasks();
            for (int index = 0; index < tasks.length; index++) {
                taskWatermarks[tasks[index]] = acknowledgment.taskWatermarks()[index];
            }
        }
        positions.sort(Comparator.comparing(SourcePosition::source).thenComparingInt(SourcePosition::partition));
        Trigger trigger = getTrigger(epoch);
        return new CompleteCheckpoint(
                new CheckpointId(attempt, epoch),
                positions,
                taskWatermarks,
                placementVersion,
                job.mayHaveUnrecordedCommits() ? Math.min(epoch, getPublishedEpoch(job)) : getPublishedEpoch(job),
                needsPin && isPinnable,
                trigger.epochMillis(),
                context.environment.getEpochMillis(),
                computeDurationMillis(job, epoch),
                EpochSummary.combineSummaries(summaries),
                streams,
                getVisibleEpoch(job),
                isAligned ? List.of() : workerEpochs,
                job.isReplaying()
                        ? acknowledgments.stream()
                                .map(EpochAcknowledgment::replayPositions)
                                .reduce(LogReplay::mergePositions)
                                .orElseThrow()
                        : new long[0],
                defersTakeover,
                acknowledgments.stream()
                        .flatMap(acknowledgment -> acknowledgment.deferredKeys().stream())
                        .toList(),
                job.laneCommits() == null
                        ? List.of()
                        : summaries.stream().map(EpochSummary::recordCounts).toList());
    }

    /** The wait for the next record is no part of the duration of an epoch that lanes have committed. */
    private long computeDurationMillis(JobRecord job, long epoch) {
        Map.Entry<Long, Long> durable = epoch > job.decidedEpoch() ? durableNanosByEpoch.ceilingEntry(epoch) : null;
        return durable == null
                ? getAgeMillis(getTrigger(epoch))
                : TimeUnit.NANOSECONDS.toMillis(
                        Math.max(0, durable.getValue() - getTrigger(epoch).loopNanos()));
    }

    /** Returns the outcomes of the checkpoints that have timed out. */
    public List<StoredCheckpoint> declineTimedOut(JobRecord job) {
        List<StoredCheckpoint> declined = new ArrayList<>();
        long endEpoch = workers.stream().anyMatch(worker -> worker.isDraining)
                ? Math.min(getCommonTriggeredEpoch(job), job.getAttemptEpoch() + 2)
                : getCommonTriggeredEpoch(job);
        for (long epoch = job.decidedEpoch() + 1; epoch < endEpoch && hasTimedOut(epoch); epoch++) {
            String reason =
                    "Not complete within %d ms: %s".formatted(settings.timeout().toMillis(), describeDelay(epoch));
            declined.add(createDecline(job, epoch, reason));
        }
        return declined;
    }

    /** Returns the outcomes of all checkpoints in progress, for the end of the attempt. */
    public List<StoredCheckpoint> declineAll(JobRecord job, String reason) {
        return LongStream.rangeClosed(job.decidedEpoch() + 1, getCommonTriggeredEpoch(job))
                .mapToObj(epoch -> createDecline(job, epoch, reason))
                .toList();
    }

    /** Returns whether a checkpoint has timed out since the last completed one. */
    public boolean isStalled(JobRecord job) {
        return job.hasDeclinedCheckpoint()
                || (triggeredEpoch > job.decidedEpoch() && hasTimedOut(job.decidedEpoch() + 1));
    }

    public String describeDelay(long epoch) {
        return workers.stream()
                .map(worker -> worker.describeDelay(epoch))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse("the commit is pending");
    }

    /** Returns a reported failure, a fatal one if there is any, or null. */
    public @Nullable Failure findFailure() {
        Failure failure = null;
        for (WorkerProgress worker : workers) {
            if (worker.failure != null && (failure == null || (worker.failure.isFatal() && !failure.isFatal()))) {
                failure = worker.failure;
            }
        }
        return failure;
    }

    /** Returns why a command's attempt publishes nothing more, or null. */
    public @Nullable Failure findOutputFailure() {
        return workers.isEmpty() ? null : workers.get(0).outputFailure;
    }

    /** Returns the epoch through which no outbox is needed. It advances even if no further checkpoint completes. */
    public long getPublishedEpoch(JobRecord job) {
        return findLowestEpoch(job, worker -> worker.publishedEpoch);
    }

    /** Returns the epoch through which all output is visible, which is at least the published one. */
    public long getVisibleEpoch(JobRecord job) {
        return findLowestEpoch(job, worker -> worker.visibleEpoch);
    }

    public boolean isAlignmentFinished(String source) {
        return streamAlignmentReports(source).anyMatch(ControlMessage.AlignmentReport::isFinished);
    }

    public Stream<ControlMessage.AlignmentReport> streamAlignmentReports(String source) {
        return workers.stream().flatMap(worker -> Stream.ofNullable(worker.alignments.get(source)));
    }

    public List<StreamPosition> getStreamPositions() {
        return workers.stream().map(worker -> worker.stream).toList();
    }

    private long findLowestEpoch(JobRecord job, ToLongFunction<WorkerProgress> getEpoch) {

        return Math.max(
                job.recoveryPoint().publishedEpoch(),
                areTakeoversComplete()
                        ? workers.stream().mapToLong(getEpoch).min().orElse(0)
                        : 0);
    }

    private long getPublishedEpoch() {
        return workers.stream().mapToLong(worker -> worker.publishedEpoch).min().orElse(0);
    }

    private void advanceTriggeredEpoch(long epoch) {
        if (epoch > triggeredEpoch) {
            triggeredEpoch = epoch;
            triggers.put(epoch, createTrigger());
        }
    }

    private Trigger createTrigger() {
        return createTrigger(context.environment.getEpochMillis());
    }

    private Trigger createTrigger(long epochMillis) {
        return new Trigger(loop.getNanos(), context.clock.getNanos(), epochMillis);
    }

    private Trigger getTrigger(long epoch) {
        Map.Entry<Long, Trigger> entry = triggers.ceilingEntry(epoch);
        return entry == null ? createTrigger() : entry.getValue();
    }

    private boolean hasTimedOut(long epoch) {
        return context.clock.hasElapsed(getTrigger(epoch).observedNanos(), settings.timeout());
    }

    private long getAgeMillis(Trigger trigger) {
        return TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - trigger.loopNanos());
    }

    private StoredCheckpoint createDecline(JobRecord job, long epoch, String reason) {
        Trigger trigger = getTrigger(epoch);
        return new StoredCheckpoint(
                new CheckpointId(attempt, epoch).toString(),
                attempt,
                epoch,
                Outcome.DECLINED,
                getAgeMillis(trigger),
                trigger.epochMillis(),
                context.environment.getEpochMillis(),
                List.of(),
                reason,
                job.getEpochOffset(),
                false,
                false,
                job.attempt().getContinuedAttempt(),
                false,
                false);
    }
}
