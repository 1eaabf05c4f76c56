package io.keylane.examples.merchants;

/** An input record. */
public record Payment(long paymentId, String cardId, String merchantId) {}
