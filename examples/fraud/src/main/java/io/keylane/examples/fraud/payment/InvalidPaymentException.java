package io.keylane.examples.fraud.payment;

/** An input record violates the payment format. The reason never quotes the record. */
public final class InvalidPaymentException extends Exception {
    private static final long serialVersionUID = 1;

    private final String reason;

    InvalidPaymentException(String reason) {
        super(reason, null, false, false);
        this.reason = reason;
    }

    public String getReason() {
        return reason;
    }
}
