package io.keylane.examples.scoring;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigDecimal;

/** Declines a payment whose amount and risk are both at least these. The key of its Kafka record names it. */
public record Rule(@JsonProperty(required = true) BigDecimal minAmount, double minRisk) {
    /** A rule that fails here is logged and counted, and changes nothing. */
    public Rule {
        if (minAmount.signum() < 0 || minRisk < 0 || minRisk > 1) {
            throw new IllegalArgumentException("minAmount must not be negative, and minRisk must be from 0 to 1");
        }
    }

    boolean declinesPayment(Payment payment, double risk) {
        return payment.amount().compareTo(minAmount) >= 0 && risk >= minRisk;
    }
}
