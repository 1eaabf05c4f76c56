package io.keylane.coordinator.leader;

import io.keylane.api.temporal.OrderingFunction;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.Failure;
import io.keylane.protocol.LogReplay;
import io.keylane.protocol.OperatorTiming;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The admin requests that wait until one job's log has a skipped record. */
final class SkipRequests {
    /** Each assignment and snapshot lists all of them. */
    private static final int MAX_SKIPPED_COUNT = 1000;

    /** How long a request waits for an ordered record to fail again. It is below the timeout of the command's request. */
    private static final Duration REPEATED_FAILURE_TIMEOUT = Duration.ofSeconds(5);

    private record Request(
            SkippedRecord record,
            String logVersion,
            boolean keepsCommittedEffects,
            long startNanos,
            CompletableFuture<SkippedRecord> response) {}

    private final LeaderContext context;
    private final List<Request> requests = new ArrayList<>();

    SkipRequests(LeaderContext context) {
        this.context = context;
    }

    /** See {@link Leader#skipRecord(String, String, int, long, String, boolean)} for the parameters. */
    CompletableFuture<SkippedRecord> addRequest(
            SkippedRecord record, String logVersion, boolean keepsCommittedEffects) {
        var request = new Request(
                record, logVersion, keepsCommittedEffects, context.clock.getNanos(), new CompletableFuture<>());
        requests.add(request);
        return request.response();
    }

    /** Answers the requests that {@code job} has applied or cannot apply, and returns the change for the next other one. */
    @Nullable
    Change planSkip(JobRecord job) {
        for (Request request : requests) {
            job.skippedRecords().stream()
                    .filter(skipped ->
                            skipped.describeLocation().equals(request.record().describeLocation()))
                    .forEach(request.response()::complete);
            String refusal = awaitsFailure(job, request) ? null : findRefusal(job, request);
            if (refusal != null) {
                request.response()
                        .completeExceptionally(new IllegalArgumentException(
                                "Cannot skip %s: %s".formatted(request.record().describeLocation(), refusal)));
            }
        }
        requests.removeIf(request -> request.response().isDone());
        return requests.stream()
                .filter(request -> !awaitsFailure(job, request))
                .findFirst()
                .map(request -> new Change.SkipRecord(request.record()))
                .orElse(null);
    }

    void failRequests(RuntimeException cause) {
        requests.forEach(request -> request.response().completeExceptionally(cause));
    }

    private static @Nullable String findRefusal(JobRecord job, Request request) {
        SkippedRecord record = request.record();
        List<SourcePosition> positions = job.recoveryPoint().positions();
        SourcePosition position =
                positions.stream().filter(record::isInPartition).findFirst().orElse(null);
        if (mayHavePassedOrderedRecord(job, request)) {
            return "it has not failed again, so the job may have applied it. Repeat the command if it does";
        } else if (position == null && !hasFailedAfterOrdering(job, record)) {
            return "the job's sources and their partition counts are "
                    + positions.stream()
                            .collect(
                                    Collectors.groupingBy(SourcePosition::source, TreeMap::new, Collectors.counting()));
        } else if (position != null && record.isCoveredBy(position) && !isUnapplied(job, request)) {
            return hasFailedInLog(job, record)
                    ? "an elastic checkpoint has logged it, and may have committed an effect on another key or a sink. Run 'keylane skip',"
                            + " which reads the log; with --keep-committed-effects, it skips only the unapplied effects"
                    : "the job has processed that partition "
                            + (position.hasEnded() ? "to its end" : "up to offset=" + position.offset());
        }
        return job.skippedRecords().size() < MAX_SKIPPED_COUNT
                ? null
                : "the job has skipped %d records, which is the limit; give it dead letters"
                        .formatted(MAX_SKIPPED_COUNT);
    }

    private static boolean isCovered(JobRecord job, SkippedRecord record) {
        return job.recoveryPoint().positions().stream().anyMatch(record::isCoveredBy);
    }

    /** A record may wait in the exchange log or in an ordering, although the checkpoint covers its offset. */
    private static boolean isUnapplied(JobRecord job, Request request) {
        return hasFailedAfterOrdering(job, request.record())
                || isInCurrentLog(job, request)
                || (request.keepsCommittedEffects() && hasFailedInLog(job, request.record()));
    }

    /** The last failure outlives its attempt, but a halted attempt has committed nothing since. It concerns only one effect of the record. */
    private static boolean hasFailedInLog(JobRecord job, SkippedRecord record) {
        return job.recoveryPoint().findPendingReplay() != null
                && findFailureOf(job, record) != null
                && !job.lifecycle().isActive();
    }

    /** Such a record has no position if other input has replaced its source. */
    private static boolean hasFailedAfterOrdering(JobRecord job, SkippedRecord record) {
        Failure failure = findFailureOf(job, record);
        return failure != null && followsOrdering(job, failure.operator());
    }

    /** The last failure outlives its attempt, so only a halt shows that an ordering still stores the record. */
    private static boolean mayHavePassedOrderedRecord(JobRecord job, Request request) {
        return job.lifecycle().isActive()
                && hasFailedAfterOrdering(job, request.record())
                && !isInCurrentLog(job, request)
                && job.recoveryPoint().positions().stream()
                        .filter(request.record()::isInPartition)
                        .allMatch(request.record()::isCoveredBy);
    }

    private static boolean isInCurrentLog(JobRecord job, Request request) {
        LogReplay replay = job.recoveryPoint().findPendingReplay();
        return replay != null && request.logVersion().equals(replay.computeVersion());
    }

    /** Returns whether the running attempt is about to show whether the record fails again. */
    private boolean awaitsFailure(JobRecord job, Request request) {
        if (mayHavePassedOrderedRecord(job, request)) {
            return !context.clock.hasElapsed(request.startNanos(), REPEATED_FAILURE_TIMEOUT);
        }
        return !isInCurrentLog(job, request)
                && job.lifecycle().isActive()
                && job.isReplaying()
                && findFailureOf(job, request.record()) != null
                && isCovered(job, request.record());
    }

    private static @Nullable Failure findFailureOf(JobRecord job, SkippedRecord record) {
        Failure failure = job.lifecycle().failure();
        return failure != null
                        && failure.source().equals(record.source())
                        && failure.partition() == record.partition()
                        && failure.offset() == record.offset()
                ? failure
                : null;
    }

    private static boolean followsOrdering(JobRecord job, String operator) {
        OperatorTiming timing = job.catalog().findTiming(operator);
        Set<String> predecessors =
                timing == null ? Set.of() : timing.predecessors().keySet();
        return job.storedCatalog().schemas().stream()
                .anyMatch(schema -> (schema.operator().equals(operator) || predecessors.contains(schema.operator()))
                        && schema.state().equals(OrderingFunction.RECORDS_STATE_NAME));
    }
}
