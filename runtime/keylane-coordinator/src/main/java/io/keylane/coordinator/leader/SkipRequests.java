package io.keylane.coordinator.leader;

import io.keylane.api.temporal.OrderingFunction;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.Failure;
import io.keylane.protocol.OperatorTiming;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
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

    private record Request(SkippedRecord record, CompletableFuture<SkippedRecord> response) {}

    private final List<Request> requests = new ArrayList<>();

    CompletableFuture<SkippedRecord> addRequest(SkippedRecord record) {
        var request = new Request(record, new CompletableFuture<>());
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
            String refusal = findRefusal(job, request.record());
            if (refusal != null) {
                request.response()
                        .completeExceptionally(new IllegalArgumentException(
                                "Cannot skip %s: %s".formatted(request.record().describeLocation(), refusal)));
            }
        }
        requests.removeIf(request -> request.response().isDone());
        return requests.isEmpty() ? null : new Change.SkipRecord(requests.get(0).record());
    }

    void failRequests(RuntimeException cause) {
        requests.forEach(request -> request.response().completeExceptionally(cause));
    }

    private static @Nullable String findRefusal(JobRecord job, SkippedRecord record) {
        List<SourcePosition> positions = job.recoveryPoint().positions();
        SourcePosition position =
                positions.stream().filter(record::isInPartition).findFirst().orElse(null);
        if (position == null) {
            return "the job's sources and their partition counts are "
                    + positions.stream()
                            .collect(
                                    Collectors.groupingBy(SourcePosition::source, TreeMap::new, Collectors.counting()));
        } else if ((position.hasEnded() || record.offset() < position.offset()) && !mayBeStored(job, record)) {
            return "the job has processed that partition "
                    + (position.hasEnded() ? "to its end" : "up to offset=" + position.offset());
        }
        return job.skippedRecords().size() < MAX_SKIPPED_COUNT
                ? null
                : "the job has skipped %d records, which is the limit; give it dead letters"
                        .formatted(MAX_SKIPPED_COUNT);
    }

    /** The record that has failed the job may wait in the exchange log or in an ordering, although the checkpoint covers its offset. */
    private static boolean mayBeStored(JobRecord job, SkippedRecord record) {
        Failure failure = job.lifecycle().failure();
        return failure != null
                && (!job.recoveryPoint().isAligned() || followsOrdering(job, failure.operator()))
                && failure.partition() == record.partition()
                && failure.offset() == record.offset();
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
