package io.keylane.testing;

import static io.keylane.testing.GraphJob.keyEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.Backfill;
import io.keylane.api.DataStream;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.SideOutput;
import io.keylane.api.rolling.RollingState;
import io.keylane.coordinator.admin.Finding;
import io.keylane.testing.TestJob.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The second of three history rows is invalid. Each test applies one remedy that the status names. */
class InvalidHistoryTest {
    private static final long INVALID = -1;
    private static final List<Long> HISTORY = List.of(1L, INVALID, 3L);
    private static final List<Long> CORRECTED_HISTORY = List.of(1L, 2L, 3L);
    private static final Duration WINDOW = Duration.ofDays(1);
    private static final SideOutput<DeadLetter> DEAD = new SideOutput<>("dead");

    private final JobErrors errors = new JobErrors(0);
    private final MemoryConnectors connectors = new MemoryConnectors(1, 0, errors);
    private final HarnessCluster cluster = new HarnessCluster(0, 0, connectors, errors);
    private final List<Long> liveTimes = new ArrayList<>();

    @BeforeEach
    void suspendBackfill() {
        startJob("features", HISTORY, false);

        assertThat(processLiveRecord()).containsExactly("live");
        assertThat(listSuspensions())
                .singleElement()
                .asString()
                .contains("row 1 is invalid", "keylane skip features-history 0 1", "dead letters", "rename");
    }

    @Test
    void finishesAfterSkip() {
        cluster.skipRecord("features-history", 0, 1);

        assertFinished(4);
    }

    @Test
    void finishesWithDeadLetters() {
        startJob("features", HISTORY, true);

        assertFinished(4);
        assertThat(connectors.getDestination().selectRecords(index -> true, Long.class))
                .containsExactly(1L);
    }

    @Test
    void continuesLiveInputAfterCorrectionAndRepeatsBackfillOfRenamedState() {
        startJob("features", CORRECTED_HISTORY, false);

        assertThat(processLiveRecord()).containsExactly("live");
        assertThat(listSuspensions()).singleElement().asString().contains("belongs to identity", "rename");

        startJob("corrected", CORRECTED_HISTORY, false);

        assertFinished(6);
    }

    private void assertFinished(int expectedCount) {
        cluster.runUntilIdle();
        assertThat(processLiveRecord()).containsExactlyInAnyOrder("live", "count=" + expectedCount);
        assertThat(listSuspensions()).isEmpty();
    }

    private List<String> processLiveRecord() {
        int outputCount = getOutput().size();
        liveTimes.add(100L + liveTimes.size());
        cluster.crashAndRestore();
        cluster.runUntilIdle();
        return getOutput().subList(outputCount, getOutput().size());
    }

    private List<String> getOutput() {
        return connectors.getDestination().selectRecords(index -> true, String.class);
    }

    private List<String> listSuspensions() {
        return cluster.getStatus().findings().stream()
                .filter(finding -> finding.cause() == Finding.Cause.BACKFILL_SUSPENDED)
                .map(Finding::description)
                .toList();
    }

    private void startJob(String stateName, List<Long> history, boolean hasDeadLetters) {
        RollingState<Event> state = RollingState.builder(stateName, Event::timeMillis)
                .setWindows(WINDOW)
                .addCount("count")
                .build();
        cluster.startWorkers(
                new GraphJob(graph -> {
                    if (!stateName.equals("features")) {
                        graph.confirmRemoval("card/features");
                        graph.confirmRemoval("card/features-nodes");
                    }
                    DataStream<Event> live = graph.readFrom("live", new ListSource("topic", liveTimes, false));
                    DataStream<Event> missed = Backfill.builder(live, List.of(0L))
                            .setHistory(new ListSource(history.toString(), history, true))
                            .readRecords(state);
                    if (hasDeadLetters) {
                        missed = missed.withDeadLetters(DEAD);
                        missed.getSideOutput(DEAD)
                                .map(DeadLetter::offset)
                                .writeTo(connectors.getDestination().createSink(0));
                    }
                    DataStream<Event> timed = live.withEventTime(Event::timeMillis, Duration.ZERO);
                    keyEvents(timed)
                            .aggregateRolling(
                                    "card",
                                    state,
                                    keyEvents(missed),
                                    (event, values) -> "count=" + values.getCount("count", WINDOW))
                            .union(timed.map(event -> "live"))
                            .writeTo(connectors.getDestination().createSink(0));
                }),
                List.of());
        cluster.runUntilIdle();
    }

    private record ListSource(String identity, List<Long> times, boolean isBounded) implements Source<Event> {
        @Override
        public List<PartitionOffset> discoverPartitions() {
            return List.of(new PartitionOffset(0, identity, 0));
        }

        @Override
        public SourceReader<Event> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            return new SourceReader<>() {
                private int offset = partitions.isEmpty()
                        ? Integer.MAX_VALUE
                        : (int) partitions.get(0).offset();

                @Override
                public int pollRecords(SourceOutput<Event> output, int maxRecordCount) {
                    if (offset >= times.size()) {
                        return 0;
                    } else if (times.get(offset) == INVALID) {
                        output.rejectRecord(0, offset, "", new ConnectorException("row " + offset + " is invalid"));
                    } else {
                        output.emitRecord(0, offset, new Event("key", times.get(offset)));
                    }
                    if (++offset == times.size() && isBounded) {
                        output.endPartition(0);
                    }
                    return 1;
                }

                @Override
                public void close() {}
            };
        }
    }
}
