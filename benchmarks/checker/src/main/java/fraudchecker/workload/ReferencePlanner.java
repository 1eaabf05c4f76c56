package fraudchecker.workload;

import fraudchecker.model.PaymentType;
import fraudchecker.workload.EventRandom.Stream;

/** Decides the type and the card of each event, and the earlier event that it refers to. */
final class ReferencePlanner {
    static final long NO_TARGET = -1;

    /** {@code targetIndex} is the index of the referenced event, or NO_TARGET if the reference does not exist. */
    record Plan(PaymentType type, int card, long targetIndex) {}

    private final Workload workload;
    private final EventRandom random;
    private final TypeSchedule schedule;
    private final PreloadLayout preloadLayout;
    private final KeyDistribution cards;
    private final long preloadCount;

    ReferencePlanner(Workload workload, EventRandom random, TypeSchedule schedule) {
        this.workload = workload;
        this.random = random;
        this.schedule = schedule;
        this.preloadLayout = new PreloadLayout(workload);
        this.preloadCount = workload.getPreloadEventCount();
        this.cards = new KeyDistribution(
                workload.cardCount(), workload.cardZipfExponent(), workload.zipfRankOffset(), workload.hotCardShare());
    }

    Plan planEvent(long index) {
        if (index < preloadCount) {
            return new Plan(PaymentType.PURCHASE, preloadLayout.getCard(index), NO_TARGET);
        }
        PaymentType type = schedule.getType(index);
        return switch (type) {
            case PURCHASE, AUTHORIZATION -> new Plan(type, drawCard(index), NO_TARGET);
            case CAPTURE -> planCapture(index);
            case REFUND -> planRefund(index);
        };
    }

    private Plan planCapture(long index) {
        long scenario = random.drawLong(Stream.SCENARIO, index, 100);
        if (scenario < 1) {
            return new Plan(PaymentType.CAPTURE, drawCard(index), NO_TARGET);
        }
        if (scenario < 2) { // The hold belongs to another card.
            return planForeignReference(PaymentType.CAPTURE, index, schedule.getAuthorizationIndex(index));
        }
        if (scenario < 3) { // The hold of the preceding CAPTURE is captured again.
            long precedingCapture = findPreceding(PaymentType.CAPTURE, index);
            return planReference(PaymentType.CAPTURE, index, schedule.getAuthorizationIndex(precedingCapture));
        }
        return planReference(PaymentType.CAPTURE, index, schedule.getAuthorizationIndex(index));
    }

    private Plan planRefund(long index) {
        long scenario = random.drawLong(Stream.SCENARIO, index, 100);
        if (scenario < 1) {
            return new Plan(PaymentType.REFUND, drawCard(index), NO_TARGET);
        }
        if (scenario < 2) { // The purchase belongs to another card.
            return planForeignReference(PaymentType.REFUND, index, findPreceding(PaymentType.PURCHASE, index));
        }
        if (scenario < 32) { // The purchase is among the last few events.
            long upperIndex = index - random.drawLong(Stream.TARGET, index, 16);
            return planReference(PaymentType.REFUND, index, findPreceding(PaymentType.PURCHASE, upperIndex));
        }
        long oldestIndex = workload.maxRefundAgeMs() == 0
                ? 0
                : Math.max(0, index - 1 - (long) (workload.maxRefundAgeMs() / 1000.0 * workload.eventTimeRate()));
        if (scenario < 67) { // The purchase is in the preload phase.
            int card = drawCard(index);
            long skippedCount = preloadLayout.countPurchasesBefore(card, oldestIndex);
            long purchaseCount = preloadLayout.getPurchaseCount(card) - skippedCount;
            if (purchaseCount > 0) {
                long purchaseIndex = skippedCount + random.drawLong(Stream.TARGET, index, purchaseCount);
                return new Plan(PaymentType.REFUND, card, preloadLayout.getEventIndex(card, purchaseIndex));
            }
        }
        // The target is any earlier PURCHASE or CAPTURE of the measured phase, or, for 1%, any earlier event.
        long firstTarget = Math.max(preloadCount, oldestIndex);
        long target = firstTarget - 1 + random.drawLong(Stream.TARGET, index, index - firstTarget);
        while (scenario < 99 && !isSettlement(schedule.getType(target))) {
            target--;
        }
        return planReference(PaymentType.REFUND, index, target);
    }

    /** An event whose target would precede the measured phase becomes a PURCHASE. */
    private Plan planReference(PaymentType type, long index, long targetIndex) {
        return targetIndex < preloadCount
                ? new Plan(PaymentType.PURCHASE, drawCard(index), NO_TARGET)
                : new Plan(type, planEvent(targetIndex).card(), targetIndex);
    }

    private Plan planForeignReference(PaymentType type, long index, long targetIndex) {
        return new Plan(type, drawCard(index), targetIndex < preloadCount ? NO_TARGET : targetIndex);
    }

    private long findPreceding(PaymentType type, long upperIndex) {
        long index = upperIndex - 1;
        while (schedule.getType(index) != type) {
            index--;
        }
        return index;
    }

    private int drawCard(long index) {
        return cards.selectKey(random.drawDouble(Stream.CARD, index), workload.getHotKey(index));
    }

    private static boolean isSettlement(PaymentType type) {
        return type == PaymentType.PURCHASE || type == PaymentType.CAPTURE;
    }
}
