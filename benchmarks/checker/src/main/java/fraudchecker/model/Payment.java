package fraudchecker.model;

import org.jspecify.annotations.Nullable;

/** An input event. {@code referenceId} is null unless the type requires a reference. */
public record Payment(
        String eventId,
        PaymentType type,
        String cardId,
        String merchantId,
        String country,
        long amount,
        long eventTime,
        @Nullable String referenceId) {
    public static final long MAX_AMOUNT = 1_000_000_000_000L;
    public static final long MAX_EVENT_TIME = (1L << 53) - 1;
    public static final int MAX_STRING_BYTES = 256;
}
