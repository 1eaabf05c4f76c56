package io.keylane.testing;

import static io.keylane.testing.GraphJob.keyEvents;
import static io.keylane.testing.GraphJob.readTimedEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.DataStream;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.SideOutput;
import io.keylane.api.window.WindowResult;
import io.keylane.api.window.Windows;
import io.keylane.testing.TestJob.Event;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class WindowLatenessTest {
    private static final Windows TUMBLING = Windows.createTumbling(Duration.ofMillis(10));
    private static final Windows SLIDING = Windows.createSliding(Duration.ofMillis(10), Duration.ofMillis(5));
    private static final Windows SESSIONS = Windows.createSessions(Duration.ofMillis(10));
    private static final SideOutput<Event> LATE = new SideOutput<>("late");

    static List<Windows> listWindowKinds() {
        return List.of(TUMBLING, SLIDING, SESSIONS);
    }

    @ParameterizedTest
    @MethodSource("listWindowKinds")
    void countsLateRecordWithoutSideOutputAsDropped(Windows windows) {
        JobHarness harness = startJob(windows, 0);

        sendEach(harness, "b@100", "a@4");

        assertThat(harness.getRecordCount(RecordOutcome.LATE)).isEqualTo(1);
        assertThat(harness.getRecordCount(RecordOutcome.DROPPED)).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsLateRecordAsDroppedUnlessItsSideOutputIsConsumed(boolean isConsumed) {
        JobHarness harness = JobHarness.builder(new GraphJob(graph -> {
                    var counts = keyEvents(readTimedEvents(graph, "events"))
                            .window(TUMBLING, Event::timeMillis)
                            .withLateRecords(LATE)
                            .countRecords("count");
                    (isConsumed ? counts.getSideOutput(LATE) : counts).writeTo(Placeholders.createSink());
                }))
                .start();

        sendEach(harness, "b@100", "a@4");

        assertThat(harness.getRecordCount(RecordOutcome.LATE)).isEqualTo(1);
        assertThat(harness.getRecordCount(RecordOutcome.DROPPED)).isEqualTo(isConsumed ? 0 : 1);
    }

    @Test
    void countsRecordThatMissesOneOfItsSlidingWindows() {
        JobHarness harness = startJob(SLIDING, 0);

        sendEach(harness, "b@10", "a@7");

        assertThat(finishJob(harness)).containsExactly("a [5, 15) = 1");
        assertThat(harness.getRecordCount(RecordOutcome.LATE)).isEqualTo(1);
        assertThat(harness.getRecordCount(RecordOutcome.DROPPED)).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a@0 b@10 a@10           | 0 | a [0, 20) = 2                 | 0
            a@0 b@11 a@10           | 0 | a [0, 10) = 1                 | 1
            a@0 b@12 a@5            | 0 | a [0, 10) = 1                 | 1
            a@0 a@15 a@8            | 0 | a [0, 10) = 1; a [15, 25) = 1 | 1
            a@0 a@15 a@24 a@8       | 0 | a [0, 10) = 1; a [15, 34) = 2 | 1
            a@15 a@24 a@33 a@16     | 0 | a [15, 43) = 4                | 0
            b@12 a@5                | 0 | a [5, 15) = 1                 | 0
            a@0 b@12 a@5            | 5 | a [0, 10) = 1; a [0, 15) = 2  | 0
            """)
    void emitsNoOverlappingSessionsExceptAsUpdates(
            String events, long latenessMillis, String expected, long lateCount) {
        JobHarness harness = startJob(SESSIONS, latenessMillis);

        sendEach(harness, events.split(" ", -1));

        assertThat(finishJob(harness)).containsExactly(expected.split("; ", -1));
        assertThat(harness.getRecordCount(RecordOutcome.DROPPED)).isEqualTo(lateCount);
    }

    @Test
    void passesSessionToNextWindowInTime() {
        JobHarness harness = JobHarness.builder(new GraphJob(graph -> countEvents(
                        keyEvents(readTimedEvents(graph, "events"))
                                .window(SESSIONS, Event::timeMillis)
                                .countRecords("sessions")
                                .map(result ->
                                        new Event(result.key(), result.window().getMaxTimeMillis())),
                        "count",
                        TUMBLING,
                        0)))
                .start();

        sendEach(harness, "a@0", "b@10", "b@11");

        assertThat(harness.getOutput(String.class)).containsExactly("a [0, 10) = 1");
    }

    @ParameterizedTest
    @MethodSource("listWindowKinds")
    void keepsWindowsClosedWhenUpgradeRaisesLateness(Windows windows) {
        JobHarness harness = startJob(windows, 0);
        sendEach(harness, "a@0", "a@0", "a@0", "b@12");
        List<String> fired = harness.getOutput(String.class);

        harness.upgradeJob(createJob(windows, 1000));
        sendEach(harness, "a@4", "b@200");
        harness.crashAndRestore();
        sendEach(harness, "a@4", "c@100");

        assertThat(finishJob(harness)).isEqualTo(fired).contains("a [0, 10) = 3");
        assertThat(harness.getOutput(String.class)).contains("c [100, 110) = 1");
        assertThat(harness.getRecordCount(RecordOutcome.DROPPED)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void givesAddedWindowTheBacklogOfAddedSource(boolean followsOldWindow) {
        JobHarness harness = startJob(TUMBLING, 0);
        sendEach(harness, "old@1", "b@1000");

        harness.upgradeJob(new GraphJob(graph -> {
            DataStream<Event> results = countEvents(readTimedEvents(graph, "events"), "count", TUMBLING, 0)
                    .map(result -> new Event("result", result.window().getMaxTimeMillis()));
            DataStream<Event> added = readTimedEvents(graph, "added");
            countEvents(followsOldWindow ? added.union(results) : added, "added-count", TUMBLING, 0);
        }));
        for (long timeMillis : new long[] {1, 11, 12, 2001}) {
            harness.addRecords("added", new Event("a", timeMillis));
            sendEach(harness, "old@2");
            harness.crashAndRestore();
        }

        assertThat(finishJob(harness)).containsExactly("a [0, 10) = 1", "a [10, 20) = 2", "a [2000, 2010) = 1");
        assertThat(harness.getOutput(String.class))
                .filteredOn(text -> text.startsWith("old"))
                .hasSize(1);
        assertThat(harness.getRecordCount(RecordOutcome.DROPPED)).isEqualTo(4);
    }

    private static JobHarness startJob(Windows windows, long latenessMillis) {
        return JobHarness.builder(createJob(windows, latenessMillis)).start();
    }

    private static GraphJob createJob(Windows windows, long latenessMillis) {
        return new GraphJob(graph -> countEvents(readTimedEvents(graph, "events"), "count", windows, latenessMillis));
    }

    private static DataStream<WindowResult<String, Long>> countEvents(
            DataStream<Event> events, String name, Windows windows, long latenessMillis) {
        DataStream<WindowResult<String, Long>> counts = keyEvents(events)
                .window(windows, Event::timeMillis)
                .withAllowedLateness(Duration.ofMillis(latenessMillis))
                .countRecords(name);
        counts.map(result -> "%s [%d, %d) = %d"
                        .formatted(
                                result.key(),
                                result.window().startMillis(),
                                result.window().endMillis(),
                                result.value()))
                .writeTo(Placeholders.createSink());
        return counts;
    }

    /** Each of {@code events} is KEY@TIME, and meets the watermark of those before it. */
    private static void sendEach(JobHarness harness, String... events) {
        for (String event : events) {
            String[] parts = event.split("@", 2);
            harness.addRecords("events", new Event(parts[0], Long.parseLong(parts[1])));
            harness.runUntilIdle();
        }
    }

    /** Returns the windows of the key "a". */
    private static List<String> finishJob(JobHarness harness) {
        harness.endInput();
        return harness.getOutput(String.class).stream()
                .filter(text -> text.startsWith("a "))
                .toList();
    }
}
