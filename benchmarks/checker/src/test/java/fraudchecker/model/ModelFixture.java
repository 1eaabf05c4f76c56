package fraudchecker.model;

import java.util.ArrayList;
import java.util.List;

/** A one-partition model with a watermark delay of 10 ms, holds of 1000 ms, windows of 100 ms and 48 h retention. */
final class ModelFixture {
    static final long HOUR = 3_600_000;
    static final long RETENTION_MS = 48 * HOUR;
    static final JobParameters PARAMETERS = new JobParameters(10, 1000, 100, RETENTION_MS);

    private final List<Score> scores = new ArrayList<>();
    final PartitionModel model = new PartitionModel(PARAMETERS, 0, (score, deterministic) -> scores.add(score));

    Score applyPayment(Payment payment) {
        model.applyPayment(payment);
        return scores.get(scores.size() - 1);
    }

    Score applyEvent(String eventId, PaymentType type, long amount, long eventTime, String referenceId) {
        return applyPayment(new Payment(eventId, type, "card", "merchant", "US", amount, eventTime, referenceId));
    }

    Score applyPurchase(String eventId, long amount, long eventTime) {
        return applyEvent(eventId, PaymentType.PURCHASE, amount, eventTime, null);
    }

    JobResult getResult() {
        JobResult result = new JobResult(PARAMETERS);
        result.addPartition(model);
        return result;
    }
}
