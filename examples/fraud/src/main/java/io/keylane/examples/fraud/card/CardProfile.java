package io.keylane.examples.fraud.card;

import io.keylane.examples.fraud.payment.Payment;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32;

/**
 * The features of one card, stored as one value.
 *
 * @param digest an unsigned 32-bit number
 * @param clock the largest event time so far
 * @param lastEventLagMillis {@code clock} minus the time of the last event, which is smaller to store than that time
 */
record CardProfile(
        long sequence,
        int digest,
        long clock,
        long balance,
        long settledCount,
        long settledAmount,
        String lastCountry,
        long lastEventLagMillis,
        RollingSum count1h,
        RollingSum amount24h) {
    static final CardProfile EMPTY = new CardProfile(0, 0, 0, 0, 0, 0, "", 0, RollingSum.EMPTY, RollingSum.EMPTY);

    private static final long HOUR_MILLIS = 3_600_000;
    private static final RollingSum.Range LAST_HOUR = new RollingSum.Range(HOUR_MILLIS / 12, 12);
    private static final RollingSum.Range LAST_DAY = new RollingSum.Range(HOUR_MILLIS, 24);

    CardProfile applyPayment(Payment payment, Score.Status status) {
        long appliedAmount = status == Score.Status.APPLIED ? payment.amount() : 0;
        long balanceChange =
                switch (payment.type()) {
                    case PURCHASE, CAPTURE -> appliedAmount;
                    case REFUND -> -appliedAmount;
                    case AUTHORIZATION -> 0;
                };
        long newSettledAmount = Math.max(0, balanceChange);
        long newSettledCount = Long.signum(newSettledAmount);
        long eventTime = payment.eventTime();
        long newClock = Math.max(clock, eventTime);
        CRC32 checksum = new CRC32();
        checksum.update(payment.eventId().getBytes(StandardCharsets.UTF_8));
        return new CardProfile(
                sequence + 1,
                digest * 31 + (int) checksum.getValue(),
                newClock,
                balance + balanceChange,
                settledCount + newSettledCount,
                settledAmount + newSettledAmount,
                payment.country(),
                newClock - eventTime,
                count1h.addValue(LAST_HOUR, clock, newClock, eventTime, newSettledCount),
                amount24h.addValue(LAST_DAY, clock, newClock, eventTime, newSettledAmount));
    }

    /** Scores {@code payment}, which changed the profile from {@code previous} to this one. */
    Score computeScore(CardProfile previous, Payment payment, Score.Status status) {
        long recentCount = count1h.computeSum();
        long recentAmount = amount24h.computeSum();
        long score = Math.min(300, 20 * recentCount)
                + Math.min(100, Math.floorDiv(recentAmount, 10_000))
                + (previous.isUnusualAmount(payment) ? 250 : 0)
                + (previous.isRapidCountryChange(payment) ? 150 : 0)
                + (status != Score.Status.APPLIED ? 200 : 0);
        return new Score(
                payment.eventId(),
                payment.cardId(),
                sequence,
                status,
                balance,
                recentCount,
                recentAmount,
                score,
                Integer.toUnsignedLong(digest));
    }

    private boolean isUnusualAmount(Payment payment) {
        return settledCount >= 3 && payment.amount() > 3 * Math.floorDiv(settledAmount, settledCount);
    }

    private boolean isRapidCountryChange(Payment payment) {
        long lastEventTime = clock - lastEventLagMillis;
        return sequence > 0
                && !payment.country().equals(lastCountry)
                && Math.abs(payment.eventTime() - lastEventTime) < HOUR_MILLIS;
    }
}
