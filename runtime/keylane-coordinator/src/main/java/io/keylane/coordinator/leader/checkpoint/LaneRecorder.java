package io.keylane.coordinator.leader.checkpoint;

import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.LaneSchedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the lanes of one job their schedule, and decides when Raft records their commits. A record releases outboxes, ends shard moves, and
 * is what the history lists. No output waits for it, unless an epoch is {@link EpochKind#JOB_WIDE}.
 *
 * <p>Thread ownership: the main loop.
 */
public final class LaneRecorder {
    private static final Duration RECORD_INTERVAL = Duration.ofMillis(250);

    /** With lookups, the interval is this much per worker and storage node, each of which gets a directive per record. */
    private static final Duration LOOKUP_INTERVAL_PER_NODE = Duration.ofMillis(2);

    /** Limits the Raft entries of a small job, whose lanes report each commit. */
    private static final Duration MIN_LOOKUP_RECORD_INTERVAL = Duration.ofMillis(40);

    /** How far lanes may lead the slowest recorded one, so that output continues without coordinators. */
    private static final Duration MAX_LEAD = Duration.ofSeconds(20);

    /** Each report repeats the acknowledgments of these epochs. */
    private static final int MAX_LEAD_EPOCH_COUNT = 1024;

    /** Waits until the recovery point covers all that lanes had committed when it was made. */
    private static final class Request {
        final CompletableFuture<Boolean> result = new CompletableFuture<>();
        final long reportNumber;
        final int attempt;

        /** By lane; null until each has answered {@code reportNumber}. */
        long @Nullable [] committedEpochs;

        Request(long reportNumber, int attempt) {
            this.reportNumber = reportNumber;
            this.attempt = attempt;
        }
    }

    private final LeaderContext context;
    private final List<Request> requests = new ArrayList<>();
    private @Nullable LaneSchedule schedule;
    private long recordNanos;
    private long reportNumber;
    private boolean isLastRecordAwaited = true;

    public LaneRecorder(LeaderContext context) {
        this.context = context;
    }

    public @Nullable LaneSchedule findSchedule() {
        return schedule;
    }

    public long getReportNumber() {
        return reportNumber;
    }

    /** The leader triggers the further epochs. */
    public void withdrawSchedule(CheckpointTracker tracker) {
        schedule = null;
        tracker.getCuts().cancelCut();
    }

    /** Evaluates the pending cut, and returns whether a further one may give an aligned checkpoint. */
    public boolean updateCuts(JobRecord job, CheckpointTracker tracker, boolean needsCut) {
        tracker.getCuts().updateOutcome(job, needsCut);
        return tracker.getCuts().canTryCut();
    }

    public boolean hasCut() {
        return schedule != null && schedule.cutEpoch() > 0;
    }

    /** Returns whether the lanes need the schedule at once. */
    public boolean updateSchedule(JobRecord job, CheckpointTracker tracker, long intervalNanos, boolean hasLookups) {
        long leadCount = Math.max(
                2L * tracker.getMaxOpenCount(), Math.min(MAX_LEAD_EPOCH_COUNT, MAX_LEAD.toNanos() / intervalNanos));
        // A lane commits a limited number of epochs per round trip, so a slow one needs a longer interval to keep up.
        boolean hasSlowLane = tracker.getTriggeredEpoch() - job.getAttemptEpoch() > leadCount / 2;
        long minIntervalNanos =
                Math.max(tracker.computeMinIntervalNanos(job), hasSlowLane ? CheckpointInterval.MAX_NANOS : 0);
        tracker.startCut(job.getAttemptEpoch() + leadCount, intervalNanos);
        CutPlanner cuts = tracker.getCuts();
        boolean isUrgent = schedule == null || schedule.cutEpoch() != cuts.getCutEpoch();
        schedule = new LaneSchedule(
                Math.max(intervalNanos, minIntervalNanos),
                tracker.getMaxOpenCount(),
                job.getAttemptEpoch() + leadCount,
                cuts.getCutEpoch(),
                cuts.getTimeoutNanos(),
                hasLookups ? computeLookupIntervalNanos(job) : 0);
        tracker.cancelStop();
        return isUrgent;
    }

    /** Lookups read recorded checkpoints, so a small job records more often for them. */
    public boolean isLookupRecordDue() {
        return schedule != null
                && schedule.lookupIntervalNanos() > 0
                && context.clock.getNanos() - recordNanos
                        >= Math.max(MIN_LOOKUP_RECORD_INTERVAL.toNanos(), schedule.lookupIntervalNanos());
    }

    private static long computeLookupIntervalNanos(JobRecord job) {
        int nodeCount = job.attempt().workers().size() + job.placement().nodes().size();
        return Math.min(RECORD_INTERVAL.toNanos(), LOOKUP_INTERVAL_PER_NODE.toNanos() * nodeCount);
    }

    /** Returns whether a lane or a request waits for the next record, which is then announced at once. */
    public boolean isRecordAwaited(JobRecord job, CheckpointTracker tracker) {
        List<WorkerProgress> lanes = tracker.getWorkers();
        return schedule == null
                || hasRequest()
                || tracker.getCuts().isAcknowledged()
                || IntStream.range(0, lanes.size())
                        .anyMatch(index -> lanes.get(index).isAwaitingRecord(job.getWorkerEpoch(index)));
    }

    public boolean isRecordDue(JobRecord job, CheckpointTracker tracker) {
        return context.clock.hasElapsed(recordNanos, RECORD_INTERVAL)
                || isLookupRecordDue()
                || isRecordAwaited(job, tracker)
                || (schedule != null
                        && tracker.getTriggeredEpoch() + tracker.getMaxOpenCount() > schedule.epochLimit());
    }

    public void handleRecordProposal(JobRecord job, CheckpointTracker tracker) {
        recordNanos = context.clock.getNanos();
        isLastRecordAwaited = isRecordAwaited(job, tracker);
    }

    /** Returns whether the answers to the next reports announce the commit of {@code change} early enough. */
    public boolean isRoutineRecord(Change change) {
        return schedule != null
                && schedule.lookupIntervalNanos() == 0
                && !isLastRecordAwaited
                && change instanceof Change.CompleteCheckpoint completion
                && !completion.isPinned()
                && !completion.workerEpochs().isEmpty();
    }

    /** The caller must send the new {@link #getReportNumber} to the lanes. */
    public CompletableFuture<Boolean> addRequest(JobRecord job) {
        reportNumber = context.allocateRequestId();
        var request = new Request(reportNumber, job.attempt().number());
        requests.add(request);
        return request.result;
    }

    public boolean hasRequest() {
        requests.removeIf(request -> request.result.isDone());
        return !requests.isEmpty();
    }

    /** Returns whether a request has just got the answers of all lanes. */
    public boolean collectAnswers(CheckpointTracker tracker) {
        boolean isAnswered = false;
        for (Request request : requests) {
            if (request.committedEpochs == null
                    && tracker.getAttempt() == request.attempt
                    && tracker.getWorkers().stream().allMatch(lane -> lane.reportNumber >= request.reportNumber)) {
                request.committedEpochs = tracker.getWorkers().stream()
                        .mapToLong(lane -> lane.committedEpoch)
                        .toArray();
                isAnswered = true;
            }
        }
        return isAnswered;
    }

    public void completeRequests(JobRecord job) {
        for (Request request : List.copyOf(requests)) {
            long[] epochs = request.committedEpochs;
            if (job.attempt().number() != request.attempt
                    || !job.mayHaveUnrecordedCommits()
                    || (epochs != null
                            && IntStream.range(0, epochs.length)
                                    .allMatch(index -> job.getWorkerEpoch(index) >= epochs[index]))) {
                request.result.complete(true);
            }
        }
    }

    public void failRequests(RuntimeException cause) {
        requests.forEach(request -> request.result.completeExceptionally(cause));
    }
}
