package io.keylane.storage.seal;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.SealMessage;
import io.keylane.protocol.message.SealMessage.FenceRequest;
import io.keylane.protocol.message.SealMessage.FenceResponse;
import io.keylane.protocol.message.SealMessage.TermResponse;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.runtime.StorageContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gets one job's fences after the disk was opened. All responses follow the opening, because they repeat a random request id. So a leader whose
 * term a majority of them reports knows each seal that an earlier process has answered.
 *
 * <p>Thread ownership: the main loop.
 */
public final class FenceConfirmation {
    private final StorageContext context;
    private final JobReplica job;
    private final List<NodeEndpoint> coordinators;
    private final FenceRequest request;
    private final Map<String, TermResponse> termsByCoordinator = new HashMap<>();
    private @Nullable FenceResponse lastFences;
    private long nextRequestNanos;

    public FenceConfirmation(StorageContext context, JobReplica job, List<NodeEndpoint> coordinators) {
        this.context = context;
        this.job = job;
        this.coordinators = coordinators;
        this.request = new FenceRequest(
                job.getJobId(), context.getEnvironment().createRandom().nextLong());
        this.nextRequestNanos = context.getNanos();
    }

    /** Called periodically. */
    public void sendRequestsIfDue() {
        if (!job.getFences().isConfirmed() && context.getNanos() - nextRequestNanos >= 0) {
            nextRequestNanos =
                    context.getNanos() + context.getSettings().repair().delayNanos();
            coordinators.forEach(coordinator -> context.sendMessage(coordinator.name(), request));
        }
    }

    public void handleResponse(String coordinatorName, SealMessage response) {
        if (response.requestId() != request.requestId() || job.getFences().isConfirmed()) {
            return;
        } else if (response instanceof TermResponse term) {
            termsByCoordinator.put(coordinatorName, term);
        } else if (response instanceof FenceResponse fences
                && (lastFences == null
                        || fences.historyId() != lastFences.historyId()
                        || fences.term() >= lastFences.term())) {
            lastFences = fences;
        }
        if (lastFences != null && hasMajority(lastFences)) {
            job.confirmFences(lastFences.attempt(), lastFences.shardFences());
        }
    }

    private boolean hasMajority(FenceResponse fences) {
        return termsByCoordinator.values().stream()
                        .filter(term -> term.historyId() == fences.historyId() && term.term() == fences.term())
                        .count()
                > coordinators.size() / 2;
    }
}
