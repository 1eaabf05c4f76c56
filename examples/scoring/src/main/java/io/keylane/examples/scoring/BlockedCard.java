package io.keylane.examples.scoring;

/** One line of the blocklist. */
public record BlockedCard(String cardId, String reason) {}
