package io.keylane.coordinator.leader.checkpoint;

import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.Change.AddPin;
import io.keylane.coordinator.state.Change.CompleteCheckpoint;
import io.keylane.coordinator.state.Change.ReleasePin;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.RecoveryPoint;
import io.keylane.protocol.CheckpointId;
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
 * completed one is pinned if it is aligned. Several clients may then share it, each with its own entry in the job's pins.
 */
public final class PinLeases {
    private record Request(CompletableFuture<PinnedCheckpoint> response, long arrivalNanos) {}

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

    public void addRequest(CompletableFuture<PinnedCheckpoint> response) {
        requests.add(new Request(response, context.clock.getNanos()));
    }

    public boolean hasRequest() {
        requests.removeIf(request -> request.response().isDone());
        return !requests.isEmpty();
    }

    public void failRequests(RuntimeException cause) {
        requests.forEach(request -> request.response().completeExceptionally(cause));
        requests.clear();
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
                && job.recoveryPoint().isAligned()
                && (!job.lifecycle().isActive()
                        || context.clock.hasElapsed(requests.element().arrivalNanos(), context.timeouts.proposal()));
        return isOverdue ? new AddPin() : null;
    }

    /** Gives a new pin to one request, or releases it if that has been cancelled. */
    private void grantPin(JobRecord job) {
        RecoveryPoint point = job.recoveryPoint();
        if (!hasRequest()) {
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
                job.storedCatalog(),
                job.placement(),
                point.keyGroupWatermarks(),
                point.getEventTime(),
                job.attempt().formerPartitionCounts());
    }
}
