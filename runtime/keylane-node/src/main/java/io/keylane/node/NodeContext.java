package io.keylane.node;

import io.keylane.node.admin.AdminHandler;
import io.keylane.node.config.Configuration;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.runtime.Environment;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a process offers its role. */
public interface NodeContext {
    Environment getEnvironment();

    Configuration getConfiguration();

    /** Returns the random identifier that all nodes of the cluster have. */
    String getClusterId();

    /** Returns the node's locked data directory, which is new or belongs to this cluster and node. */
    Path getDataDirectory();

    /** Returns whether a release before 0.3.0 has created the data directory. */
    boolean isDataFromEarlierRelease();

    /** Returns all coordinators, whose endpoints are registered with the transport. */
    List<NodeEndpoint> getCoordinators();

    MeterRegistry getMeterRegistry();

    /** Serves authenticated admin requests with this method and exact path. */
    void addAdminRoute(String method, String path, AdminHandler handler);

    /** Serves {@code GET /ready}. {@code check} runs on the main loop, and returns why the node is not ready, or null. */
    default void addReadinessCheck(Supplier<@Nullable String> check) {
        addAdminRoute("GET", "/ready", parameters -> {
            String reason = CompletableFuture.supplyAsync(
                            check, getEnvironment().getMainLoop())
                    .get(10, TimeUnit.SECONDS);
            if (reason != null) {
                throw new IllegalStateException(reason);
            }
            return Map.of("status", "READY");
        });
    }

    /** Logs {@code message} as the last line of the node's output, and ends the process with exit code 1. */
    void exitWithError(String message);
}
