package io.keylane.chaos.check;

import fraudchecker.model.Hold;
import fraudchecker.model.JobParameters;
import fraudchecker.model.MerchantWindow;
import fraudchecker.model.PartitionModel;
import fraudchecker.model.StateVisitor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The entries that an export of the fraud job may contain, derived from the sequential model.
 *
 * <p>A timer or a TTL removes an entry when its key group's watermark reaches the entry's removal time. The export names
 * only the extremes of these watermarks, so an entry whose removal time lies between them is optional. A timer
 * can also have fired while the watermark is 1 ms below its time.
 */
final class ExpectedState implements StateVisitor {
    /** {@code state} is {@link #TIMER} for a timer, whose {@code mapKey} is its tag. */
    record EntryId(String operator, String key, String state, String mapKey) {
        boolean isTimer() {
            return state.equals(TIMER);
        }
    }

    /** @param partner the entry that must be present exactly if this one is: a timer's state, or the state's timer */
    record Entry(
            Map<String, Object> fields,
            long removalTime,
            @Nullable EntryId partner) {}

    static final String TIMER = "timer";
    private static final String CARD = "card";
    private static final String MERCHANT = "merchant";

    private final JobParameters parameters;
    private final long minWatermark;
    private final Map<EntryId, Entry> entries = new HashMap<>();
    private final Map<MerchantWindow.Key, MerchantWindow> windows = new HashMap<>();

    private ExpectedState(JobParameters parameters, long minWatermark) {
        this.parameters = parameters;
        this.minWatermark = minWatermark;
    }

    /** Returns the entries whose removal time is above {@code minWatermark}. */
    static Map<EntryId, Entry> collectEntries(
            List<PartitionModel> models, JobParameters parameters, long minWatermark) {
        ExpectedState state = new ExpectedState(parameters, minWatermark);
        models.forEach(model -> model.visitState(state));
        state.windows.values().forEach(state::addWindow);
        return state.entries;
    }

    @Override
    public void visitCard(Card card) {
        Map<String, Object> fields = Map.of(
                "sequence", card.sequence(),
                "digest", (long) (int) card.digest(),
                "clock", card.clock(),
                "balance", card.balance(),
                "settled_count", card.settledCount(),
                "settled_amount", card.settledAmount(),
                "last_country", card.lastCountry(),
                "last_event_lag_millis", card.clock() - card.lastEventTime(),
                "count1h", card.countBuckets(),
                "amount24h", card.amountBuckets());
        entries.put(new EntryId(CARD, card.cardId(), "profile", ""), new Entry(fields, Long.MAX_VALUE, null));
    }

    @Override
    public void visitHold(Hold hold) {
        if (hold.expiresAt() > minWatermark) {
            addWithTimer(
                    new EntryId(CARD, hold.cardId(), "holds", hold.eventId()),
                    Map.of("amount", hold.amount(), "expires_at", hold.expiresAt()),
                    hold.expiresAt());
        }
    }

    @Override
    public void visitTransaction(String cardId, String eventId, long refundable, long settledAt) {
        long expiry = getExpiry(settledAt);
        if (expiry > minWatermark) {
            entries.put(
                    new EntryId(CARD, cardId, "transactions", eventId),
                    new Entry(
                            Map.of("refundable", refundable, "settled_at", settledAt, "expiry", expiry), expiry, null));
        }
    }

    @Override
    public void visitSeenCard(String merchantId, String cardId, long seenAt) {
        long expiry = getExpiry(seenAt);
        if (expiry > minWatermark) {
            entries.put(
                    new EntryId(MERCHANT, merchantId, "seen-cards", cardId),
                    new Entry(Map.of("value", seenAt, "expiry", expiry), expiry, null));
        }
    }

    @Override
    public void visitWindow(MerchantWindow window) {
        if (getTimerTime(window) > minWatermark) {
            windows.merge(window.toKey(), window, MerchantWindow::addAggregates);
        }
    }

    private void addWindow(MerchantWindow window) {
        Map<String, Object> fields = Map.of(
                "count",
                window.count(),
                "amount",
                window.amount(),
                "refund_count",
                window.refundCount(),
                "new_card_count",
                window.newCardCount());
        addWithTimer(
                new EntryId(MERCHANT, window.merchantId(), "windows", Long.toString(window.windowStart())),
                fields,
                getTimerTime(window));
    }

    private void addWithTimer(EntryId id, Map<String, Object> fields, long time) {
        EntryId timerId = new EntryId(id.operator(), id.key(), TIMER, id.mapKey());
        entries.put(id, new Entry(fields, time, timerId));
        entries.put(timerId, new Entry(Map.of(TIMER, time), time, id));
    }

    private long getExpiry(long storedAt) {
        return storedAt + parameters.retentionMs() - 1;
    }

    private long getTimerTime(MerchantWindow window) {
        return window.windowStart() + parameters.windowMs() - 1;
    }
}
