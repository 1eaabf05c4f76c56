package fraudchecker.model;

import static fraudchecker.model.ModelFixture.HOUR;
import static fraudchecker.model.ModelFixture.RETENTION_MS;
import static fraudchecker.model.PaymentType.AUTHORIZATION;
import static fraudchecker.model.PaymentType.CAPTURE;
import static fraudchecker.model.PaymentType.PURCHASE;
import static fraudchecker.model.PaymentType.REFUND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import fraudchecker.model.Score.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All expected values are derived from docs/reference/fraud-job.md, without running the model. */
class CardModelTest {
    private final ModelFixture fixture = new ModelFixture();

    @Test
    void computesAllFieldsOfTwoPurchases() {
        // crc32("a") = 3904355907 and crc32("b") = 1908338681; (3904355907 * 31 + 1908338681) mod 2^32 = 2684287510.
        assertEquals(
                new Score("a", "card", 1, Status.APPLIED, 19_999, 1, 19_999, 20 + 1, 3_904_355_907L),
                fixture.applyPurchase("a", 19_999, 0));
        assertEquals(
                new Score("b", "card", 2, Status.APPLIED, 2_019_999, 2, 2_019_999, 40 + 100, 2_684_287_510L),
                fixture.applyPurchase("b", 2_000_000, 1));
    }

    @Test
    void limitsRefundsToRefundableAmount() {
        fixture.applyPurchase("purchase", 100, 0);
        assertEquals(40, fixture.applyEvent("r1", REFUND, 60, 1, "purchase").balance());
        Score overRefund = fixture.applyEvent("r2", REFUND, 41, 2, "purchase");
        assertEquals(Status.OVER_REFUND, overRefund.status());
        assertEquals(20 + 200, overRefund.score());
        Score lastRefund = fixture.applyEvent("r3", REFUND, 40, 3, "purchase");
        assertEquals(0, lastRefund.balance());
        assertEquals(100, lastRefund.amount24h());
    }

    @Test
    void rejectsRefundAtRetention() {
        fixture.applyPurchase("purchase", 100, 5);
        assertEquals(
                Status.APPLIED,
                fixture.applyEvent("r1", REFUND, 1, RETENTION_MS + 4, "purchase")
                        .status());
        assertEquals(
                Status.NO_PURCHASE,
                fixture.applyEvent("r2", REFUND, 1, RETENTION_MS + 5, "purchase")
                        .status());
    }

    @Test
    void rejectsReferencesToAnotherCard() {
        fixture.applyPayment(new Payment("purchase", PURCHASE, "other", "merchant", "US", 100, 0, null));
        fixture.applyPayment(new Payment("hold", AUTHORIZATION, "other", "merchant", "US", 100, 0, null));
        assertEquals(
                Status.NO_PURCHASE,
                fixture.applyEvent("refund", REFUND, 1, 1, "purchase").status());
        assertEquals(
                Status.NO_HOLD,
                fixture.applyEvent("capture", CAPTURE, 1, 1, "hold").status());
    }

    @Test
    void capturesHoldOnceAndOnlyBeforeExpiry() {
        fixture.applyEvent("h1", AUTHORIZATION, 100, 0, null);
        fixture.applyEvent("h2", AUTHORIZATION, 200, 0, null);
        assertEquals(90, fixture.applyEvent("c1", CAPTURE, 90, 999, "h1").balance());
        assertEquals(
                Status.NO_HOLD, fixture.applyEvent("c2", CAPTURE, 90, 999, "h1").status());
        assertEquals(
                Status.NO_HOLD,
                fixture.applyEvent("c3", CAPTURE, 200, 1000, "h2").status());
        assertEquals(
                Status.NO_PURCHASE,
                fixture.applyEvent("r1", REFUND, 90, 1000, "h1").status());
        assertEquals(
                Status.APPLIED, fixture.applyEvent("r2", REFUND, 90, 1010, "c1").status());

        assertEquals(List.of(), fixture.getResult().getExpiredHolds(), "the watermark is 999");
        fixture.applyPurchase("purchase", 1, 1011);
        assertEquals(
                List.of(new Hold("card", "h2", 200, 1000)), fixture.getResult().getExpiredHolds());
    }

    @Test
    void expiresRollingFeaturesByBucket() {
        fixture.applyPurchase("a", 100, 299_999);
        assertEquals(
                1, fixture.applyEvent("b", AUTHORIZATION, 1, HOUR - 1, null).count1h());
        assertEquals(0, fixture.applyEvent("c", AUTHORIZATION, 1, HOUR, null).count1h());
        assertEquals(
                100,
                fixture.applyEvent("d", AUTHORIZATION, 1, 24 * HOUR - 1, null).amount24h());
        assertEquals(
                0, fixture.applyEvent("e", AUTHORIZATION, 1, 24 * HOUR, null).amount24h());

        Score latePurchase = fixture.applyPurchase("f", 7, HOUR);
        assertEquals(0, latePurchase.count1h());
        assertEquals(7, latePurchase.amount24h());
    }

    @Test
    void scoresUnusualAmountAgainstEarlierAverage() {
        fixture.applyPurchase("a", 1, 0);
        fixture.applyPurchase("b", 1, 0);
        assertEquals(60, fixture.applyPurchase("c", 30, 0).score(), "settled_count was 2");
        // The average is 32 / 3 = 10.
        assertEquals(60, fixture.applyEvent("d", AUTHORIZATION, 30, 0, null).score());
        assertEquals(80 + 250, fixture.applyPurchase("e", 31, 0).score());
    }

    @Test
    void scoresCountryChangeWithinOneHourInEitherDirection() {
        assertEquals(0, authorizeInCountry("a", "US", HOUR).score());
        assertEquals(0, authorizeInCountry("b", "DE", 2 * HOUR).score());
        assertEquals(150, authorizeInCountry("c", "US", HOUR + 1).score());
        assertEquals(0, authorizeInCountry("d", "DE", 1).score());
    }

    private Score authorizeInCountry(String eventId, String country, long eventTime) {
        return fixture.applyPayment(
                new Payment(eventId, AUTHORIZATION, "card", "merchant", country, 1, eventTime, null));
    }
}
