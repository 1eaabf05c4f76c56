package io.keylane.transfer.savepoint;

import io.keylane.admin.ClusterAccess;
import io.keylane.node.ClientEnvironment;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.RepairMessage;
import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.PinnedDigestRequest;
import io.keylane.protocol.message.RepairMessage.PinnedDigestResponse;
import io.keylane.protocol.message.RepairMessage.PinnedRunRequest;
import io.keylane.protocol.message.RepairMessage.PinnedRunResponse;
import io.keylane.protocol.message.RunMessage.DigestScope;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.runtime.MessageHandler;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Sends requests for one pinned checkpoint to the storage nodes, and waits for the responses. Thread-safe. */
final class BackupConnection implements MessageHandler, AutoCloseable {
    private static final long TIMEOUT_SECONDS = 30;

    private record OpenRequest(String nodeName, CompletableFuture<Optional<RepairMessage>> response) {}

    private final TransferPlan plan;
    private final ClientEnvironment environment;
    private final AtomicLong nextRequestId = new AtomicLong();
    private final Map<Long, OpenRequest> openRequests = new ConcurrentHashMap<>();

    BackupConnection(ClusterAccess access, TransferPlan plan) {
        this.plan = plan;
        environment = ClientEnvironment.open(access.securityDirectory(), access.isTlsEnabled());
        plan.placement().nodes().forEach(environment.getTransport()::registerEndpoint);
        environment.getTransport().setHandler(this);
    }

    /** Returns no response if the node is unreachable. */
    Optional<PinnedRunResponse> sendRequest(String nodeName, int shard, @Nullable RunQuery query) {
        return exchangeMessages(
                        nodeName,
                        new PinnedRunRequest(
                                plan.jobId(),
                                nextRequestId.incrementAndGet(),
                                JobProgress.NONE,
                                plan.checkpoint(),
                                shard,
                                query))
                .map(PinnedRunResponse.class::cast);
    }

    /** Returns no response if the node is unreachable. */
    Optional<PinnedDigestResponse> requestDigest(String nodeName, int shard, byte[] fromKey) {
        return exchangeMessages(
                        nodeName,
                        new PinnedDigestRequest(
                                plan.jobId(),
                                nextRequestId.incrementAndGet(),
                                JobProgress.NONE,
                                plan.checkpoint(),
                                shard,
                                plan.expiryLimit(),
                                fromKey,
                                DigestScope.ALL_RUNS))
                .map(PinnedDigestResponse.class::cast);
    }

    private Optional<RepairMessage> exchangeMessages(String nodeName, RepairMessage message) {
        long requestId = message.requestId();
        OpenRequest request = new OpenRequest(nodeName, new CompletableFuture<>());
        openRequests.put(requestId, request);
        environment.getTransport().sendMessage(nodeName, message);
        Optional<RepairMessage> response = request.response
                .completeOnTimeout(Optional.empty(), TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        openRequests.remove(requestId);
        return response;
    }

    @Override
    public void handleMessage(String senderName, Message message) {
        if (message instanceof RepairMessage response) {
            OpenRequest request = openRequests.get(response.requestId());
            if (request != null) {
                request.response.complete(Optional.of(response));
            }
        }
    }

    @Override
    public void handleDisconnect(String nodeName) {
        openRequests.values().stream()
                .filter(request -> request.nodeName.equals(nodeName))
                .forEach(request -> request.response.complete(Optional.empty()));
    }

    @Override
    public void close() {
        environment.close();
    }
}
