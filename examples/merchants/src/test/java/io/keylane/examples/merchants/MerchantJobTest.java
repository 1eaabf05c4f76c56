package io.keylane.examples.merchants;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.testing.JobHarness;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MerchantJobTest {
    private static final int BATCH_COUNT = 6;
    private static final int BATCH_SIZE = 150;

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void equalsSequentialExecutionAcrossCrashes(long seed) {
        JobHarness harness = JobHarness.builder(new MerchantJob(), "127.0.0.1:9092", "payments", "scores")
                .setSeed(seed)
                .start();
        RandomGenerator random = new SplittableRandom(seed);
        List<Payment> payments = new ArrayList<>();
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            for (int index = 0; index < BATCH_SIZE; index++) {
                Payment payment =
                        new Payment(payments.size(), "card-" + random.nextInt(200), "merchant-" + random.nextInt(3));
                payments.add(payment);
                harness.addRecords("payments", payment);
            }
            harness.crashAndRestore();
        }
        harness.endInput();

        List<MerchantScore> scores = new ArrayList<>(harness.getOutput(MerchantScore.class));
        scores.sort(Comparator.comparingLong(score -> score.visit().payment().paymentId()));
        assertThat(scores).isEqualTo(computeScores(payments));
    }

    private static List<MerchantScore> computeScores(List<Payment> payments) {
        Map<List<String>, Long> visitCounts = new HashMap<>();
        Map<String, Long> paymentCounts = new HashMap<>();
        Map<String, Long> streaks = new HashMap<>();
        List<MerchantScore> scores = new ArrayList<>();
        for (Payment payment : payments) {
            String merchantId = payment.merchantId();
            long visitCount = visitCounts.merge(List.of(payment.cardId(), merchantId), 1L, Long::sum);
            streaks.put(merchantId, visitCount == 1 ? streaks.getOrDefault(merchantId, 0L) + 1 : 0);
            scores.add(new MerchantScore(
                    new CardVisit(payment, visitCount),
                    paymentCounts.merge(merchantId, 1L, Long::sum),
                    streaks.get(merchantId)));
        }
        return scores;
    }
}
