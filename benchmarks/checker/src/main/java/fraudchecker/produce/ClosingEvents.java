package fraudchecker.produce;

import fraudchecker.model.JobParameters;
import fraudchecker.model.Payment;
import fraudchecker.model.PaymentType;
import fraudchecker.util.Utf8;
import fraudchecker.workload.PaymentFormatter;
import fraudchecker.workload.Workload;

/** One PURCHASE per partition whose event_time advances the watermark past the timers of all earlier events. */
final class ClosingEvents {
    private final Workload workload;
    private final long eventTime;

    ClosingEvents(Workload workload, long maxEventTime) {
        this.workload = workload;
        JobParameters job = workload.job();
        long advanceMs = job.holdTimeoutMs() + job.windowMs() + job.maxOutOfOrdernessMs() + 86_400_000;
        this.eventTime = Math.min(Payment.MAX_EVENT_TIME, maxEventTime + advanceMs);
    }

    void writeEvent(InputWriter writer, int partition) {
        String cardId = findCardId(partition);
        Payment payment = new Payment(
                "closing-" + partition, PaymentType.PURCHASE, cardId, "merchant-closing", "US", 1, eventTime, null);
        writer.writeRecord(
                partition, null, Utf8.encodeText(cardId), Utf8.encodeText(PaymentFormatter.formatPayment(payment)));
    }

    private String findCardId(int partition) {
        for (int suffix = 0; ; suffix++) {
            String cardId = "card-closing-" + suffix;
            if (workload.computePartition(Utf8.encodeText(cardId)) == partition) {
                return cardId;
            }
        }
    }
}
