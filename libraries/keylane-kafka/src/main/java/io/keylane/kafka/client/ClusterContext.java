package io.keylane.kafka.client;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What all connections to one cluster share. Thread-safe. */
final class ClusterContext {
    /** After each change, new sockets use freshly read credentials. */
    final AtomicInteger authenticationFailureCount = new AtomicInteger();

    /** After each change, all sockets are closed. */
    final AtomicInteger rebootstrapCount = new AtomicInteger();

    /** That of the first cluster that has answered. It never changes. */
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
