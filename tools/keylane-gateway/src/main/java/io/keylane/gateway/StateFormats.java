package io.keylane.gateway;

import io.keylane.api.JobGraph;
import io.keylane.api.graph.Operation;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.state.State;
import io.keylane.gateway.RequestException.Code;
import io.keylane.node.StartupException;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.LookupMessage.LayoutVersion;
import io.keylane.stateclient.lookup.JobView;
import io.keylane.transfer.state.StateFormat;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Binds the serializers of the gateway's version of the job to the catalog of each checkpoint. Thread-safe. */
final class StateFormats {
    /** Each attempt adds entries, and only those of the last two are in use. */
    private static final int MAX_CACHED_COUNT = 4096;

    private record CacheKey(LayoutVersion version, int stateId) {}

    private final JobGraph graph;
    private final Set<List<String>> rollingNodeStates = new HashSet<>();
    private final Map<CacheKey, Supplier<StateFormat>> cache = new ConcurrentHashMap<>();

    StateFormats(JobGraph graph) {
        this.graph = graph;
        for (Operation.Process<?, ?, ?> process : graph.getOperations(Operation.Process.class)) {
            for (State<?> state : process.states()) {
                RollingState<?> owner = RollingState.findOwner(state);
                if (owner != null) {
                    rollingNodeStates.add(List.of(process.name(), owner.getNodeStateName()));
                }
            }
        }
    }

    /** Such a state is part of another, and has no name in lookups. */
    boolean isRollingNodeState(StateSchema schema) {
        return rollingNodeStates.contains(List.of(schema.operator(), schema.state()));
    }

    /** Throws {@link RequestException} if the job has removed the state, or stores what these classes would omit or misread. */
    StateFormat getFormat(JobView view, int stateId) {
        CacheKey key = new CacheKey(view.getVersion(), stateId);
        Supplier<StateFormat> format = cache.get(key);
        if (format == null) {
            if (cache.size() >= MAX_CACHED_COUNT) {
                cache.clear();
            }
            format = cache.computeIfAbsent(
                    key, unused -> bindFormat(view.getLayout().catalog(), stateId));
        }
        return format.get();
    }

    private Supplier<StateFormat> bindFormat(StateCatalog catalog, int stateId) {
        if (catalog.schemas().get(stateId).isRemoved()) {
            return () -> {
                throw new RequestException(
                        Code.UNAVAILABLE, "An upgrade of the job has removed a state during the lookup");
            };
        }
        try {
            StateFormat format = StateFormat.getCompleteFormat(graph, catalog, stateId);
            checkWindows(format.schema(), catalog.schemas().get(stateId));
            return () -> format;
        } catch (StartupException refusal) {
            return () -> {
                throw new RequestException(
                        Code.INCOMPATIBLE_FORMAT,
                        "Restart the gateway with the job's current version. " + refusal.getMessage());
            };
        }
    }

    /** The gateway computes the values of a rolling state, and what has expired, from its own declaration. */
    private static void checkWindows(StateSchema declared, StateSchema stored) {
        List<Long> windowMillis = declared.resolveMissedInput().windowMillis();
        List<Long> storedWindowMillis = stored.resolveMissedInput().windowMillis();
        if (windowMillis != null
                && (declared.ttlMillis() != stored.ttlMillis()
                        || (storedWindowMillis != null && !storedWindowMillis.equals(windowMillis)))) {
            throw new StartupException(
                    "Rolling state '%s' has windowMillis=%s and ttlMillis=%d, but windowMillis=%s and ttlMillis=%d in the checkpoint"
                            .formatted(
                                    stored.state(),
                                    windowMillis,
                                    declared.ttlMillis(),
                                    storedWindowMillis == null ? "unknown" : storedWindowMillis,
                                    stored.ttlMillis()));
        }
    }
}
