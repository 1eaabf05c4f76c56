package io.keylane.examples.fraud.card;

/** An authorization that was not captured before {@code expiresAt}. */
public record ExpiredHold(String cardId, String eventId, long amount, long expiresAt) {}
