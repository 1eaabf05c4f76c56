package io.keylane.examples.merchants;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import java.util.List;

/** Measures each merchant's streak of new cards. The result depends on the order of payments with different cards. */
final class MerchantFunction implements KeyedFunction<String, CardVisit, MerchantScore> {
    record History(long paymentCount, long newCardStreak) {}

    private static final ValueState<History> HISTORY =
            ValueState.declare("history", Serializers.forStrictRecord(History.class));

    @Override
    public List<State<?>> getStates() {
        return List.of(HISTORY);
    }

    @Override
    public Callback<MerchantScore> processRecord(String merchantId, CardVisit visit, StateReader reader) {
        StateFuture<History> stored = reader.read(HISTORY);
        return context -> {
            History previous = stored.getOrDefault(new History(0, 0));
            History history = new History(
                    previous.paymentCount() + 1, visit.visitCount() == 1 ? previous.newCardStreak() + 1 : 0);
            context.put(HISTORY, history);
            context.emit(new MerchantScore(visit, history.paymentCount(), history.newCardStreak()));
        };
    }
}
