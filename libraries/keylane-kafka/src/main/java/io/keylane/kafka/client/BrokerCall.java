package io.keylane.kafka.client;

import java.util.Collection;
import java.util.function.Consumer;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.jspecify.annotations.Nullable;

/** One request to one broker. It ends with a response, or without one after a disconnect or {@code request.timeout.ms}. */
public final class BrokerCall {
    private final Node node;
    private final AbstractRequest.Builder<?> request;
    private final Consumer<AbstractResponse> responseListener;
    private @Nullable ClientResponse response;
    private @Nullable KafkaException refusal;
    private boolean isDone;

    BrokerCall(Node node, AbstractRequest.Builder<?> request) {
        this(node, request, response -> {});
    }

    BrokerCall(Node node, AbstractRequest.Builder<?> request, Consumer<AbstractResponse> responseListener) {
        this.responseListener = responseListener;
        this.node = node;
        this.request = request;
    }

    public Node getNode() {
        return node;
    }

    AbstractRequest.Builder<?> getRequest() {
        return request;
    }

    public boolean isDone() {
        return isDone;
    }

    /** Returns whether there are {@code candidates}, and this call's node is none of them. */
    boolean isReplacedBy(Collection<Node> candidates) {
        return !candidates.isEmpty() && !candidates.contains(node);
    }

    boolean hasResponse() {
        return response != null && response.hasResponse();
    }

    /** See {@link BrokerConnection#findRefusal}. */
    @Nullable
    KafkaException findRefusal() {
        return refusal;
    }

    void failCall(@Nullable KafkaException failure) {
        refusal = failure;
        completeCall(null);
    }

    void completeCall(@Nullable ClientResponse clientResponse) {
        response = clientResponse;
        isDone = true;
        if (clientResponse != null && clientResponse.hasResponse()) {
            responseListener.accept(clientResponse.responseBody());
        }
    }

    /** Returns null if the call ended without a response; the broker may have executed it nevertheless. */
    public <T extends AbstractResponse> @Nullable T getResponse(Class<T> type) {
        if (response != null && response.versionMismatch() != null) {
            throw response.versionMismatch();
        }
        return response == null ? null : type.cast(response.responseBody());
    }
}
