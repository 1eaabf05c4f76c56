package io.keylane.examples.fraud.payment;

/**
 * A valid input event.
 *
 * @param referenceId the authorization of a capture, or the transaction of a refund; empty for other types
 */
public record Payment(
        String eventId,
        Type type,
        String cardId,
        String merchantId,
        String country,
        long amount,
        long eventTime,
        String referenceId) {
    public static final long MAX_AMOUNT = 1_000_000_000_000L;
    public static final long MAX_EVENT_TIME = (1L << 53) - 1;

    public enum Type {
        PURCHASE,
        AUTHORIZATION,
        CAPTURE,
        REFUND
    }
}
