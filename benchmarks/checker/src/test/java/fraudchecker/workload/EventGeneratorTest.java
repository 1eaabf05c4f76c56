package fraudchecker.workload;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import fraudchecker.model.PartitionModel;
import fraudchecker.model.Payment;
import fraudchecker.model.PaymentType;
import fraudchecker.model.Score;
import fraudchecker.util.Utf8;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EventGeneratorTest {
    private static final Workload WORKLOAD = Workload.parseProperties(Map.of(
            "events", 200_000,
            "cards", 10_000,
            "preload", 2,
            "preload_hot_card_purchases", 3000,
            "hot_card_share", 0.05,
            "hot_merchant_share", 0.05,
            "invalid_share", 0.001,
            "hold-timeout-ms", 5000));
    private static final int PRELOAD_COUNT = (int) WORKLOAD.getPreloadEventCount();
    private static final EventGenerator GENERATOR = new EventGenerator(WORKLOAD);
    private static final List<Payment> PAYMENTS = LongStream.range(0, PRELOAD_COUNT + WORKLOAD.eventCount())
            .mapToObj(GENERATOR::generatePayment)
            .toList();
    private static final List<Payment> MEASURED_PAYMENTS = PAYMENTS.subList(PRELOAD_COUNT, PAYMENTS.size());

    @Test
    void preloadsEveryCard() {
        Map<String, Long> countsByCard = PAYMENTS.stream()
                .limit(PRELOAD_COUNT)
                .collect(Collectors.groupingBy(Payment::cardId, Collectors.counting()));
        assertEquals(3000, countsByCard.remove(Identifiers.HOT_CARD_ID));
        assertEquals(10_000, countsByCard.size());
        assertEquals(Set.of(2L), Set.copyOf(countsByCard.values()));
    }

    @Test
    void refundsOnlyPurchasesWithinMaximumAge() {
        EventGenerator generator = new EventGenerator(Workload.parseProperties(
                Map.of("cards", 100, "preload", 100, "event_time_rate", 1000, "max_refund_age_ms", 5000)));
        long maxDistance = 0;
        for (long index = 10_000; index < 30_000; index++) {
            Payment payment = generator.generatePayment(index);
            if (payment.type() == PaymentType.REFUND && payment.referenceId().startsWith("e")) {
                maxDistance = Math.max(
                        maxDistance,
                        index - Long.parseLong(payment.referenceId().substring(1)));
            }
        }
        assertEquals(5000, (double) maxDistance, 50);
    }

    @Test
    void keepsEachCardAtItsFavoriteMerchants() {
        EventGenerator generator = new EventGenerator(
                Workload.parseProperties(Map.of("cards", 10, "favorite_merchant_share", 1, "favorite_merchants", 5)));
        Map<String, Set<String>> merchantsByCard = LongStream.range(0, 5000)
                .mapToObj(generator::generatePayment)
                .filter(payment -> payment.type() == PaymentType.PURCHASE)
                .collect(Collectors.groupingBy(
                        Payment::cardId, Collectors.mapping(Payment::merchantId, Collectors.toSet())));
        assertEquals(
                5, merchantsByCard.values().stream().mapToInt(Set::size).max().orElseThrow());
        assertEquals(10, Set.copyOf(merchantsByCard.values()).size());
    }

    @Test
    void followsConfiguredShares() {
        assertEquals(0.12, computeShare(payment -> payment.type() == PaymentType.AUTHORIZATION), 0.005);
        assertEquals(0.10, computeShare(payment -> payment.type() == PaymentType.CAPTURE), 0.005);
        assertEquals(0.08, computeShare(payment -> payment.type() == PaymentType.REFUND), 0.005);
        assertEquals(0.05, computeShare(payment -> payment.cardId().equals(Identifiers.HOT_CARD_ID)), 0.005);
        assertEquals(0.05, computeShare(payment -> payment.merchantId().equals("merchant-hot")), 0.005);
    }

    @Test
    void generatesEveryStatusAndNoLateEvent() {
        Map<Score.Status, Long> counts = new HashMap<>();
        PartitionModel model = new PartitionModel(
                WORKLOAD.job(), 0, (score, deterministic) -> counts.merge(score.status(), 1L, Long::sum));
        for (int index = 0; index < PAYMENTS.size(); index++) {
            byte[] key = GENERATOR.hasNullKey(index) ? null : Utf8.encodeText(GENERATOR.getCardId(index));
            model.applyRecord(index, key, GENERATOR.generateValue(index));
        }
        assertEquals(0, model.getLateEventCount());
        long invalidCount = LongStream.range(0, PAYMENTS.size())
                .filter(GENERATOR::isInvalid)
                .count();
        assertEquals(invalidCount, model.getRejections().size());
        assertEquals(Score.Status.values().length, counts.size());
        assertTrue(counts.get(Score.Status.APPLIED) > 0.98 * PAYMENTS.size(), counts.toString());
    }

    @Test
    void capturesJustBeforeAtAndJustAfterExpiry() {
        Map<String, Payment> paymentsById =
                PAYMENTS.stream().collect(Collectors.toMap(Payment::eventId, payment -> payment));
        Map<Long, Long> countsByHoldAge = MEASURED_PAYMENTS.stream()
                .filter(payment ->
                        payment.type() == PaymentType.CAPTURE && paymentsById.containsKey(payment.referenceId()))
                .map(capture -> capture.eventTime()
                        - paymentsById.get(capture.referenceId()).eventTime())
                .collect(Collectors.groupingBy(age -> age, Collectors.counting()));
        for (long age = 4999; age <= 5001; age++) {
            assertTrue(countsByHoldAge.get(age) > 100, "age " + age + " has " + countsByHoldAge.get(age) + " captures");
        }
    }

    @Test
    void spreadsHotCardRefundsOverManyPurchases() {
        List<String> referenceIds = MEASURED_PAYMENTS.stream()
                .filter(payment ->
                        payment.type() == PaymentType.REFUND && payment.cardId().equals(Identifiers.HOT_CARD_ID))
                .map(Payment::referenceId)
                .toList();
        assertTrue(Set.copyOf(referenceIds).size() > 0.8 * referenceIds.size());
    }

    private static double computeShare(Predicate<Payment> predicate) {
        return (double) MEASURED_PAYMENTS.stream().filter(predicate).count() / MEASURED_PAYMENTS.size();
    }
}
