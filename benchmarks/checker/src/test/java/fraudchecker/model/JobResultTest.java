package fraudchecker.model;

import static fraudchecker.model.ModelFixture.RETENTION_MS;
import static fraudchecker.model.PaymentType.PURCHASE;
import static fraudchecker.model.PaymentType.REFUND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import fraudchecker.util.Utf8;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** All expected values are derived from docs/reference/fraud-job.md, without running the model. */
class JobResultTest {
    private final ModelFixture fixture = new ModelFixture();

    @Test
    void sumsWindowsOverPartitionsUnderMinimumWatermark() {
        fixture.applyPurchase("a", 10, 0);
        fixture.applyEvent("b", REFUND, 5, 99, "unknown");
        fixture.applyPurchase("c", 1, 100);
        fixture.applyPurchase("d", 1, 500);
        ModelFixture secondPartition = new ModelFixture();
        secondPartition.applyPayment(new Payment("e", PURCHASE, "other", "merchant", "US", 7, 50, null));
        secondPartition.applyPayment(new Payment("f", PURCHASE, "other", "merchant", "US", 1, 110, null));

        JobResult result = fixture.getResult();
        result.addPartition(secondPartition.model);
        assertEquals(List.of(new MerchantWindow("merchant", 0, 3, 22, 1, 2)), result.getClosedWindows());

        result.addPartition(new ModelFixture().model);
        assertEquals(List.of(), result.getClosedWindows(), "an empty partition has no watermark");
    }

    @Test
    void countsCardAsNewAgainAtRetention() {
        fixture.applyPurchase("a", 1, 0);
        fixture.applyPurchase("b", 1, RETENTION_MS - 1);
        fixture.applyPurchase("c", 1, RETENTION_MS);
        fixture.applyPurchase("closing", 1, RETENTION_MS + 1000);
        assertEquals(
                Set.of(
                        new MerchantWindow("merchant", 0, 1, 1, 0, 1),
                        new MerchantWindow("merchant", RETENTION_MS - 100, 1, 1, 0, 0),
                        new MerchantWindow("merchant", RETENTION_MS, 1, 1, 0, 1)),
                Set.copyOf(fixture.getResult().getClosedWindows()));
    }

    @Test
    void detectsEventAtWatermarkAsLate() {
        fixture.applyPurchase("a", 1, 110);
        fixture.applyPurchase("b", 1, 100);
        assertEquals(0, fixture.getResult().getLateEventCount());
        fixture.applyPurchase("c", 1, 99);
        assertEquals(1, fixture.getResult().getLateEventCount());
        assertEquals(
                Set.of(new MerchantWindow.Key("merchant", 0)),
                fixture.getResult().getReopenedWindows());
    }

    @Test
    void appliesFutureDatedEventWithoutAdvancingWatermark() {
        long nowMillis = System.currentTimeMillis();
        fixture.applyPurchase("a", 1, 0);
        fixture.applyPurchase("b", 1, 110);
        assertEquals(
                3,
                fixture.applyPurchase("in-11-minutes", 1, nowMillis + 660_000).sequence());
        fixture.applyPurchase("c", 1, 150);
        assertEquals(
                List.of(new MerchantWindow("merchant", 0, 1, 1, 0, 1)),
                fixture.getResult().getClosedWindows());
        assertEquals(0, fixture.getResult().getLateEventCount());

        fixture.applyPurchase("in-9-minutes", 1, nowMillis + 540_000);
        assertEquals(nowMillis + 540_000 - 11, fixture.model.getWatermark());
        assertEquals(2, fixture.getResult().getClosedWindows().size());
    }

    @Test
    void marksLateEventAfterRetentionAsNondeterministic() {
        List<Boolean> flags = new ArrayList<>();
        PartitionModel model =
                new PartitionModel(ModelFixture.PARAMETERS, 0, (score, deterministic) -> flags.add(deterministic));
        model.applyPayment(new Payment("a", PURCHASE, "card", "merchant", "US", 5, 0, null));
        model.applyPayment(new Payment("b", PURCHASE, "other", "merchant", "US", 1, RETENTION_MS + 9, null));
        model.applyPayment(new Payment("c", REFUND, "card", "merchant", "US", 1, 100, "a"));
        // The watermark becomes retention-ms - 1, at which the transaction and the seen-card entry may be deleted.
        model.applyPayment(new Payment("d", PURCHASE, "other", "merchant", "US", 1, RETENTION_MS + 10, null));
        model.applyPayment(new Payment("e", REFUND, "card", "merchant", "US", 1, 200, "a"));
        assertEquals(List.of(true, true, true, true, false), flags);
        assertEquals(
                Set.of(new MerchantWindow.Key("merchant", 200)),
                model.getMerchantModel().getWindowsWithUnknownNewCardCount());
    }

    @Test
    void rejectsInvalidRecordWithoutAdvancingWatermark() {
        fixture.model.applyRecord(0, Utf8.encodeText("card"), Utf8.encodeText("{\"event_time\":50}"));
        assertEquals(Long.MIN_VALUE, fixture.model.getWatermark());
        assertEquals(1, fixture.getResult().getRejections().size());
    }
}
