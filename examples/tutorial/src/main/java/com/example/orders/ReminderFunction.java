package com.example.orders;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import java.time.Duration;
import java.util.List;

/** Emits a reminder for each order that is not paid within the timeout. The key is the order id. */
final class ReminderFunction implements KeyedFunction<String, OrderEvent, Reminder> {
    static final Duration PAYMENT_TIMEOUT = Duration.ofMinutes(15);

    private static final ValueState<Long> PAYMENT_TIME =
            ValueState.declare("payment-time", Serializers.LONG).withTtl(Duration.ofDays(1), time -> time);

    @Override
    public List<State<?>> getStates() {
        return List.of(PAYMENT_TIME);
    }

    @Override
    public Callback<Reminder> processRecord(String orderId, OrderEvent event, StateReader reader) {
        if (event.type() == OrderEvent.Type.PLACED) {
            return context -> context.setTimer(event.timeMillis() + PAYMENT_TIMEOUT.toMillis());
        }
        StateFuture<Long> paymentTime = reader.read(PAYMENT_TIME);
        return context -> {
            long earliestTime = Math.min(event.timeMillis(), paymentTime.getOrDefault(Long.MAX_VALUE));
            context.put(PAYMENT_TIME, earliestTime);
        };
    }

    @Override
    public Callback<Reminder> processTimer(String orderId, Timer timer, StateReader reader) {
        StateFuture<Long> paymentTime = reader.read(PAYMENT_TIME);
        return context -> {
            if (paymentTime.getOrDefault(Long.MAX_VALUE) > timer.timeMillis()) {
                context.emit(new Reminder(orderId, timer.timeMillis()));
            }
        };
    }
}
