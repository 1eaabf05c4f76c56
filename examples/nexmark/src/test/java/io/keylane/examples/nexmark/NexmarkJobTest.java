package io.keylane.examples.nexmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.examples.nexmark.check.EventGenerator;
import io.keylane.examples.nexmark.check.RowComparison;
import io.keylane.examples.nexmark.check.SequentialQueries;
import io.keylane.examples.nexmark.model.Event;
import io.keylane.examples.nexmark.model.Row;
import io.keylane.testing.JobHarness;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class NexmarkJobTest {
    private static final int BATCH_COUNT = 6;
    private static final int BATCH_SIZE = 500;

    static Stream<Arguments> generateCases() {
        return Stream.of("q3", "q4", "q5", "q8", "q11")
                .flatMap(query -> LongStream.of(1, 2).mapToObj(seed -> Arguments.of(query, seed)));
    }

    /** The input spans a minute of event time, so windows close and auctions expire between the crashes. */
    @ParameterizedTest(name = "{0} seed={1}")
    @MethodSource("generateCases")
    void matchesTheSequentialResultAcrossCrashes(String query, long seed) {
        JobHarness harness = JobHarness.builder(new NexmarkJob(), query, "in", "out")
                .setSeed(seed)
                .setPartitionCount(2)
                .start();
        EventGenerator generator = new EventGenerator(seed, 50);
        SequentialQueries reference = new SequentialQueries();
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            for (int index = 0; index < BATCH_SIZE; index++) {
                Event event = generator.createEvent();
                reference.addEvent(event);
                harness.addPartitionRecords("events", index % 2, List.of(event));
            }
            if (batch % 2 == 1) {
                harness.crashAndRestore();
            }
            harness.runUntilIdle();
        }
        harness.endInput();

        List<Row> expectedRows = reference.computeRows(query);
        List<Row> rows = harness.getOutput(Row.class);
        assertThat(expectedRows).isNotEmpty();
        assertThat(RowComparison.findDifference(expectedRows, rows)).isNull();
        assertThat(RowComparison.findDifference(expectedRows, rows.subList(1, rows.size())))
                .isNotNull();
        assertThat(RowComparison.findDifference(
                        expectedRows,
                        Stream.concat(rows.stream(), Stream.of(rows.get(0))).toList()))
                .isNotNull();
    }
}
