package io.keylane.kafka.client;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The id of the first cluster that has answered. It never changes. Thread-safe. */
final class ClusterIdentity {
    private final AtomicReference<@Nullable String> clusterId = new AtomicReference<>();

    @Nullable
    String findClusterId() {
        return clusterId.get();
    }

    /** Returns whether {@code reportedId} is the first id, or equals it. */
    boolean acceptClusterId(String reportedId) {
        return clusterId.compareAndSet(null, reportedId) || reportedId.equals(clusterId.get());
    }
}
