package io.keylane.coordinator.leader;

import io.keylane.coordinator.state.Change.ReleasePin;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.RecoveryPoint;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.PinnedCheckpoint;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The pin requests and leases of one job. Pins are replicated; a new leader gives each a full lease. */
final class PinLeases {
    private final LeaderContext context;
    private final Queue<CompletableFuture<PinnedCheckpoint>> requests = new ArrayDeque<>();
    private final Map<CheckpointId, Long> expiryNanosByPin = new TreeMap<>();

    PinLeases(LeaderContext context) {
        this.context = context;
    }

    void addRequest(CompletableFuture<PinnedCheckpoint> request) {
        requests.add(request);
    }

    boolean hasRequest() {
        requests.removeIf(CompletableFuture::isDone);
        return !requests.isEmpty();
    }

    void failRequests(RuntimeException cause) {
        requests.forEach(request -> request.completeExceptionally(cause));
        requests.clear();
    }

    /** Gives the pinned checkpoint that has just completed to one request, so that no two clients share a lease. */
    void grantPin(JobRecord job) {
        if (hasRequest()) {
            RecoveryPoint point = job.recoveryPoint();
            requests.remove()
                    .complete(new PinnedCheckpoint(
                            job.jobId(),
                            point.checkpoint(),
                            point.positions(),
                            job.catalog(),
                            job.placement(),
                            point.keyGroupWatermarks()));
        }
    }

    void renewLease(JobRecord job, CheckpointId pin) {
        if (!job.pins().contains(pin) || isExpired(pin)) {
            throw new IllegalArgumentException("checkpoint=%s of job='%s' is not pinned; a lease lasts %d s"
                    .formatted(pin, job.name(), context.timeouts.pinLease().toSeconds()));
        }
        expiryNanosByPin.put(pin, computeExpiryNanos());
    }

    void endLease(CheckpointId pin) {
        expiryNanosByPin.put(pin, 0L);
    }

    /** Returns the release of a pin whose lease has ended, or null. */
    @Nullable
    ReleasePin planRelease(JobRecord job) {
        expiryNanosByPin.keySet().retainAll(job.pins());
        return job.pins().stream()
                .filter(this::isExpired)
                .findFirst()
                .map(ReleasePin::new)
                .orElse(null);
    }

    private boolean isExpired(CheckpointId pin) {
        return context.clock.getNanos() >= expiryNanosByPin.computeIfAbsent(pin, key -> computeExpiryNanos());
    }

    private long computeExpiryNanos() {
        return context.clock.getNanos() + context.timeouts.pinLease().toNanos();
    }
}
