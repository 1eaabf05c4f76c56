package io.keylane.testing;

import static io.keylane.testing.GraphJob.keyEvents;
import static io.keylane.testing.GraphJob.readTimedEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.DataStream;
import io.keylane.api.KeyedStream;
import io.keylane.api.temporal.JoinInterval;
import io.keylane.api.temporal.SequencePattern;
import io.keylane.api.window.WindowResult;
import io.keylane.api.window.Windows;
import io.keylane.testing.TestJob.Event;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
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

    @Test
    void keepsPartialMatchOfOperatorThatIsDeclaredAgain() {
        SequencePattern<Event> pattern = SequencePattern.<Event>builder(Duration.ofSeconds(1))
                .addSteps(2, event -> true)
                .build();
        Function<KeyedStream<String, Event>, DataStream<?>> operator =
                events -> events.matchPattern("refund-windows", pattern, Event::timeMillis)
                        .map(match -> (long) match.size());
        assertThat(runThroughRemoval(operator, 300)).containsExactly(2L);
        assertThat(runThroughRemoval(operator, 10_000)).containsExactly(2L);
    }

    @Test
    void keepsRecordOfJoinThatIsDeclaredAgain() {
        var interval =
                JoinInterval.create(Event::timeMillis, Event::timeMillis, Duration.ofMillis(1), Duration.ofSeconds(1));
        Function<KeyedStream<String, Event>, DataStream<?>> operator = events -> events.joinWithin(
                "refund-windows", events, interval, (first, second) -> second.timeMillis() - first.timeMillis());
        assertThat(runThroughRemoval(operator, 300)).containsExactly(400L);
        assertThat(runThroughRemoval(operator, 10_000)).containsExactly(400L);
    }

    /** The refunds have the times 100 and 500. Between them, the job runs without {@code operator} up to {@code endTimeMillis}. */
    private static List<Long> runThroughRemoval(
            Function<KeyedStream<String, Event>, DataStream<?>> operator, long endTimeMillis) {
        GraphJob job = createJob(true, operator);
        JobHarness harness = JobHarness.builder(job).start();
        harness.addRecords("refunds", new Event("a", 100));
        harness.advanceEventTime(200);
        harness.upgradeJob(createJob(false, operator));
        for (long timeMillis = 300; timeMillis <= endTimeMillis; timeMillis += 1000) {
            harness.advanceEventTime(timeMillis);
        }
        harness.upgradeJob(job);
        harness.addRecords("refunds", new Event("a", 500));
        harness.advanceEventTime(40_000);
        return harness.getOutput(Long.class);
    }

    private static GraphJob createJob(Windows windows, boolean hasRefunds) {
        return createJob(windows, hasRefunds, events -> events);
    }

    private static GraphJob createJob(
            Windows windows, boolean hasRefunds, UnaryOperator<KeyedStream<String, Event>> ordering) {
        return createJob(hasRefunds, events -> ordering.apply(events)
                .window(windows, Event::timeMillis)
                .withAllowedLateness(Duration.ofSeconds(10))
                .countRecords("refund-windows")
                .map(WindowResult::value));
    }

    private static GraphJob createJob(
            boolean hasRefunds, Function<KeyedStream<String, Event>, DataStream<?>> refundOperator) {
        return new GraphJob(graph -> {
            keyEvents(readTimedEvents(graph, "payments"))
                    .window(TUMBLING, Event::timeMillis)
                    .countRecords("payment-windows")
                    .writeTo(Placeholders.createSink());
            if (hasRefunds) {
                refundOperator
                        .apply(keyEvents(readTimedEvents(graph, "refunds")))
                        .writeTo(Placeholders.createSink());
            } else {
                graph.confirmRemoval("refunds");
                graph.confirmRemoval("refund-windows");
            }
        });
    }
}
