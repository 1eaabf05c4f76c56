package io.keylane.examples.merchants;

/**
 * A payment with its card's history.
 *
 * @param visitCount the card's payments at this merchant, including this one
 */
public record CardVisit(Payment payment, long visitCount) {}
