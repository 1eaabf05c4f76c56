package fraudchecker.model;

public enum PaymentType {
    PURCHASE,
    AUTHORIZATION,
    CAPTURE,
    REFUND;

    public boolean requiresReference() {
        return this == CAPTURE || this == REFUND;
    }
}
