package io.keylane.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.JobGraph;
import io.keylane.gateway.ReaderTokens.Permissions;
import io.keylane.gateway.RequestException.Code;
import io.keylane.node.StartupException;
import io.keylane.stateclient.lookup.Lookup;
import io.keylane.stateclient.lookup.LookupClient;
import io.keylane.stateclient.lookup.LookupException;
import java.security.MessageDigest;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates and answers requests. Nothing of a request is logged. Thread-safe. */
final class GatewayRoutes {
    /** Answers a request whose head has been accepted. It does its own work on {@code executor}. */
    interface Handler {
        CompletableFuture<GatewayResponse> handleBody(byte[] body, MemoryBudget.Reservation memory, Executor executor);
    }

    /** The handler of a request without a valid token gets an empty body. */
    record Route(boolean isAuthenticated, Handler handler) {}

    private static final String ISOLATION_MESSAGE =
            "The gateway reaches neither a leading coordinator nor a storage node. After a rotation of the cluster's credentials, restart it";
    private static final String LOOKUP_PATH = "/v1/lookup";
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayRoutes.class);
    private static final String BEARER_PREFIX = "Bearer ";
    private static final GatewayResponse HEALTHY =
            new GatewayResponse(200, GatewayResponse.JSON_TYPE, "{\"status\":\"OK\"}".getBytes(UTF_8));

    private final LookupClient client;
    private final ReaderTokens tokens;
    private final @Nullable String monitorToken;
    private final StateFormats formats;
    private final LookupPlanner planner;
    private final ResultRenderer renderer;
    private final GatewayMeters meters;
    private final AtomicBoolean isIsolationLogged = new AtomicBoolean();
    private final Set<Class<?>> loggedFailureTypes = ConcurrentHashMap.newKeySet();

    /** {@code monitorToken} is null without TLS, because it also opens the nodes' ports. */
    GatewayRoutes(LookupClient client, JobGraph graph, ReaderTokens tokens, @Nullable String monitorToken) {
        this.client = client;
        this.tokens = tokens;
        this.monitorToken = monitorToken;
        this.formats = new StateFormats(graph);
        this.planner = new LookupPlanner(formats);
        this.renderer = new ResultRenderer(formats);
        this.meters = new GatewayMeters(client);
    }

    /** Throws {@link RequestException} for a request whose body need not be read. */
    Route selectRoute(String method, String path, String authorization) {
        byte[] token = authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                ? authorization.substring(BEARER_PREFIX.length()).strip().getBytes(UTF_8)
                : new byte[0];
        Route route =
                switch (path) {
                    case "/health" ->
                        new Route(false, (body, memory, executor) -> CompletableFuture.completedFuture(HEALTHY));
                    case "/ready" ->
                        new Route(false, (body, memory, executor) -> {
                            checkReadiness();
                            return CompletableFuture.completedFuture(HEALTHY);
                        });
                    case "/metrics" -> {
                        if (monitorToken == null || !MessageDigest.isEqual(monitorToken.getBytes(UTF_8), token)) {
                            authenticateReader(token);
                        }
                        yield new Route(
                                true,
                                (body, memory, executor) -> CompletableFuture.completedFuture(meters.scrapeMeters()));
                    }
                    case LOOKUP_PATH -> {
                        Permissions permissions = authenticateReader(token);
                        yield new Route(
                                true, (body, memory, executor) -> lookUpKeys(body, permissions, memory, executor));
                    }
                    default -> {
                        authenticateReader(token);
                        throw new RequestException(
                                Code.NOT_FOUND, "The paths are /v1/lookup, /metrics, /ready and /health");
                    }
                };
        if (!listMethods(path).contains(method)) {
            throw new RequestException(
                    Code.METHOD_NOT_ALLOWED,
                    "%s requires the method %s".formatted(path, String.join(" or ", listMethods(path))));
        }
        return route;
    }

    private void checkReadiness() {
        client.getLatestView();
        if (client.isIsolated()) {
            throw new RequestException(Code.UNAVAILABLE, ISOLATION_MESSAGE);
        }
    }

    static List<String> listMethods(String path) {
        return path.equals(LOOKUP_PATH) ? List.of("POST") : List.of("GET", "HEAD");
    }

    /** Counts {@code failure} and returns its response. */
    GatewayResponse reportFailure(Throwable failure) {
        Throwable cause = failure instanceof CompletionException
                ? Objects.requireNonNullElse(failure.getCause(), failure)
                : failure;
        RequestException refusal;
        if (cause instanceof RequestException known) {
            refusal = known;
        } else if (cause instanceof LookupException lookupFailure) {
            refusal = RequestException.fromLookupFailure(lookupFailure);
        } else {
            // The message of a serializer's exception may quote a key or value.
            String description = cause instanceof StartupException
                    ? String.valueOf(cause.getMessage())
                    : cause.getClass().getName();
            if (loggedFailureTypes.add(cause.getClass())) {
                LOGGER.error("A lookup failed with {} at {}", description, List.of(cause.getStackTrace()));
            }
            refusal = new RequestException(Code.INTERNAL_ERROR, "The lookup failed: " + description);
        }
        if (refusal.getCode() == Code.UNAVAILABLE) {
            boolean isIsolated = client.isIsolated();
            if (isIsolationLogged.getAndSet(isIsolated) != isIsolated && isIsolated) {
                LOGGER.warn(ISOLATION_MESSAGE);
            }
        }
        meters.recordError(refusal.getCode());
        return refusal.toResponse();
    }

    private Permissions authenticateReader(byte[] token) {
        Permissions permissions = tokens.findPermissions(token);
        if (permissions == null) {
            throw new RequestException(
                    Code.UNAUTHORIZED,
                    "The request needs the header 'Authorization: Bearer TOKEN' with a reader's token");
        }
        return permissions;
    }

    private CompletableFuture<GatewayResponse> lookUpKeys(
            byte[] body, Permissions permissions, MemoryBudget.Reservation memory, Executor executor) {
        long startNanos = System.nanoTime();
        Lookup lookup = planner.planLookup(LookupBody.parseBody(body), permissions, client.getLatestView());
        return new RollingLookups(client, formats, memory, executor)
                .readKeys(lookup)
                .thenApply(states -> {
                    byte[] json = renderer.renderResults(lookup, states, memory);
                    meters.recordLookup(states.size(), System.nanoTime() - startNanos);
                    return new GatewayResponse(200, GatewayResponse.JSON_TYPE, json);
                });
    }
}
