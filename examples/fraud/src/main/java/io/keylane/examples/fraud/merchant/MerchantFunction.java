package io.keylane.examples.fraud.merchant;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.examples.fraud.merchant.MerchantWindow.Totals;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Sums a merchant's events in tumbling windows, and counts the cards that it has not seen within the retention. */
public final class MerchantFunction implements KeyedFunction<String, MerchantEvent, MerchantWindow> {
    /** The open windows, by their start. Each has one timer, whose tag is that start. */
    private static final MapState<Long, Totals> WINDOWS =
            MapState.declare("windows", Serializers.LONG, Serializers.forRecord(Totals.class));

    private final long windowMillis;
    private final long retentionMillis;

    /** The event time at which each card last counted as new. */
    private final MapState<String, Long> seenCards;

    public MerchantFunction(long windowMillis, long retentionMillis) {
        this.windowMillis = windowMillis;
        this.retentionMillis = retentionMillis;
        seenCards = MapState.declare("seen-cards", Serializers.STRING, Serializers.LONG)
                .withTtl(Duration.ofMillis(retentionMillis), Long::longValue);
    }

    @Override
    public List<State<?>> getStates() {
        return List.of(WINDOWS, seenCards);
    }

    @Override
    public Callback<MerchantWindow> processRecord(String merchantId, MerchantEvent event, StateReader reader) {
        long windowStart = event.eventTime() / windowMillis * windowMillis;
        StateFuture<Totals> window = reader.read(WINDOWS, windowStart);
        StateFuture<Long> seenCard = reader.read(seenCards, event.cardId());
        return context -> {
            Long seenAt = seenCard.get();
            boolean isNewCard = seenAt == null || event.eventTime() - seenAt >= retentionMillis;
            if (isNewCard) {
                context.put(seenCards, event.cardId(), event.eventTime());
            }
            Totals totals = window.getOrDefault(Totals.EMPTY);
            if (totals.count() == 0) {
                context.setTimer(windowStart + windowMillis - 1, Long.toString(windowStart));
            }
            context.put(WINDOWS, windowStart, totals.addEvent(event, isNewCard));
        };
    }

    @Override
    public Callback<MerchantWindow> processTimer(String merchantId, Timer timer, StateReader reader) {
        long windowStart = Long.parseLong(timer.tag());
        StateFuture<Totals> window = reader.read(WINDOWS, windowStart);
        return context -> {
            Totals totals = Objects.requireNonNull(window.get());
            context.remove(WINDOWS, windowStart);
            context.emit(new MerchantWindow(merchantId, windowStart, totals));
        };
    }
}
