package com.example.orders;

import static com.example.orders.OrderEvent.Type.PAID;
import static com.example.orders.OrderEvent.Type.PLACED;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.keylane.testing.JobHarness;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReminderJobTest {
    private static final long TIMEOUT_MILLIS = ReminderFunction.PAYMENT_TIMEOUT.toMillis();

    @Test
    void remindsAtTheDeadline() {
        JobHarness harness = JobHarness.builder(new ReminderJob(), "in", "out").start();
        harness.addRecords("events", new OrderEvent("a", PLACED, 0));

        harness.advanceEventTime(TIMEOUT_MILLIS - 1);
        assertEquals(List.of(), harness.getOutput(Reminder.class));
        harness.advanceEventTime(TIMEOUT_MILLIS);
        assertEquals(List.of(new Reminder("a", TIMEOUT_MILLIS)), harness.getOutput(Reminder.class));
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3})
    void remindsOnlyUnpaidOrdersOnceAcrossACrash(long seed) {
        JobHarness harness =
                JobHarness.builder(new ReminderJob(), "in", "out").setSeed(seed).start();
        harness.addRecords("events", new OrderEvent("a", PLACED, 0), new OrderEvent("b", PLACED, 0));
        harness.addRecords("events", new OrderEvent("a", PAID, TIMEOUT_MILLIS));
        harness.crashAndRestore();
        harness.addRecords("events", new OrderEvent("b", PAID, TIMEOUT_MILLIS + 1));
        harness.endInput();

        assertEquals(List.of(new Reminder("b", TIMEOUT_MILLIS)), harness.getOutput(Reminder.class));
    }
}
