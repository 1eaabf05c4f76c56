package io.keylane.simulation;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.simulation.CustomJobCluster.Event;
import java.util.List;

/** Emits the number of records that the key has had. */
final class RunningCount implements KeyedFunction<String, Event, String> {
    private static final ValueState<Long> TOTAL = ValueState.declare("total", Serializers.LONG);

    @Override
    public List<State<?>> getStates() {
        return List.of(TOTAL);
    }

    @Override
    public Callback<String> processRecord(String key, Event event, StateReader reader) {
        StateFuture<Long> total = reader.read(TOTAL);
        return context -> {
            long newTotal = total.getOrDefault(0L) + 1;
            context.put(TOTAL, newTotal);
            context.emit(Long.toString(newTotal));
        };
    }
}
