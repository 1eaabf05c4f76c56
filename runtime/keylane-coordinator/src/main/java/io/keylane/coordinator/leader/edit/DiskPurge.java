package io.keylane.coordinator.leader.edit;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.EditMessage.PurgeRequest;
import io.keylane.protocol.message.EditMessage.PurgeResponse;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.MessageHandler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Has storage nodes remove erased entries from their disks. First all of them rewrite the shards and delete their logs. A node may
 * afterwards copy a shard from one that has not finished, so they repeat that until a round finds no such shard.
 * Then, when no node can copy an old run from another any more, they overwrite their free space. Nodes that no longer
 * hold the shards take part too.
 *
 * <p>Thread ownership: the environment's main loop.
 */
public final class DiskPurge implements MessageHandler {
    private static final long REQUEST_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

    private final Environment environment;
    private final List<String> nodeNames;
    private final List<String> otherNodeNames;
    private final Map<String, String> waitReasonsByNode = new ConcurrentSkipListMap<>();
    private final CompletableFuture<Boolean> purged = new CompletableFuture<>();
    private PurgeRequest request;

    /** A node may have rewritten its shards for an earlier leader during the first round, so that is never the last. */
    private boolean hasRewritten = true;

    /** {@code otherNodeNames} are outside the job's placement, but may have held one of {@code deletedJobIds}. */
    public DiskPurge(
            Environment environment,
            int jobId,
            List<String> nodeNames,
            CheckpointId checkpoint,
            int[] shards,
            List<String> otherNodeNames,
            int[] deletedJobIds) {
        this.environment = environment;
        this.nodeNames = nodeNames;
        this.otherNodeNames = otherNodeNames;
        this.request =
                new PurgeRequest(environment.createRandom().nextLong(), jobId, checkpoint, shards, deletedJobIds);
    }

    /** The transport must know the nodes, and its handler pass on their responses. Cancelling the result ends the requests. */
    public CompletableFuture<Boolean> startPurge() {

        awaitAllNodes();
        sendRequests();
        return purged;
    }

    /** Any thread may call it. */
    public String getWaitReason() {
        return waitReasonsByNode.entrySet().stream()
                .map(entry -> "%s (%s)".formatted(entry.getKey(), entry.getValue()))
                .collect(Collectors.joining(", "));
    }

    @Override
    public void handleMessage(String senderName, Message message) {
        if (!(message instanceof PurgeResponse response) || response.purgeId() != request.purgeId()) {
            return;
        }
        hasRewritten |= response.hasRewritten();
        waitReasonsByNode.computeIfPresent(
                senderName, (name, previous) -> response.waitReason().isEmpty() ? null : response.waitReason());
        if (waitReasonsByNode.isEmpty() && request.shards().length == 0) {
            purged.complete(true);
        } else if (waitReasonsByNode.isEmpty()) {
            request = new PurgeRequest(
                    request.purgeId() + 1,
                    request.jobId(),
                    request.checkpoint(),
                    hasRewritten ? request.shards() : new int[0],
                    request.deletedJobIds());
            hasRewritten = false;
            awaitAllNodes();
        }
    }

    private void awaitAllNodes() {
        Stream.concat(nodeNames.stream(), otherNodeNames.stream())
                .forEach(name -> waitReasonsByNode.put(name, "an answer"));
    }

    private void sendRequests() {
        if (!purged.isDone()) {
            var otherRequest = new PurgeRequest(
                    request.purgeId(), 0, request.checkpoint(), request.shards(), request.deletedJobIds());
            waitReasonsByNode.keySet().forEach(name -> environment
                    .getTransport()
                    .sendMessage(name, otherNodeNames.contains(name) ? otherRequest : request));
            environment.getMainLoop().schedule(REQUEST_INTERVAL_NANOS, this::sendRequests);
        }
    }
}
