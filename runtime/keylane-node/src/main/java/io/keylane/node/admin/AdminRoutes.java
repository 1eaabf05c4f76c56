package io.keylane.node.admin;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps authenticated requests to handlers, and their results and exceptions to responses. Thread-safe. */
final class AdminRoutes {
    private static final Logger LOGGER = LoggerFactory.getLogger(AdminRoutes.class);

    private final Map<String, AdminHandler> handlers = new ConcurrentHashMap<>();
    private volatile boolean isStarted;

    AdminRoutes() {
        addRoute("GET", "/health", parameters -> AdminResponse.ofJson(200, "{\"status\":\"OK\"}"));
    }

    void addRoute(String method, String path, AdminHandler handler) {
        if (handlers.putIfAbsent(method + " " + path, handler) != null) {
            throw new IllegalArgumentException("Route %s %s already has a handler".formatted(method, path));
        }
    }

    void markStarted() {
        isStarted = true;
    }

    /** May block. */
    AdminResponse handleRequest(String method, String uri) {
        if (!isStarted) {
            return AdminResponse.ofError(503, "The node is starting");
        }
        try {
            QueryStringDecoder query =
                    QueryStringDecoder.builder().semicolonIsNormalChar(true).build(uri);
            AdminHandler handler = handlers.get(method + " " + query.path());
            if (handler == null) {
                return AdminResponse.ofError(404, "This node has no route %s %s".formatted(method, query.path()));
            }
            Object result = handler.handleRequest(getSingleValues(query.parameters()));
            return result instanceof AdminResponse response
                    ? response
                    : AdminResponse.ofJson(200, AdminJson.MAPPER.writeValueAsString(result));
        } catch (Exception exception) {
            return mapFailure(exception);
        }
    }

    private static Map<String, String> getSingleValues(Map<String, List<String>> parameters) {
        Map<String, String> singleValues = new LinkedHashMap<>();
        parameters.forEach((name, values) -> {
            if (values.size() > 1) {
                throw new IllegalArgumentException(
                        "Parameter %s occurs %d times, expected once".formatted(name, values.size()));
            }
            singleValues.put(name, values.get(0));
        });
        return singleValues;
    }

    private static AdminResponse mapFailure(Throwable failure) {
        // Handlers usually wait for a future that another loop completes.
        if ((failure instanceof ExecutionException || failure instanceof CompletionException)
                && failure.getCause() != null) {
            return mapFailure(failure.getCause());
        }
        String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        if (failure instanceof IllegalArgumentException) {
            return AdminResponse.ofError(400, message);
        }
        if (failure instanceof IllegalStateException) {
            return AdminResponse.ofError(503, message);
        }
        LOGGER.warn("An admin request failed", failure);
        return AdminResponse.ofError(500, message);
    }
}
