package io.keylane.protocol;

import io.keylane.api.JobGraph;
import io.keylane.api.graph.Operation;
import io.keylane.api.state.CollectionState;
import io.keylane.api.state.ListState;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import java.util.ArrayList;
import java.util.List;

/**
 * Describes one state of a keyed operator, or the operator's timers.
 *
 * @param state the state name; empty for {@link Kind#TIMERS}
 * @param mapKeyFormat empty unless the kind is {@link Kind#MAP} or {@link Kind#LIST}
 * @param valueFormat empty for {@link Kind#TIMERS}
 */
public record StateSchema(
        String operator, String state, Kind kind, String keyFormat, String mapKeyFormat, String valueFormat) {
    /** The ordinals are stored. */
    public enum Kind {
        TIMERS,
        /** A value, or the accumulator of a reducing or aggregating state. */
        VALUE,
        MAP,
        /** Stored like a map from the position of each element. */
        LIST
    }

    /** Returns the schemas of all keyed operators of {@code graph}. */
    public static List<StateSchema> describeGraph(JobGraph graph) {
        List<StateSchema> schemas = new ArrayList<>();
        for (Operation.Process<?, ?, ?> process : graph.getOperations(Operation.Process.class)) {
            String keyFormat = process.keySerializer().getFormat();
            schemas.add(new StateSchema(process.name(), "", Kind.TIMERS, keyFormat, "", ""));
            for (State<?> state : process.states()) {
                String mapKeyFormat = state instanceof CollectionState<?, ?> collection
                        ? collection.getKeySerializer().getFormat()
                        : "";
                schemas.add(new StateSchema(
                        process.name(),
                        state.getName(),
                        selectKind(state),
                        keyFormat,
                        mapKeyFormat,
                        state.getValueSerializer().getValueFormat()));
            }
        }
        return schemas;
    }

    private static Kind selectKind(State<?> state) {
        if (state instanceof ListState) {
            return Kind.LIST;
        }
        return state instanceof MapState ? Kind.MAP : Kind.VALUE;
    }
}
