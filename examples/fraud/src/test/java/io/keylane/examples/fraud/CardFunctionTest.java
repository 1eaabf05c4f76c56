package io.keylane.examples.fraud;

import static io.keylane.examples.fraud.SingleKeyDriver.KEY;
import static io.keylane.examples.fraud.payment.Payment.Type.AUTHORIZATION;
import static io.keylane.examples.fraud.payment.Payment.Type.CAPTURE;
import static io.keylane.examples.fraud.payment.Payment.Type.PURCHASE;
import static io.keylane.examples.fraud.payment.Payment.Type.REFUND;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.examples.fraud.card.CardFunction;
import io.keylane.examples.fraud.card.ExpiredHold;
import io.keylane.examples.fraud.card.Score;
import io.keylane.examples.fraud.card.Score.Status;
import io.keylane.examples.fraud.payment.Payment;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CardFunctionTest {
    private static final long HOUR = 3_600_000;

    private final SingleKeyDriver<Payment, Score> driver = new SingleKeyDriver<>(new CardFunction(100, 1000));

    @Test
    void chainsSequenceAndUnsignedDigest() {
        // The CRC-32 of "a" is 0xe8b7be43, and that of "b" is 0x71beeff9.
        assertThat(sendPayment("a", PURCHASE, 25_000, 0, ""))
                .isEqualTo(new Score("a", KEY, 1, Status.APPLIED, 25_000, 1, 25_000, 22, 0xe8b7be43L));
        long digest = (0xe8b7be43L * 31 + 0x71beeff9L) % (1L << 32);
        assertThat(sendPayment("b", CAPTURE, 1, 0, "a"))
                .isEqualTo(new Score("b", KEY, 2, Status.NO_HOLD, 25_000, 1, 25_000, 222, digest));
    }

    @Test
    void capturesHoldOnceAndOnlyBeforeExpiry() {
        assertThat(sendPayment("hold", AUTHORIZATION, 7, 10, "").balance()).isZero();
        assertThat(sendPayment("a", CAPTURE, 9, 110, "hold").status()).isEqualTo(Status.NO_HOLD);
        assertThat(sendPayment("b", CAPTURE, 9, 109, "hold").balance()).isEqualTo(9);
        assertThat(sendPayment("c", CAPTURE, 9, 109, "hold").status()).isEqualTo(Status.NO_HOLD);
        assertThat(driver.timers).isEmpty();
        assertThat(sendPayment("d", REFUND, 9, 109, "b").balance()).isZero();
    }

    @Test
    void expiresHoldAtItsLatestExpiry() {
        sendPayment("hold", AUTHORIZATION, 6, 5, "");
        sendPayment("hold", AUTHORIZATION, 7, 10, "");
        assertThat(driver.advanceWatermark(109)).isEmpty();
        assertThat(driver.advanceWatermark(110)).containsExactly(new ExpiredHold(KEY, "hold", 7, 110));
        assertThat(sendPayment("late", CAPTURE, 7, 50, "hold").status()).isEqualTo(Status.NO_HOLD);
    }

    @Test
    void refundsRemainderWithinRetention() {
        sendPayment("a", PURCHASE, 10, 0, "");
        driver.advanceWatermark(998);
        assertThat(sendPayment("b", REFUND, 6, 999, "a").balance()).isEqualTo(4);
        assertThat(sendPayment("c", REFUND, 5, 999, "a").status()).isEqualTo(Status.OVER_REFUND);
        assertThat(sendPayment("d", REFUND, 1, 1000, "a").status()).isEqualTo(Status.NO_PURCHASE);
        driver.advanceWatermark(999);
        assertThat(sendPayment("late", REFUND, 1, 999, "a").status()).isEqualTo(Status.NO_PURCHASE);
    }

    @Test
    void scoresAmountAboveThreeTimesMean() {
        sendPayment("a", PURCHASE, 1, 0, "");
        sendPayment("b", PURCHASE, 1, 0, "");
        assertThat(sendPayment("c", PURCHASE, 30, 0, "").score()).isEqualTo(60);
        assertThat(sendPayment("d", AUTHORIZATION, 30, 0, "").score()).isEqualTo(60);
        assertThat(sendPayment("e", AUTHORIZATION, 31, 0, "").score()).isEqualTo(310);
    }

    @Test
    void scoresCountryChangeAgainstPreviousEvent() {
        assertThat(scoreAuthorization("DE", 5 * HOUR)).isZero();
        assertThat(scoreAuthorization("FR", 4 * HOUR)).isZero();
        assertThat(scoreAuthorization("DE", 3 * HOUR + 1)).isEqualTo(150);
        assertThat(scoreAuthorization("DE", 3 * HOUR)).isZero();
    }

    @Test
    void matchesRollingFeaturesOfFullHistory() {
        Random random = new Random(1);
        List<long[]> history = new ArrayList<>();
        long clock = 30 * HOUR;
        for (int index = 0; index < 2000; index++) {
            long spread = random.nextInt(20) == 0 ? 26 * HOUR : HOUR / 4;
            long time = index == 0 ? clock : clock + random.nextLong(-spread, spread);
            clock = Math.max(clock, time);
            long amount = random.nextLong(1, 1000);
            boolean isSettled = random.nextBoolean();
            if (isSettled) {
                history.add(new long[] {time, amount});
            }
            long expectedCount = 0;
            long expectedAmount = 0;
            for (long[] event : history) {
                expectedCount += event[0] / 300_000 > clock / 300_000 - 12 ? 1 : 0;
                expectedAmount += event[0] / HOUR > clock / HOUR - 24 ? event[1] : 0;
            }
            Score score = sendPayment("e" + index, isSettled ? PURCHASE : AUTHORIZATION, amount, time, "");
            assertThat(List.of(score.count1h(), score.amount24h())).containsExactly(expectedCount, expectedAmount);
        }
    }

    private long scoreAuthorization(String country, long time) {
        Payment payment = new Payment("e" + time, AUTHORIZATION, KEY, "m", country, 1, time, "");
        return ((Score) driver.processRecord(payment).get(0)).score();
    }

    private Score sendPayment(String eventId, Payment.Type type, long amount, long time, String referenceId) {
        return (Score) driver.processRecord(new Payment(eventId, type, KEY, "m", "DE", amount, time, referenceId))
                .get(0);
    }
}
