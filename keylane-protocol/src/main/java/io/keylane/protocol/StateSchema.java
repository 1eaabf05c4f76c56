package io.keylane.protocol;

import io.keylane.api.JobGraph;
import io.keylane.api.graph.Operation;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import java.util.ArrayList;
import java.util.List;

/**
 * Describes one state of a keyed operator, or the operator's timers.
 *
 * @param state the state name; empty for {@link Kind#TIMERS}
 * @param mapKeyFormat empty unless the kind is {@link Kind#MAP}
 * @param valueFormat empty for {@link Kind#TIMERS}
 */
public record StateSchema(
        String operator, String state, Kind kind, String keyFormat, String mapKeyFormat, String valueFormat) {
    /** The ordinals are stored. */
    public enum Kind {
        TIMERS,
        VALUE,
        MAP
    }

    /** Returns the schemas of all keyed operators of {@code graph}. */
    public static List<StateSchema> describeGraph(JobGraph graph) {
        List<StateSchema> schemas = new ArrayList<>();
        for (Operation.Process<?, ?, ?> process : graph.getOperations(Operation.Process.class)) {
            String keyFormat = process.keySerializer().getFormat();
            schemas.add(new StateSchema(process.name(), "", Kind.TIMERS, keyFormat, "", ""));
            for (State<?> state : process.states()) {
                String mapKeyFormat = state instanceof MapState<?, ?> map
                        ? map.getKeySerializer().getFormat()
                        : "";
                schemas.add(new StateSchema(
                        process.name(),
                        state.getName(),
                        state instanceof MapState ? Kind.MAP : Kind.VALUE,
                        keyFormat,
                        mapKeyFormat,
                        state.getValueSerializer().getFormat()));
            }
        }
        return schemas;
    }
}
