package io.keylane.examples.scoring;

import java.math.BigDecimal;
import java.util.Set;
import java.util.TreeSet;

/** The state of a card, which the gateway serves. */
public record CardProfile(long paymentCount, BigDecimal totalAmount, Set<String> countries) {
    static final CardProfile EMPTY = new CardProfile(0, BigDecimal.ZERO, Set.of());

    CardProfile addPayment(Payment payment) {
        Set<String> newCountries = new TreeSet<>(countries);
        newCountries.add(payment.country());
        return new CardProfile(paymentCount + 1, totalAmount.add(payment.amount()), newCountries);
    }
}
