package io.keylane.examples.merchants;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import java.util.List;

/** Counts each card's payments per merchant. */
final class CardFunction implements KeyedFunction<String, Payment, CardVisit> {
    private static final MapState<String, Long> VISIT_COUNTS =
            MapState.declare("visit-counts", Serializers.STRING, Serializers.LONG);

    @Override
    public List<State<?>> getStates() {
        return List.of(VISIT_COUNTS);
    }

    @Override
    public Callback<CardVisit> processRecord(String cardId, Payment payment, StateReader reader) {
        StateFuture<Long> stored = reader.read(VISIT_COUNTS, payment.merchantId());
        return context -> {
            long visitCount = stored.getOrDefault(0L) + 1;
            context.put(VISIT_COUNTS, payment.merchantId(), visitCount);
            context.emit(new CardVisit(payment, visitCount));
        };
    }
}
