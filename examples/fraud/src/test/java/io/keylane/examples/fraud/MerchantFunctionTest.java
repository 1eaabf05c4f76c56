package io.keylane.examples.fraud;

import static io.keylane.examples.fraud.SingleKeyDriver.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.examples.fraud.merchant.MerchantEvent;
import io.keylane.examples.fraud.merchant.MerchantFunction;
import io.keylane.examples.fraud.merchant.MerchantWindow;
import io.keylane.examples.fraud.merchant.MerchantWindow.Totals;
import io.keylane.examples.fraud.payment.Payment;
import org.junit.jupiter.api.Test;

class MerchantFunctionTest {
    private final SingleKeyDriver<MerchantEvent, MerchantWindow> driver =
            new SingleKeyDriver<>(new MerchantFunction(10, 100));

    @Test
    void emitsWindowAtItsLastMillisecondAndReopensIt() {
        driver.processRecord(new MerchantEvent(KEY, "a", 5, 10, false));
        driver.processRecord(new MerchantEvent(KEY, "a", 6, 19, true));
        driver.processRecord(new MerchantEvent(KEY, "b", 7, 20, false));
        assertThat(driver.advanceWatermark(18)).isEmpty();
        assertThat(driver.advanceWatermark(19)).containsExactly(new MerchantWindow(KEY, 10, new Totals(2, 11, 1, 1)));
        assertThat(driver.processRecord(new MerchantEvent(KEY, "b", 1, 12, false)))
                .containsExactly(new MerchantWindow(KEY, 10, new Totals(1, 1, 0, 0)));
    }

    @Test
    void countsCardAsNewAgainAfterRetention() {
        driver.processRecord(new MerchantEvent(KEY, "a", 1, 0, false));
        driver.advanceWatermark(98);
        driver.processRecord(new MerchantEvent(KEY, "a", 1, 99, false));
        driver.processRecord(new MerchantEvent(KEY, "a", 1, 100, false));
        assertThat(driver.advanceWatermark(109))
                .containsExactly(
                        new MerchantWindow(KEY, 90, new Totals(1, 1, 0, 0)),
                        new MerchantWindow(KEY, 100, new Totals(1, 1, 0, 1)));
    }

    @Test
    void acceptsLargestParameters() {
        var unbounded = new SingleKeyDriver<>(new MerchantFunction(Long.MAX_VALUE, Long.MAX_VALUE));
        unbounded.processRecord(new MerchantEvent(KEY, "a", 1, Payment.MAX_EVENT_TIME, false));
        assertThat(unbounded.advanceWatermark(Payment.MAX_EVENT_TIME)).isEmpty();
        unbounded.processRecord(new MerchantEvent(KEY, "a", 1, Payment.MAX_EVENT_TIME, false));
        assertThat(unbounded.advanceWatermark(Long.MAX_VALUE))
                .containsExactly(new MerchantWindow(KEY, 0, new Totals(2, 2, 0, 1)));
    }
}
