package fraudchecker.workload;

import fraudchecker.model.Payment;
import fraudchecker.model.PaymentType;
import fraudchecker.util.Utf8;
import fraudchecker.workload.EventRandom.Stream;
import fraudchecker.workload.ReferencePlanner.Plan;
import fraudchecker.workload.TypeSchedule.CaptureTiming;
import org.jspecify.annotations.Nullable;

/**
 * Generates the event at an index as a pure function of the workload, so that threads and phases share no state.
 *
 * <p>The nominal time increases with the index, and each event_time is at most max-out-of-orderness-ms before its
 * nominal time and never after it. Therefore no event is late in any subsequence of the stream.
 */
public final class EventGenerator {
    /** One minute before a full hour, so that short workloads also span two buckets of each rolling feature. */
    private static final long START_TIME = 1_700_002_740_000L;

    private static final String[] COUNTRIES = {"US", "GB", "DE", "FR", "BR", "IN", "JP", "CA"};
    private static final double FOREIGN_COUNTRY_SHARE = 0.03;
    private static final double LARGE_AMOUNT_SHARE = 0.0001;
    private static final double ALTERNATIVE_ENCODING_SHARE = 0.001;

    private final Workload workload;
    private final EventRandom random;
    private final TypeSchedule schedule;
    private final ReferencePlanner planner;
    private final KeyDistribution merchants;
    private final KeyDistribution favoriteRanks;

    public EventGenerator(Workload workload) {
        this.workload = workload;
        this.random = new EventRandom(workload.seed());
        this.schedule = new TypeSchedule(workload);
        this.planner = new ReferencePlanner(workload, random, schedule);
        this.merchants = new KeyDistribution(
                workload.merchantCount(),
                workload.merchantZipfExponent(),
                workload.zipfRankOffset(),
                workload.hotMerchantShare());
        this.favoriteRanks = new KeyDistribution(workload.favoriteMerchantCount(), 1, 1, 0);
    }

    public long getNominalTime(long index) {
        boolean isAfterJump = index >= workload.getPreloadEventCount() + workload.timeJumpAfterEvents();
        return START_TIME + index * 1000 / workload.eventTimeRate() + (isAfterJump ? workload.timeJumpMs() : 0);
    }

    /** Generates the whole event only where its event_time depends on another event. */
    public long getEventTime(long index) {
        return schedule.getCaptureTiming(index) == CaptureTiming.AT_EXPIRY
                ? generatePayment(index).eventTime()
                : drawEventTime(index);
    }

    public String getCardId(long index) {
        return Identifiers.formatCardId(planner.planEvent(index).card());
    }

    public boolean isInvalid(long index) {
        return index >= workload.getPreloadEventCount()
                && random.drawDouble(Stream.INVALID, index) < workload.invalidShare();
    }

    /** Returns whether the event is an invalid record whose key is null instead of its card_id. */
    public boolean hasNullKey(long index) {
        return isInvalid(index) && InvalidRecords.hasNullKey(random.drawDouble(Stream.ENCODING, index));
    }

    /** Returns the record value, which is null for one kind of invalid record. */
    public byte @Nullable [] generateValue(long index) {
        Payment payment = generatePayment(index);
        double selector = random.drawDouble(Stream.ENCODING, index);
        if (isInvalid(index)) {
            return InvalidRecords.encodeValue(payment, selector);
        }
        return Utf8.encodeText(
                selector < ALTERNATIVE_ENCODING_SHARE
                        ? PaymentFormatter.formatWithUnknownFields(payment)
                        : PaymentFormatter.formatPayment(payment));
    }

    /** Returns the event from which an invalid record is derived, too. */
    public Payment generatePayment(long index) {
        Plan plan = planner.planEvent(index);
        String eventId = Identifiers.formatEventId(index);
        String cardId = Identifiers.formatCardId(plan.card());
        String country = drawCountry(index, plan.card());
        long eventTime = drawEventTime(index);
        if (plan.targetIndex() == ReferencePlanner.NO_TARGET) {
            String merchantId = Identifiers.formatMerchantId(drawMerchant(index, plan.card()));
            String referenceId = plan.type().requiresReference() ? "unknown-" + index : null;
            return new Payment(
                    eventId, plan.type(), cardId, merchantId, country, drawAmount(index), eventTime, referenceId);
        }

        Payment target = generatePayment(plan.targetIndex());
        long amount;
        if (plan.type() == PaymentType.REFUND) {
            amount = drawRefundAmount(index, target.amount());
        } else {
            // Every fourth CAPTURE settles less than the amount of its hold.
            amount = index % 4 == 0 ? target.amount() - target.amount() / 10 : target.amount();
            if (schedule.getCaptureTiming(index) == CaptureTiming.AT_EXPIRY) {
                eventTime = drawTimeAtExpiry(index, target, eventTime);
            }
        }
        return new Payment(
                eventId, plan.type(), cardId, target.merchantId(), country, amount, eventTime, target.eventId());
    }

    /** A card's favorite of each rank is a fixed draw from the merchants' distribution, which therefore stays the same. */
    private int drawMerchant(long index, int card) {
        double uniform = random.drawDouble(Stream.MERCHANT, index);
        if (random.drawDouble(Stream.FAVORITE_CHOICE, index) < workload.favoriteMerchantShare()) {
            int rank = favoriteRanks.selectKey(uniform, 0);
            uniform =
                    random.drawDouble(Stream.FAVORITE_MERCHANT, (long) card * workload.favoriteMerchantCount() + rank);
        }
        return merchants.selectKey(uniform, workload.getHotKey(index));
    }

    private long drawEventTime(long index) {
        return getNominalTime(index) - random.drawLong(Stream.DISORDER, index, workload.disorderMs() + 1);
    }

    /** Returns a time within 1 ms of expires_at, or {@code defaultTime} if that time exceeds the disorder bound. */
    private long drawTimeAtExpiry(long index, Payment authorization, long defaultTime) {
        long expiresAt = authorization.eventTime() + workload.job().holdTimeoutMs();
        long eventTime = expiresAt - 1 + random.drawLong(Stream.BOUNDARY_OFFSET, index, 3);
        long delay = getNominalTime(index) - eventTime;
        return delay >= 0 && delay <= workload.job().maxOutOfOrdernessMs() ? eventTime : defaultTime;
    }

    private long drawAmount(long index) {
        if (random.drawDouble(Stream.LARGE_AMOUNT, index) < LARGE_AMOUNT_SHARE) {
            return 1 + random.drawLong(Stream.AMOUNT, index, Payment.MAX_AMOUNT);
        }
        double uniform = random.drawDouble(Stream.AMOUNT, index);
        return 100 + (long) (50_000 * uniform * uniform * uniform);
    }

    /** 3% exceed the settled amount by 1, 37% equal it, and 60% are at most half of it. */
    private long drawRefundAmount(long index, long settledAmount) {
        long percentile = random.drawLong(Stream.REFUND_AMOUNT, index, 100);
        if (percentile < 3) {
            return Math.min(Payment.MAX_AMOUNT, settledAmount + 1);
        }
        return percentile < 40 ? settledAmount : 1 + random.drawLong(Stream.AMOUNT, index, settledAmount / 2);
    }

    private String drawCountry(long index, int card) {
        boolean isForeign = random.drawDouble(Stream.COUNTRY, index) < FOREIGN_COUNTRY_SHARE;
        return COUNTRIES[Math.floorMod(isForeign ? index : card, COUNTRIES.length)];
    }
}
