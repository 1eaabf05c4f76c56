package fraudchecker.model;

import fraudchecker.model.Score.Status;
import fraudchecker.model.TransactionTable.Transaction;
import fraudchecker.util.Utf8;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * The card operator, for the cards of one input partition.
 *
 * <p>Timers are not simulated. A CAPTURE at or after {@code expires_at} is NO_HOLD whether or not the timer has
 * fired, so the expired holds are the holds that are open at the end and due under the final watermark.
 */
public final class CardModel {
    private final JobParameters parameters;
    private final Map<String, CardState> cards = new Object2ObjectOpenHashMap<>();
    private final TransactionTable transactions = new TransactionTable();
    private final Map<String, Hold> openHoldsByEventId = new HashMap<>();
    private final List<Hold> racingHolds = new ArrayList<>();
    private final Map<String, String> internedCountries = new HashMap<>();

    CardModel(JobParameters parameters) {
        this.parameters = parameters;
    }

    CardState getCard(String cardId) {
        return cards.computeIfAbsent(cardId, CardState::new);
    }

    /** Applies steps 1 to 6 of the card operator. {@code watermark} is the partition's watermark before the event. */
    Score applyPayment(CardState card, Payment payment, long watermark) {
        card.sequence += 1;
        card.digest = (card.digest * 31 + computeCrc32(payment.eventId())) % (1L << 32);
        card.clock = Math.max(card.clock, payment.eventTime());

        boolean isUnusualAmount =
                card.settledCount >= 3 && payment.amount() > 3 * Math.floorDiv(card.settledAmount, card.settledCount);
        boolean isCountryChange = card.previousCountry != null
                && !card.previousCountry.equals(payment.country())
                && Math.abs(payment.eventTime() - card.previousEventTime) < 3_600_000;
        card.previousCountry = internedCountries.computeIfAbsent(payment.country(), country -> country);
        card.previousEventTime = payment.eventTime();

        Status status =
                switch (payment.type()) {
                    case PURCHASE -> settlePayment(card, payment);
                    case AUTHORIZATION -> openHold(card.cardId, payment);
                    case CAPTURE -> captureHold(card, payment, watermark);
                    case REFUND -> refundTransaction(card, payment, watermark);
                };

        long count1h = card.getCount1h();
        long amount24h = card.getAmount24h();
        long score = Math.min(300, 20 * count1h)
                + Math.min(100, Math.floorDiv(amount24h, 10_000))
                + (isUnusualAmount ? 250 : 0)
                + (isCountryChange ? 150 : 0)
                + (status != Status.APPLIED ? 200 : 0);
        return new Score(
                payment.eventId(),
                card.cardId,
                card.sequence,
                status,
                card.balance,
                count1h,
                amount24h,
                score,
                card.digest);
    }

    void visitState(StateVisitor visitor) {
        cards.values().forEach(card -> visitor.visitCard(card.describeCard()));
        openHoldsByEventId.values().forEach(visitor::visitHold);
        transactions.forEachTransaction((eventId, transaction) -> visitor.visitTransaction(
                transaction.card().cardId, eventId, transaction.refundable(), transaction.settledAt()));
    }

    /** Applies the event of a card whose other state is not modeled. Holds do not depend on that state. */
    void applyToHolds(Payment payment, long watermark) {
        if (payment.type() == PaymentType.AUTHORIZATION) {
            openHold(payment.cardId(), payment);
        } else if (payment.type() == PaymentType.CAPTURE) {
            closeHold(payment, watermark);
        }
    }

    public Collection<Hold> getOpenHolds() {
        return openHoldsByEventId.values();
    }

    /** Returns the holds whose timer may have fired before the late CAPTURE that closed them in this model. */
    public List<Hold> getRacingHolds() {
        return racingHolds;
    }

    private Status settlePayment(CardState card, Payment payment) {
        card.addSettlement(payment.eventTime(), payment.amount());
        transactions.putTransaction(payment.eventId(), new Transaction(card, payment.eventTime(), payment.amount()));
        return Status.APPLIED;
    }

    private Status openHold(String cardId, Payment payment) {
        long expiresAt = payment.eventTime() + parameters.holdTimeoutMs();
        openHoldsByEventId.put(payment.eventId(), new Hold(cardId, payment.eventId(), payment.amount(), expiresAt));
        return Status.APPLIED;
    }

    private Status captureHold(CardState card, Payment payment, long watermark) {
        Hold hold = closeHold(payment, watermark);
        if (hold == null) {
            return Status.NO_HOLD;
        }
        if (hold.expiresAt() <= watermark) {
            card.deterministic = false;
        }
        return settlePayment(card, payment);
    }

    /** Returns the hold that the CAPTURE {@code payment} has closed, or null. */
    private @Nullable Hold closeHold(Payment payment, long watermark) {
        Hold hold = openHoldsByEventId.get(payment.referenceId());
        if (hold == null || !hold.cardId().equals(payment.cardId()) || payment.eventTime() >= hold.expiresAt()) {
            return null;
        }
        if (hold.expiresAt() <= watermark) {
            racingHolds.add(hold);
        }
        openHoldsByEventId.remove(payment.referenceId());
        return hold;
    }

    private Status refundTransaction(CardState card, Payment payment, long watermark) {
        String referenceId = Objects.requireNonNull(payment.referenceId());
        Transaction transaction = transactions.findTransaction(referenceId);
        if (transaction == null
                || transaction.card() != card
                || payment.eventTime() - transaction.settledAt() >= parameters.retentionMs()) {
            return Status.NO_PURCHASE;
        }
        if (parameters.isDeletable(transaction.settledAt(), watermark)) {
            card.deterministic = false;
        }
        if (payment.amount() > transaction.refundable()) {
            return Status.OVER_REFUND;
        }
        transactions.putTransaction(
                referenceId,
                new Transaction(card, transaction.settledAt(), transaction.refundable() - payment.amount()));
        card.balance -= payment.amount();
        return Status.APPLIED;
    }

    private static long computeCrc32(String text) {
        CRC32 crc = new CRC32();
        crc.update(Utf8.encodeText(text));
        return crc.getValue();
    }
}
