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
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Delays a leader's messages and admin responses while it has applied state whose backup is not known to be synced: the
 * state at its election, each change of the cluster's record, and a commit whose backup is late. The cluster's record
 * delays all of them, and a job only its own. A job's messages keep their order, so their receivers see only a slow or lossy network.
 */
public final class BackupBarrier {
    /** The job id of the cluster's record, and of the messages that reveal no job's commit. */
    public static final int CLUSTER_ID = 0;

    /** A backup that a node has not acknowledged for this long is sent again. */
    public static final Duration ACK_TIMEOUT = Duration.ofSeconds(1);

    /** Bounds the memory of a long wait. Each message is repeated while it is needed. */
    private static final Duration MAX_MESSAGE_DELAY = Duration.ofSeconds(10);

    private record DelayedMessage(int jobId, String nodeName, Message message, long startNanos) {}

    private record Request(int jobId, CompletableFuture<Boolean> result) {}

    private final Transport transport;
    private final ObservedClock clock;
    private final List<PendingBackup> pendingBackups = new ArrayList<>();
    private final List<DelayedMessage> delayedMessages = new ArrayList<>();
    private final List<Request> requests = new ArrayList<>();

    BackupBarrier(Transport transport, ObservedClock clock) {
        this.transport = transport;
        this.clock = clock;
    }

    public void requireBackup(PendingBackup pending) {
        pendingBackups.add(pending);
    }

    public boolean isAckOverdue(int jobId) {
        return streamPending(jobId).anyMatch(pending -> clock.hasElapsed(pending.startNanos, ACK_TIMEOUT));
    }

    public boolean isAwaitingAck(int jobId) {
        return streamPending(jobId).findAny().isPresent();
    }

    public boolean isAwaitingAck(int jobId, String nodeName) {
        return streamPending(jobId).anyMatch(pending -> !pending.isSyncedOn(nodeName));
    }

    void sendMessage(int jobId, String nodeName, Message message) {
        boolean confirmsNoCommit = message instanceof BackupMessage
                || message instanceof RegistrationRequest
                || message instanceof HealthMessage;
        if (confirmsNoCommit || isReleased(jobId)) {
            transport.sendMessage(nodeName, message);
        } else {
            delayedMessages.add(new DelayedMessage(jobId, nodeName, message, clock.getNanos()));
        }
    }

    public CompletableFuture<Boolean> awaitBackups(int jobId) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        if (isReleased(jobId)) {
            result.complete(true);
        } else {
            requests.add(new Request(jobId, result));
        }
        return result;
    }

    public void handleAck(String nodeName, BackupPosition synced) {
        pendingBackups.forEach(pending -> pending.handleAck(nodeName, synced));
    }

    /** Ends the waits that have their quorum. Calls {@code syncHandler} with each such job id, before its messages leave. */
    public void releaseSynced(IntConsumer syncHandler) {
        List<PendingBackup> synced =
                pendingBackups.stream().filter(PendingBackup::isSynced).toList();
        if (synced.isEmpty()) {
            return;
        }
        pendingBackups.removeAll(synced);
        synced.stream()
                .mapToInt(pending -> pending.position.jobId())
                .distinct()
                .filter(jobId -> !isAwaitingAck(jobId))
                .forEach(syncHandler);
        delayedMessages.stream()
                .filter(delayed -> isReleased(delayed.jobId))
                .forEach(delayed -> transport.sendMessage(delayed.nodeName, delayed.message));
        delayedMessages.removeIf(delayed -> isReleased(delayed.jobId));
        List.copyOf(requests).stream()
                .filter(request -> isReleased(request.jobId))
                .forEach(request -> request.result.complete(true));
    }

    /** Ends the waits for a job id that does not satisfy {@code hasBackup} any more, and drops outdated messages. */
    public void expireWaits(IntPredicate hasBackup) {
        List.copyOf(pendingBackups).stream()
                .mapToInt(pending -> pending.position.jobId())
                .filter(hasBackup.negate())
                .forEach(this::cancelWaits);
        delayedMessages.removeIf(delayed -> clock.hasElapsed(delayed.startNanos, MAX_MESSAGE_DELAY));
        requests.removeIf(request -> request.result.isDone());
    }

    /** Drops all that waits for a state of {@code jobId} that will get no backup. */
    public void cancelWaits(int jobId) {
        pendingBackups.removeIf(pending -> pending.position.jobId() == jobId);
        delayedMessages.removeIf(delayed -> delayed.jobId == jobId);
        List.copyOf(requests).stream()
                .filter(request -> request.jobId == jobId)
                .forEach(request -> request.result.completeExceptionally(new IllegalStateException(
                        "The state of jobId=%d was replaced before its backup was synced".formatted(jobId))));
    }

    public void failRequests(RuntimeException cause) {
        requests.forEach(request -> request.result.completeExceptionally(cause));
    }

    private boolean isReleased(int jobId) {
        return pendingBackups.isEmpty() || !(isAwaitingAck(CLUSTER_ID) || isAwaitingAck(jobId));
    }

    private Stream<PendingBackup> streamPending(int jobId) {
        return pendingBackups.stream().filter(pending -> pending.position.jobId() == jobId);
    }
}
