package io.keylane.examples.fraud.merchant;

import io.keylane.examples.fraud.payment.Payment;

/** The fields of a payment that its merchant needs. Only these are sent to the merchant's task. */
public record MerchantEvent(String merchantId, String cardId, long amount, long eventTime, boolean isRefund) {
    public static MerchantEvent fromPayment(Payment payment) {
        return new MerchantEvent(
                payment.merchantId(),
                payment.cardId(),
                payment.amount(),
                payment.eventTime(),
                payment.type() == Payment.Type.REFUND);
    }
}
