package io.keylane.testing;

import static io.keylane.testing.GraphJob.keyEvents;
import static io.keylane.testing.GraphJob.readTimedEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.DataStream;
import io.keylane.api.KeyedStream;
import io.keylane.api.window.WindowResult;
import io.keylane.api.window.Windows;
import io.keylane.testing.TestJob.Event;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class RemovedOperatorTest {
    private static final Windows TUMBLING = Windows.createTumbling(Duration.ofSeconds(1));

    @Test
    void acceptsBacklogOfOperatorThatIsDeclaredAgain() {
        JobHarness harness = JobHarness.builder(createJob(TUMBLING, true)).start();
        harness.addRecords("refunds", new Event("a", 100));
        harness.advanceEventTime(5000);
        harness.upgradeJob(createJob(TUMBLING, false));
        harness.addRecords("payments", new Event("a", 30_000));
        harness.runUntilIdle();

        harness.upgradeJob(createJob(TUMBLING, true));
        // The first is late by the operator's own watermark, and updates a window within its lateness.
        harness.addRecords(
                "refunds", new Event("a", 200), new Event("a", 6000), new Event("a", 6001), new Event("a", 6002));
        harness.advanceEventTime(40_000);

        assertThat(harness.getOutput(Long.class)).containsExactly(1L, 2L, 3L);
    }

    @Test
    void firesTimersOfOperatorThatIsDeclaredAgain() {
        Windows sessions = Windows.createSessions(Duration.ofSeconds(1));
        JobHarness harness = JobHarness.builder(createJob(sessions, true)).start();
        harness.addRecords("refunds", new Event("a", 100), new Event("a", 900), new Event("a", 1050));
        harness.upgradeJob(createJob(sessions, false));
        harness.addRecords("payments", new Event("a", 1500));
        harness.runUntilIdle();
        harness.crashAndRestore();

        harness.upgradeJob(createJob(sessions, true));
        harness.addRecords("refunds", new Event("a", 1600));
        harness.advanceEventTime(40_000);

        assertThat(harness.getOutput(Long.class)).containsExactly(4L);
    }

    @Test
    void keepsOrderedRecordsOfOperatorThatIsDeclaredAgain() {
        UnaryOperator<KeyedStream<String, Event>> ordering = events -> events.orderByEventTime(Event::timeMillis);
        JobHarness harness =
                JobHarness.builder(createJob(TUMBLING, true, ordering)).start();
        harness.addRecords("refunds", new Event("a", 100), new Event("a", 200));
        harness.upgradeJob(createJob(TUMBLING, false, ordering));
        for (long timeMillis = 1000; timeMillis < 10_000; timeMillis += 1000) {
            harness.advanceEventTime(timeMillis);
        }

        harness.upgradeJob(createJob(TUMBLING, true, ordering));
        harness.addRecords("refunds", new Event("a", 100));
        harness.advanceEventTime(40_000);

        assertThat(harness.getOutput(Long.class)).containsExactly(3L);
    }

    private static GraphJob createJob(Windows windows, boolean hasRefunds) {
        return createJob(windows, hasRefunds, events -> events);
    }

    private static GraphJob createJob(
            Windows windows, boolean hasRefunds, UnaryOperator<KeyedStream<String, Event>> ordering) {
        return new GraphJob(graph -> {
            keyEvents(readTimedEvents(graph, "payments"))
                    .window(TUMBLING, Event::timeMillis)
                    .countRecords("payment-windows")
                    .writeTo(Placeholders.createSink());
            if (hasRefunds) {
                DataStream<Event> refunds = readTimedEvents(graph, "refunds");
                ordering.apply(keyEvents(refunds))
                        .window(windows, Event::timeMillis)
                        .withAllowedLateness(Duration.ofSeconds(10))
                        .countRecords("refund-windows")
                        .map(WindowResult::value)
                        .writeTo(Placeholders.createSink());
            } else {
                graph.confirmRemoval("refunds");
                graph.confirmRemoval("refund-windows");
            }
        });
    }
}
