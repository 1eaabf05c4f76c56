package io.keylane.coordinator.leader.context;

import io.keylane.protocol.message.BackupMessage;
import io.keylane.protocol.message.BackupMessage.BackupPosition;
import io.keylane.protocol.message.ControlMessage.RegistrationRequest;
import io.keylane.protocol.message.HealthMessage;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.runtime.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays a leader's messages and admin responses while it has applied state that no storage node is known to have synced: the
 * state at its election, and each change of the cluster's record. Messages keep their order, so their receivers see only a
 * slow network. Each wait ends after {@link #SYNC_TIMEOUT}.
 */
public final class BackupBarrier {
    /**
     * A commit that waits for its backup also delays the later ones of all jobs, and the holders may never return. A leader
     * that alone is cut off from them loses its leadership sooner.
     */
    public static final Duration SYNC_TIMEOUT = Duration.ofSeconds(3);

    private static final Logger LOG = LoggerFactory.getLogger(BackupBarrier.class);

    private record PendingBackup(BackupPosition position, long startNanos) {}

    private record DelayedMessage(String nodeName, Message message) {}

    private final Transport transport;
    private final ObservedClock clock;
    private final List<PendingBackup> pendingBackups = new ArrayList<>();
    private final List<DelayedMessage> delayedMessages = new ArrayList<>();
    private final List<CompletableFuture<Boolean>> requests = new ArrayList<>();

    BackupBarrier(Transport transport, ObservedClock clock) {
        this.transport = transport;
        this.clock = clock;
    }

    public void requireBackup(BackupPosition position) {
        pendingBackups.add(new PendingBackup(position, clock.getNanos()));
    }

    public boolean isAwaitingAck(int jobId) {
        return pendingBackups.stream().anyMatch(pending -> pending.position.jobId() == jobId);
    }

    void sendMessage(String nodeName, Message message) {
        boolean confirmsNoCommit = message instanceof BackupMessage
                || message instanceof RegistrationRequest
                || message instanceof HealthMessage;
        if (pendingBackups.isEmpty() || confirmsNoCommit) {
            transport.sendMessage(nodeName, message);
        } else {
            delayedMessages.add(new DelayedMessage(nodeName, message));
        }
    }

    public CompletableFuture<Boolean> awaitBackups() {
        CompletableFuture<Boolean> request = new CompletableFuture<>();
        requests.add(request);
        releaseIfSynced();
        return request;
    }

    public void handleAck(BackupPosition synced) {
        pendingBackups.removeIf(
                pending -> pending.position.jobId() == synced.jobId() && synced.includes(pending.position));
        releaseIfSynced();
    }

    /** Ends the waits that have timed out, and those for a job id that does not satisfy {@code hasBackup} any more. */
    public void expireWaits(IntPredicate hasBackup) {
        pendingBackups.removeIf(pending -> !hasBackup.test(pending.position.jobId()));
        while (!pendingBackups.isEmpty() && clock.hasElapsed(pendingBackups.get(0).startNanos, SYNC_TIMEOUT)) {
            LOG.warn(
                    "No storage node has synced the backup at {} within {} s; continuing without it",
                    pendingBackups.remove(0).position,
                    SYNC_TIMEOUT.toSeconds());
        }
        releaseIfSynced();
    }

    public void failRequests(RuntimeException cause) {
        requests.forEach(request -> request.completeExceptionally(cause));
    }

    private void releaseIfSynced() {
        if (pendingBackups.isEmpty()) {
            delayedMessages.forEach(delayed -> transport.sendMessage(delayed.nodeName, delayed.message));
            delayedMessages.clear();
            requests.forEach(request -> request.complete(true));
            requests.clear();
        }
    }
}
