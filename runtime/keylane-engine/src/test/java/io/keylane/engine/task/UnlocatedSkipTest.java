package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.Backfill;
import io.keylane.api.DataStream;
import io.keylane.api.JobGraph;
import io.keylane.api.KeyedStream;
import io.keylane.api.connector.ReplaySource.EndOffset;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.serialization.Serializers;
import io.keylane.engine.model.InputLog;
import io.keylane.engine.task.TaskScenario.Event;
import io.keylane.protocol.Failure;
import io.keylane.protocol.MissedInput;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.testing.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restore on a mirror has kept only the {@code endOffset} of a skip of the live source, which a backfill replays. */
class UnlocatedSkipTest {
    private static final long SKIP_END_OFFSET = 2;
    private static final long BACKFILL_END_OFFSET = 4;

    private final InputLog<Event> input = new InputLog<>(1);
    private final List<Long> replayedOffsets = new ArrayList<>();

    @Test
    void suspendsBackfillThatStartsBeforeEndOffsetOfSkip() {
        Failure cause = runBackfill(SKIP_END_OFFSET - 1);

        assertThat(replayedOffsets).isEmpty();
        assertThat(cause.message()).contains("start offset of at least 2");
    }

    @Test
    void runsBackfillThatStartsAtEndOffsetOfSkip() {
        assertThat(runBackfill(SKIP_END_OFFSET)).isNull();

        assertThat(replayedOffsets).containsExactly(2L, 3L);
    }

    /** Returns the cause of the suspension, or null. Each record's event time equals its offset. */
    private Failure runBackfill(long startOffset) {
        for (long offset = 0; offset < BACKFILL_END_OFFSET; offset++) {
            input.appendRecord(0, new Event("key", offset, ""));
        }
        input.startAtEnd();
        var cluster = new TaskCluster(
                new SimulatedCluster(1),
                () -> buildGraph(startOffset),
                1,
                TaskScenario.DEFAULT_LIMITS,
                TaskTiming.DEFAULT);
        var endOffsets = List.of(new EndOffset(input.identity, BACKFILL_END_OFFSET, false));
        cluster.catalog = cluster.catalog.mapSchemas(schema -> {
            MissedInput missed = schema.missedInput();
            return missed == null
                    ? schema
                    : schema.withMissedInput(
                            missed.withBackfill(missed.backfill().withProgress(endOffsets, false)));
        });
        cluster.skippedRecords =
                List.of(new SkippedRecord("input", 0, SkippedRecord.UNKNOWN_OFFSET, 0, SKIP_END_OFFSET));
        input.appendRecord(0, new Event("key", BACKFILL_END_OFFSET, ""));
        cluster.startAttempt(1);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getPositions())
                .as("the live input continues")
                .filteredOn(position -> position.source().equals("input"))
                .map(SourcePosition::offset)
                .containsExactly(BACKFILL_END_OFFSET + 1);
        return cluster.getHosts().get(0).backfillSuspension.findCause();
    }

    private JobGraph buildGraph(long startOffset) {
        RollingState<Event> state = RollingState.builder("features", Event::timeMillis)
                .setWindows(Duration.ofSeconds(1))
                .addCount("count")
                .build();
        JobGraph graph = new JobGraph();
        DataStream<Event> events = graph.readFrom("input", input);
        DataStream<Event> replayed = Backfill.builder(events, List.of(startOffset))
                .readRecords(state)
                .filter(event -> replayedOffsets.add(event.timeMillis()));
        keyEvents(events.withEventTime(Event::timeMillis, Duration.ZERO))
                .aggregateRolling("operator", state, keyEvents(replayed), (event, values) -> event);
        return graph;
    }

    private static KeyedStream<String, Event> keyEvents(DataStream<Event> events) {
        return events.keyBy(Event::key, Serializers.STRING, Serializers.forRecord(Event.class));
    }
}
