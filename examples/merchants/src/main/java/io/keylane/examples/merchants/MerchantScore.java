package io.keylane.examples.merchants;

/**
 * A payment with its merchant's history.
 *
 * @param paymentCount the merchant's payments, including this one
 * @param newCardStreak the consecutive payments up to this one whose cards were new to the merchant
 */
public record MerchantScore(CardVisit visit, long paymentCount, long newCardStreak) {}
