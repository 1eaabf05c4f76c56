package io.keylane.examples.fraud.card;

/** The result for one payment. */
public record Score(
        String eventId,
        String cardId,
        long sequence,
        Status status,
        long balance,
        long count1h,
        long amount24h,
        long score,
        long digest) {
    public enum Status {
        APPLIED,
        NO_HOLD,
        NO_PURCHASE,
        OVER_REFUND
    }
}
