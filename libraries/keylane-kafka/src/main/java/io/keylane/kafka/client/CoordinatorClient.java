package io.keylane.kafka.client;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.jspecify.annotations.Nullable;

/** Sends idempotent requests to the coordinator of one transactional id or consumer group, and follows it when it moves. */
public final class CoordinatorClient {
    private final FindCoordinatorRequest.CoordinatorType type;
    private final String key;
    private @Nullable Node coordinator;

    public CoordinatorClient(FindCoordinatorRequest.CoordinatorType type, String key) {
        this.type = type;
        this.key = key;
    }

    /** Repeats {@code request} until its response has no error. */
    public <T extends AbstractResponse> T callCoordinator(
            RetryLoop retries, AbstractRequest.Builder<?> request, Class<T> responseType) {
        for (; ; retries.waitBeforeRetry()) {
            Node node = coordinator == null ? findCoordinator(retries) : findBroker(retries, coordinator.id());
            coordinator = null;
            T response = node == null ? null : retries.callBroker(node, request, responseType);
            if (response != null) {
                Set<Errors> errors = new HashSet<>(response.errorCounts().keySet());
                errors.removeAll(Set.of(Errors.NONE, Errors.OPERATION_NOT_ATTEMPTED));
                if (errors.isEmpty()) {
                    coordinator = node;
                    return response;
                }
                // Any error may come from a former coordinator, so each retry looks the coordinator up again.
                errors.forEach(error -> retries.recordError(error, null));
            }
        }
    }

    @Nullable
    Node findCoordinator(RetryLoop retries) {
        var request = new FindCoordinatorRequest.Builder(
                new FindCoordinatorRequestData().setKeyType(type.id()).setCoordinatorKeys(List.of(key)));
        var result = retries.callAnyBroker(request, FindCoordinatorResponse.class)
                .coordinators()
                .get(0);
        if (result.errorCode() != Errors.NONE.code()) {
            retries.recordError(Errors.forCode(result.errorCode()), null);
            return null;
        }
        return findBroker(retries, result.nodeId());
    }

    private static @Nullable Node findBroker(RetryLoop retries, int nodeId) {
        return retries.getClient().getView().brokers().get(nodeId);
    }
}
