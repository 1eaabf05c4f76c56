package io.keylane.examples.fraud.card;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.examples.fraud.card.Score.Status;
import io.keylane.examples.fraud.payment.Payment;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies each payment to its card and emits its score. Holds and transactions are stored under their event id. */
public final class CardFunction implements KeyedFunction<String, Payment, Score> {
    public static final SideOutput<ExpiredHold> EXPIRED_HOLDS = new SideOutput<>("expired-holds");

    private record Hold(long amount, long expiresAt) {}

    private record Transaction(long refundable, long settledAt) {}

    private static final ValueState<CardProfile> PROFILE =
            ValueState.declare("profile", Serializers.forRecord(CardProfile.class));
    private static final MapState<String, Hold> HOLDS =
            MapState.declare("holds", Serializers.STRING, Serializers.forRecord(Hold.class));
    private static final MapState<String, Transaction> TRANSACTIONS_WITHOUT_TTL =
            MapState.declare("transactions", Serializers.STRING, Serializers.forRecord(Transaction.class));

    private final long holdTimeoutMillis;
    private final long retentionMillis;
    private final MapState<String, Transaction> transactions;

    public CardFunction(long holdTimeoutMillis, long retentionMillis) {
        this.holdTimeoutMillis = holdTimeoutMillis;
        this.retentionMillis = retentionMillis;
        transactions = TRANSACTIONS_WITHOUT_TTL.withTtl(Duration.ofMillis(retentionMillis), Transaction::settledAt);
    }

    @Override
    public List<State<?>> getStates() {
        return List.of(PROFILE, HOLDS, transactions);
    }

    @Override
    public Callback<Score> processRecord(String cardId, Payment payment, StateReader reader) {
        StateFuture<CardProfile> profile = reader.read(PROFILE);
        return switch (payment.type()) {
            case PURCHASE -> context -> emitScore(payment, settlePayment(payment, context), profile, context);
            case AUTHORIZATION -> context -> emitScore(payment, openHold(payment, context), profile, context);
            case CAPTURE -> {
                StateFuture<Hold> hold = reader.read(HOLDS, payment.referenceId());
                yield context -> emitScore(payment, captureHold(payment, hold.get(), context), profile, context);
            }
            case REFUND -> {
                StateFuture<Transaction> original = reader.read(transactions, payment.referenceId());
                yield context -> emitScore(payment, applyRefund(payment, original.get(), context), profile, context);
            }
        };
    }

    @Override
    public Callback<Score> processTimer(String cardId, Timer timer, StateReader reader) {
        String eventId = timer.tag();
        StateFuture<Hold> storedHold = reader.read(HOLDS, eventId);
        return context -> {
            Hold hold = storedHold.get();
            // The times differ if a later authorization reused the event id.
            if (hold != null && hold.expiresAt() == timer.timeMillis()) {
                context.remove(HOLDS, eventId);
                context.emit(EXPIRED_HOLDS, new ExpiredHold(cardId, eventId, hold.amount(), hold.expiresAt()));
            }
        };
    }

    private Status settlePayment(Payment payment, KeyContext<Score> context) {
        context.put(transactions, payment.eventId(), new Transaction(payment.amount(), payment.eventTime()));
        return Status.APPLIED;
    }

    private Status openHold(Payment payment, KeyContext<Score> context) {
        long expiresAt = payment.eventTime() + holdTimeoutMillis;
        context.put(HOLDS, payment.eventId(), new Hold(payment.amount(), expiresAt));
        context.setTimer(expiresAt, payment.eventId());
        return Status.APPLIED;
    }

    private Status captureHold(Payment payment, @Nullable Hold hold, KeyContext<Score> context) {
        if (hold == null || payment.eventTime() >= hold.expiresAt()) {
            return Status.NO_HOLD;
        }
        context.remove(HOLDS, payment.referenceId());
        context.deleteTimer(hold.expiresAt(), payment.referenceId());
        return settlePayment(payment, context);
    }

    private Status applyRefund(Payment payment, @Nullable Transaction original, KeyContext<Score> context) {
        if (original == null || payment.eventTime() - original.settledAt() >= retentionMillis) {
            return Status.NO_PURCHASE;
        }
        if (payment.amount() > original.refundable()) {
            return Status.OVER_REFUND;
        }
        Transaction remainder = new Transaction(original.refundable() - payment.amount(), original.settledAt());
        context.put(transactions, payment.referenceId(), remainder);
        return Status.APPLIED;
    }

    private static void emitScore(
            Payment payment, Status status, StateFuture<CardProfile> profile, KeyContext<Score> context) {
        CardProfile previous = profile.getOrDefault(CardProfile.EMPTY);
        CardProfile updated = previous.applyPayment(payment, status);
        context.put(PROFILE, updated);
        context.emit(updated.computeScore(previous, payment, status));
    }
}
