package io.keylane.transfer.edit;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.Backfill;
import io.keylane.api.DataStream;
import io.keylane.api.JobGraph;
import io.keylane.api.function.Timer;
import io.keylane.api.rolling.RollingState;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.JobWatermarks;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.transfer.state.ErasureRequest;
import io.keylane.transfer.state.TestExports;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnfinishedBackfillsTest {
    private static final String SOURCE = "recent-replay";
    private static final SourcePosition UNREAD = new SourcePosition(SOURCE, 0, "topic", 5, Long.MIN_VALUE);
    private static final SourcePosition ENDED = new SourcePosition(SOURCE, 0, "topic", 9, Timer.END_OF_INPUT_MILLIS);

    private final JobGraph graph = buildGraph(true);
    private final StateCatalog catalog = TestExports.createCatalog(graph);

    @Test
    void listsUnreadSourceOnlyIfItReachesOperatorOrMap() {
        assertThat(createBackfills(graph, "backfilled").listSources(catalog, List.of(UNREAD)))
                .containsExactly(SOURCE);
        assertThat(createBackfills(graph, "plain", "backfilled/map").listSources(catalog, List.of(UNREAD)))
                .containsExactly(SOURCE);
        assertThat(createBackfills(graph, "plain").listSources(catalog, List.of(UNREAD)))
                .isEmpty();
    }

    @Test
    void listsNeitherEndedNorDroppedSource() {
        assertThat(createBackfills(graph, "backfilled").listSources(catalog, List.of(ENDED, UNREAD.withRemoval(true))))
                .isEmpty();
        assertThat(createBackfills(graph, "backfilled").listSourcesSince(createCheckpoint(catalog, ENDED), catalog))
                .isEmpty();
    }

    @Test
    void listsSourceThatCommandOrUpgradeAdds() {
        JobGraph formerGraph = buildGraph(false);
        PinnedCheckpoint start = createCheckpoint(TestExports.createCatalog(formerGraph));

        assertThat(createBackfills(graph, "backfilled").listSourcesSince(start, start.catalog()))
                .containsExactly(SOURCE);
        assertThat(createBackfills(formerGraph, "plain").listSourcesSince(start, catalog))
                .containsExactly(SOURCE);
    }

    private static UnfinishedBackfills createBackfills(JobGraph graph, String operator, String... mapNames) {
        return new UnfinishedBackfills(
                new ErasureRequest("id", graph, operator, List.of(mapNames), format -> List.of()));
    }

    private static PinnedCheckpoint createCheckpoint(StateCatalog catalog, SourcePosition... positions) {
        return TestExports.createCheckpoint(
                catalog, new JobWatermarks(List.of(positions), new long[1], EventTimeState.INITIAL));
    }

    private static JobGraph buildGraph(boolean hasBackfill) {
        JobGraph graph = new JobGraph();
        DataStream<Long> input = graph.readFrom("input", TestExports.createSource());
        DataStream<Long> timed = input.withEventTime(time -> time, Duration.ZERO);
        TestExports.addFunction(timed, "plain", 0);
        if (hasBackfill) {
            RollingState<Long> state = RollingState.<Long>builder("recent", time -> time)
                    .setWindows(Duration.ofHours(1))
                    .addCount("all", time -> true)
                    .build();
            DataStream<Long> missed = Backfill.builder(input, List.of(0L)).readRecords(state);
            TestExports.partitionRecords(timed)
                    .aggregateRolling(
                            "backfilled", state, TestExports.partitionRecords(missed), (time, values) -> time);
        }
        return graph;
    }
}
