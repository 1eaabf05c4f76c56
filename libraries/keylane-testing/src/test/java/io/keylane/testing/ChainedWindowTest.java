package io.keylane.testing;

import static io.keylane.testing.GraphJob.keyEvents;
import static io.keylane.testing.GraphJob.readTimedEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.DataStream;
import io.keylane.api.window.WindowResult;
import io.keylane.api.window.Windows;
import io.keylane.testing.TestJob.Event;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChainedWindowTest {
    private static final Windows WINDOWS = Windows.createTumbling(Duration.ofSeconds(10));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsResultThatEarlierWindowEmitsWithinItsLateness(boolean isSession) {
        JobHarness harness = JobHarness.builder(new GraphJob(graph -> {
                    DataStream<Event> events = readTimedEvents(graph, "events");
                    // Its output reaches no keyed operator, so its lateness delays nothing.
                    keyEvents(events)
                            .window(WINDOWS, Event::timeMillis)
                            .withAllowedLateness(Duration.ofDays(1))
                            .countRecords("other");
                    keyEvents(keyEvents(events)
                                    .window(
                                            isSession ? Windows.createSessions(Duration.ofMillis(10)) : WINDOWS,
                                            Event::timeMillis)
                                    .withAllowedLateness(Duration.ofSeconds(60))
                                    .countRecords("cards")
                                    .map(result ->
                                            new Event("all", result.window().getMaxTimeMillis())))
                            .window(WINDOWS, Event::timeMillis)
                            .countRecords("total")
                            .map(WindowResult::value)
                            .writeTo(Placeholders.createSink());
                }))
                .start();

        harness.addRecords("events", new Event("a", 1000));
        harness.advanceEventTime(15_000);
        harness.addRecords("events", new Event("b", 9000));
        harness.advanceEventTime(71_000);

        assertThat(harness.getOutput(Long.class)).containsExactly(2L);
    }

    @Test
    void delaysOnlyOperatorsThatFollowLateness() {
        JobHarness harness = JobHarness.builder(new GraphJob(graph -> {
                    DataStream<Event> events = readTimedEvents(graph, "events");
                    addBranch(events, "report", Duration.ofHours(1));
                    addBranch(events, "alert", Duration.ZERO);
                    addBranch(events, "summary", Duration.ofMinutes(1));
                }))
                .start();

        harness.addRecords("events", new Event("a", 1000));
        harness.advanceEventTime(9999);
        assertThat(harness.getOutput(String.class)).containsExactly("alert 1");

        harness.addRecords("events", new Event("b", 2000));
        harness.crashAndRestore();
        harness.advanceEventTime(69_999);
        assertThat(harness.getOutput(String.class)).containsExactly("alert 1", "summary 2");

        harness.addRecords("events", new Event("c", 3000));
        harness.advanceEventTime(3_609_999);
        assertThat(harness.getOutput(String.class)).containsExactly("alert 1", "summary 2", "report 3");
    }

    private static void addBranch(DataStream<Event> events, String name, Duration lateness) {
        DataStream<Event> results = keyEvents(events)
                .window(WINDOWS, Event::timeMillis)
                .withAllowedLateness(lateness)
                .countRecords(name + "-1")
                .map(result -> new Event("all", result.window().getMaxTimeMillis()));
        keyEvents(results)
                .window(WINDOWS, Event::timeMillis)
                .countRecords(name + "-2")
                .map(result -> name + " " + result.value())
                .writeTo(Placeholders.createSink());
    }
}
