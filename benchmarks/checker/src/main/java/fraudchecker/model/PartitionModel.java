package fraudchecker.model;

import java.util.ArrayList;
import java.util.List;

/** The sequential model of docs/reference/fraud-job.md for one input partition. */
public final class PartitionModel {
    private static final long MAX_EVENT_TIME_LEAD_MS = 600_000;

    private final JobParameters parameters;
    private final KeySample sample;
    private final int partition;
    private final ScoreListener scoreListener;
    private final CardModel cardModel;
    private final MerchantModel merchantModel;
    private final List<Rejection> rejections = new ArrayList<>();
    private long watermark = Long.MIN_VALUE;
    private long lateEventCount;

    public PartitionModel(JobParameters parameters, int partition, ScoreListener scoreListener) {
        this(parameters, KeySample.ALL, partition, scoreListener);
    }

    public PartitionModel(JobParameters parameters, KeySample sample, int partition, ScoreListener scoreListener) {
        this.sample = sample;
        this.parameters = parameters;
        this.partition = partition;
        this.scoreListener = scoreListener;
        this.cardModel = new CardModel(parameters);
        this.merchantModel = new MerchantModel(parameters);
    }

    public void applyRecord(long offset, byte[] key, byte[] value) {
        try {
            applyPayment(PaymentParser.parsePayment(key, value));
        } catch (InvalidRecordException exception) {
            rejections.add(new Rejection(partition, offset, key, value, String.valueOf(exception.getMessage())));
        }
    }

    public void applyPayment(Payment payment) {
        if (payment.eventTime() <= watermark) {
            lateEventCount++;
        }
        String cardId = payment.cardId();
        if (sample.containsKey(cardId)) {
            CardState card = cardModel.getCard(cardId);
            Score score = cardModel.applyPayment(card, payment, watermark);
            scoreListener.acceptScore(score, card.deterministic);
            cardId = card.cardId;
        } else {
            cardModel.applyToHolds(payment, watermark);
            scoreListener.acceptUnsampledPayment(payment);
        }
        if (sample.containsKey(payment.merchantId())) {
            merchantModel.applyPayment(cardId, payment, watermark);
        } else {
            merchantModel.addToOtherMerchants(payment);
        }
        if (!isFutureDated(payment.eventTime())) {
            watermark = Math.max(watermark, payment.eventTime() - parameters.maxOutOfOrdernessMs() - 1);
        }
    }

    /** The model's clock stands for the worker's, so an event must not cross the limit between the two runs. */
    public static boolean isFutureDated(long eventTime) {
        return eventTime > System.currentTimeMillis() + MAX_EVENT_TIME_LEAD_MS;
    }

    /** The state is determined only if no event was late. */
    public void visitState(StateVisitor visitor) {
        cardModel.visitState(visitor);
        merchantModel.visitState(visitor);
    }

    public CardModel getCardModel() {
        return cardModel;
    }

    public MerchantModel getMerchantModel() {
        return merchantModel;
    }

    public List<Rejection> getRejections() {
        return rejections;
    }

    public long getWatermark() {
        return watermark;
    }

    public long getLateEventCount() {
        return lateEventCount;
    }
}
