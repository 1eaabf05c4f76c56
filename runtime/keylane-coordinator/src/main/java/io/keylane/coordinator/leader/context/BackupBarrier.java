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

/**
 * Delays a leader's messages and admin responses while it has applied state that no storage node is known to have synced: the
 * state at its election, each change of the cluster's record, and a commit whose backup is late. Messages keep their order,
 * so their receivers see only a slow or lossy network.
 */
public final class BackupBarrier {
    /** A backup that no node has acknowledged for this long is sent again, and to all storage nodes. */
    public static final Duration ACK_TIMEOUT = Duration.ofSeconds(1);

    /** Bounds the memory of a long wait. Each message is repeated while it is needed. */
    private static final Duration MAX_MESSAGE_DELAY = Duration.ofSeconds(10);

    private record PendingBackup(BackupPosition position, long startNanos) {}

    private record DelayedMessage(String nodeName, Message message, long startNanos) {}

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
        requireBackup(position, clock.getNanos());
    }

    public void requireBackup(BackupPosition position, long startNanos) {
        pendingBackups.add(new PendingBackup(position, startNanos));
    }

    public boolean isAckOverdue(int jobId) {
        return pendingBackups.stream()
                .anyMatch(pending ->
                        pending.position.jobId() == jobId && clock.hasElapsed(pending.startNanos, ACK_TIMEOUT));
    }

    public boolean isDelayingMessages() {
        return !pendingBackups.isEmpty();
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
            delayedMessages.add(new DelayedMessage(nodeName, message, clock.getNanos()));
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

    /** Ends the waits for a job id that does not satisfy {@code hasBackup} any more, and drops outdated messages. */
    public void expireWaits(IntPredicate hasBackup) {
        pendingBackups.removeIf(pending -> !hasBackup.test(pending.position.jobId()));
        delayedMessages.removeIf(delayed -> clock.hasElapsed(delayed.startNanos, MAX_MESSAGE_DELAY));
        requests.removeIf(CompletableFuture::isDone);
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
