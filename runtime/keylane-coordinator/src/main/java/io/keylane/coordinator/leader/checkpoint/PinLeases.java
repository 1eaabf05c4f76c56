package io.keylane.coordinator.leader.checkpoint;

import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.Change.AddPin;
import io.keylane.coordinator.state.Change.CompleteCheckpoint;
import io.keylane.coordinator.state.Change.ReleasePin;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.RecoveryPoint;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Failure;
import io.keylane.protocol.PinnedCheckpoint;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The pin requests and leases of one job. Pins are replicated; a new leader gives each a full lease.
 *
 * <p>A running job pins its next aligned checkpoint, which no replica can have passed. If none completes in time, the last
 * completed one is pinned if it is aligned, and no lane can have passed it. Several clients may then share it, each with its own entry in the job's pins.
 */
public final class PinLeases {
    private record Request(
            CompletableFuture<PinnedCheckpoint> response, boolean acceptsBlockedReplay, long arrivalNanos) {
        boolean acceptsCommit(JobRecord job) {
            return acceptsBlockedReplay ? job.isEditable() : job.recoveryPoint().isAligned();
        }
    }

    private final class Lease {
        long expiryNanos = computeExpiryNanos();

        /** The clients that have finished, and whose release is not yet committed. */
        int releaseCount;

        boolean isExpired() {
            return context.clock.getNanos() >= expiryNanos;
        }
    }

    private final LeaderContext context;
    private final Queue<Request> requests = new ArrayDeque<>();
    private final Map<CheckpointId, Lease> leases = new TreeMap<>();

    public PinLeases(LeaderContext context) {
        this.context = context;
    }

    /** See {@link JobRecord#isReplayBlocked} for {@code acceptsBlockedReplay}. */
    public void addRequest(CompletableFuture<PinnedCheckpoint> response, boolean acceptsBlockedReplay) {
        requests.add(new Request(response, acceptsBlockedReplay, context.clock.getNanos()));
    }

    public boolean hasRequest() {
        requests.removeIf(request -> request.response().isDone());
        return !requests.isEmpty();
    }

    public void failRequests(RuntimeException cause) {
        requests.forEach(request -> request.response().completeExceptionally(cause));
        requests.clear();
    }

    /** Fails the requests that no further commit of {@code job} can satisfy. */
    public void refuseRequests(JobRecord job, boolean hasWorkers) {
        if (job.recoveryPoint().isAligned() || job.mayHaveUnrecordedCommits() || !hasRequest()) {
            return;
        }
        Failure failure = job.lifecycle().failure();
        boolean canReplay = hasWorkers && !job.lifecycle().needsNewWorker();
        for (Request request : requests) {
            if (job.isReplayBlocked() && !request.acceptsBlockedReplay()) {
                request.response()
                        .completeExceptionally(new IllegalArgumentException(
                                ("job='%s' has no consistent state, because a record that its checkpoint has logged fails."
                                                + " Start a corrected version or %s, and repeat the command")
                                        .formatted(
                                                job.name(),
                                                failure == null
                                                                || failure.formatSkipCommand()
                                                                        .isEmpty()
                                                        ? "skip the record that 'keylane status' names once the job runs"
                                                        : "run '%s'".formatted(failure.formatSkipCommand()))));
            } else if (!canReplay && !request.acceptsCommit(job)) {
                request.response()
                        .completeExceptionally(new IllegalArgumentException(
                                ("job='%s' has ended at an unaligned checkpoint, so its stored state lacks logged records."
                                                + " Start a worker of the same job version, and repeat the command")
                                        .formatted(job.name())));
            }
        }
    }

    public void handleCommit(JobRecord job, Change change) {
        if (change instanceof AddPin || (change instanceof CompleteCheckpoint completion && completion.isPinned())) {
            grantPin(job);
        } else if (change instanceof ReleasePin release) {
            Lease lease = getLease(release.checkpoint());
            lease.releaseCount = Math.max(0, lease.releaseCount - 1);
        }
        leases.keySet().retainAll(job.pins());
    }

    public void renewLease(JobRecord job, CheckpointId pin) {
        if (!job.pins().contains(pin)
                || getLease(pin).isExpired()
                || getLease(pin).releaseCount >= Collections.frequency(job.pins(), pin)) {
            throw new IllegalArgumentException("checkpoint=%s of job='%s' is not pinned; a lease lasts %d s"
                    .formatted(pin, job.name(), context.timeouts.pinLease().toSeconds()));
        }
        getLease(pin).expiryNanos = computeExpiryNanos();
    }

    public void endLease(JobRecord job, CheckpointId pin) {
        if (job.pins().contains(pin)) {
            getLease(pin).releaseCount++;
        }
    }

    /** Returns the release of a pin whose lease has ended, a pin of the last checkpoint, or null. */
    public @Nullable Change planChange(JobRecord job) {
        for (CheckpointId pin : job.pins()) {
            if (getLease(pin).releaseCount > 0 || getLease(pin).isExpired()) {
                return new ReleasePin(pin);
            }
        }
        boolean isOverdue = hasRequest()
                && !job.mayHaveUnrecordedCommits()
                && requests.element().acceptsCommit(job)
                && (!job.lifecycle().isActive()
                        || context.clock.hasElapsed(requests.element().arrivalNanos(), context.timeouts.proposal()));
        return isOverdue ? new AddPin() : null;
    }

    /** Gives a new pin to one request, or releases it if that has been cancelled. */
    private void grantPin(JobRecord job) {
        RecoveryPoint point = job.recoveryPoint();
        if (!hasRequest() || !requests.element().acceptsCommit(job)) {
            endLease(job, point.checkpoint());
            return;
        }
        getLease(point.checkpoint()).expiryNanos = computeExpiryNanos();
        requests.remove().response().complete(describeCheckpoint(job));
    }

    private Lease getLease(CheckpointId pin) {
        return leases.computeIfAbsent(pin, unused -> new Lease());
    }

    private long computeExpiryNanos() {
        return context.clock.getNanos() + context.timeouts.pinLease().toNanos();
    }

    public static PinnedCheckpoint describeCheckpoint(JobRecord job) {
        RecoveryPoint point = job.recoveryPoint();
        return new PinnedCheckpoint(
                job.jobId(),
                job.instanceId(),
                job.attempt().streamCount(),
                point.checkpoint(),
                point.positions(),
                job.resolveStoredCatalog(),
                job.placement(),
                point.keyGroupWatermarks(),
                point.getEventTime(),
                job.attempt().formerPartitionCounts(),
                job.skippedRecords(),
                point.findPendingReplay());
    }
}
