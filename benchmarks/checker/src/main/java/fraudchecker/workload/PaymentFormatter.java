package fraudchecker.workload;

import fraudchecker.model.Payment;

/** Formats generated payments as JSON. Generated strings contain no character that needs escaping. */
public final class PaymentFormatter {
    private PaymentFormatter() {}

    public static String formatPayment(Payment payment) {
        return "{\"event_id\":\"" + payment.eventId()
                + "\",\"type\":\"" + payment.type().name()
                + "\",\"card_id\":\"" + payment.cardId()
                + "\",\"merchant_id\":\"" + payment.merchantId()
                + "\",\"country\":\"" + payment.country()
                + "\",\"amount\":" + payment.amount()
                + ",\"event_time\":" + payment.eventTime()
                + (payment.referenceId() == null ? "}" : ",\"reference_id\":\"" + payment.referenceId() + "\"}");
    }

    /** Uses another field order, white space, an escape, ignored fields, and known field names in a nested object. */
    static String formatWithUnknownFields(Payment payment) {
        return "{ \"reference_id\": \"" + (payment.referenceId() == null ? "ignored" : payment.referenceId())
                + "\", \"event_time\": " + payment.eventTime()
                + ", \"amount\": " + payment.amount()
                + ", \"terminal\": {\"amount\": 0, \"type\": \"POS\", \"tags\": [1.5, null, \"a\\\"}\"]}"
                + ", \"country\": \"" + payment.country()
                + "\", \"merchant_id\": \"" + payment.merchantId()
                + "\", \"card_id\": \"" + payment.cardId().replace("-", "\\u002d")
                + "\", \"type\": \"" + payment.type().name()
                + "\", \"event_id\": \"" + payment.eventId()
                + "\" }";
    }
}
