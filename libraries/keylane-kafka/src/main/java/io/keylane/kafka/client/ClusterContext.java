package io.keylane.kafka.client;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/** What all connections to one cluster share. Thread-safe. */
final class ClusterContext {
    /** After each change, new sockets use freshly read credentials. */
    final AtomicInteger authenticationFailureCount = new AtomicInteger();

    /** After each change, all sockets are closed. */
    final AtomicInteger rebootstrapCount = new AtomicInteger();

    /** The one that most bootstrap servers have reported. It never changes. */
    private final AtomicReference<@Nullable String> clusterId = new AtomicReference<>();

    @Nullable
    String findClusterId() {
        return clusterId.get();
    }

    void setClusterId(String selectedId) {
        clusterId.compareAndSet(null, selectedId);
    }

    /** Is false until the id is set. Only bootstrap servers are called until then. */
    boolean isForeign(MetadataResponse response) {
        String expectedId = clusterId.get();
        return expectedId != null && !expectedId.equals(getClusterId(response));
    }

    static String getClusterId(MetadataResponse response) {
        return Objects.requireNonNullElse(response.clusterId(), "");
    }
}
