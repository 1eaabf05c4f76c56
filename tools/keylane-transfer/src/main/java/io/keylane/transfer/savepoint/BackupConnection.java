package io.keylane.transfer.savepoint;

import io.keylane.admin.ClusterAccess;
import io.keylane.node.ClientEnvironment;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.RepairMessage;
import io.keylane.protocol.runtime.MessageHandler;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Sends requests for one pinned checkpoint to the storage nodes, and waits for the responses. Thread-safe. */
final class BackupConnection implements MessageHandler, AutoCloseable {
    private static final long TIMEOUT_SECONDS = 30;

    private record OpenRequest(String nodeName, CompletableFuture<Optional<RepairMessage>> response) {}

    private final Set<String> unreachableNodes;
    private final long startNanos = System.nanoTime();
    private final ClientEnvironment environment;
    private final AtomicLong nextRequestId = new AtomicLong();
    private final Map<Long, OpenRequest> openRequests = new ConcurrentHashMap<>();

    /** A node that fails to answer is added to {@code unreachableNodes}, and gets no further request. */
    BackupConnection(ClusterAccess access, Placement placement, Set<String> unreachableNodes) {
        this.unreachableNodes = unreachableNodes;
        environment = ClientEnvironment.open(access.securityDirectory(), access.isTlsEnabled());
        placement.nodes().forEach(environment.getTransport()::registerEndpoint);
        environment.getTransport().setHandler(this);
    }

    long createRequestId() {
        return nextRequestId.incrementAndGet();
    }

    Duration getAge() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    /** Returns no response if the node is unreachable. */
    <T extends RepairMessage> Optional<T> sendRequest(String nodeName, RepairMessage request, Class<T> responseClass) {
        Optional<RepairMessage> response =
                unreachableNodes.contains(nodeName) ? Optional.empty() : exchangeMessages(nodeName, request);
        if (response.isEmpty()) {
            unreachableNodes.add(nodeName);
        }
        return response.map(responseClass::cast);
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
