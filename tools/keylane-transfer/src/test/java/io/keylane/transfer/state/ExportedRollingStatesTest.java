package io.keylane.transfer.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.ReplaySource.EndOffset;
import io.keylane.api.rolling.RollingState;
import io.keylane.api.state.State;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.JobWatermarks;
import io.keylane.protocol.MissedInput;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.TimeRanges;
import io.keylane.testsupport.KnownIssue;
import io.keylane.transfer.load.ExportFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportedRollingStatesTest {
    private static final JobGraph ROLLING_JOB = createRollingJob(1000);
    private static final String HEAD_LINE =
            "{'operator':'op','key':1,'state':'features','value':'AcIDAgE=','expiry':%d}";

    /** A source that the job no longer has reached the expiry limit of 900. */
    private static final JobWatermarks WATERMARKS = new JobWatermarks(
            List.of(new SourcePosition("input", 0, "topic", 7, 500)),
            new long[] {500},
            new EventTimeState(List.of(), 900));

    @TempDir
    Path directory;

    @Test
    void keepsMarkAndBackfill() throws IOException {
        var backfill = new MissedInput.Backfill(
                List.of("features-replay"), "input", List.of(new EndOffset("topic", 5, false)), false, List.of(2L));
        var laterTimes = new TimeRanges(List.of(new TimeRanges.Range(5000, 6000)));
        var withoutWatermark = new JobWatermarks(List.of(), new long[] {Long.MIN_VALUE}, EventTimeState.INITIAL);
        for (MissedInput missed : List.of(
                new MissedInput(Long.MIN_VALUE, null, null, List.of("input"), List.of(1000L)),
                new MissedInput(123, null, laterTimes, List.of("input"), List.of(1000L)),
                new MissedInput(123, backfill, null, List.of("input"), List.of(1000L)))) {
            StateCatalog catalog = TestExports.createCatalog(ROLLING_JOB)
                    .mapSchemas(schema -> schema.missedInput() == null ? schema : schema.withMissedInput(missed));

            assertThat(importState(TestExports.exportHeader(catalog, withoutWatermark))
                            .missedInput())
                    .isEqualTo(missed);
        }
    }

    /** The model has a record for each millisecond, and {@code lostTime} is the latest one that any step has expired. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void marksExactlyTheExpiredInputThroughUpgradesAndImports(long seed) throws IOException {
        Random random = new Random(seed);
        long windowMillis = 1000;
        StateCatalog catalog = TestExports.createCatalog(createRollingJob(windowMillis));
        long readTime = 0;
        long lostTime = Long.MIN_VALUE;
        for (int step = 0; step < 20; step++) {
            readTime += random.nextInt(3000);
            long watermark = readTime - 1;
            lostTime = Math.max(lostTime, watermark - windowMillis + 1);
            if (random.nextBoolean()) {
                windowMillis += random.nextInt(3000);
                catalog = catalog.withSchemas(
                        StateSchema.describeGraph(createRollingJob(windowMillis)), operator -> watermark);
            }
            var watermarks = new JobWatermarks(
                    List.of(new SourcePosition("input", 0, "topic", 7, watermark)),
                    new long[] {watermark},
                    new EventTimeState(List.of(), watermark, null, Map.of("input", TimeRanges.coverPast(readTime))));
            windowMillis = random.nextLong(1, 5000);
            var options = new ImportOptions(random.nextBoolean() ? watermark - random.nextInt(9000) : null, false);

            try (ExportFiles export = TestExports.openExport(
                    directory,
                    TestExports.exportHeader(catalog, watermarks),
                    createRollingJob(windowMillis),
                    options)) {
                catalog = export.getCatalog();
                assertThat(export.getEventTime().readTimes())
                        .isEqualTo(watermarks.eventTime().readTimes());
            }

            assertThat(computeMaxMissedTime(catalog.schemas().get(catalog.getStateId("op", "features"))))
                    .isEqualTo(lostTime);
        }
    }

    /** An import of that release has lengthened the window at 490, after the records up to 440 had expired. Then a record at 100 arrived. */
    @Test
    void marksInputThatExpiredBeforeImportOfEarlierRelease() throws IOException {
        String lines = "\n{'operator':'op','key':1,'state':'features-nodes','map_key':1,'value':'','expiry':1099}\n"
                + HEAD_LINE.formatted(1449);

        assertThat(computeMaxMissedTime(importState(exportAsEarlierRelease() + lines)))
                .isEqualTo(500);
    }

    /** Records up to 700 had expired before that release lowered its watermarks to 500. */
    @KnownIssue("lowered-2: release 0.4.0 has not recorded the watermark that it has lowered.")
    @Test
    void failsToMarkInputThatExpiredBeforeEarlierReleaseLoweredWatermark() throws IOException {
        ObjectNode header = TestExports.exportHeader(
                TestExports.createCatalog(ROLLING_JOB),
                new JobWatermarks(WATERMARKS.positions(), new long[] {500}, new EventTimeState(List.of(), 500)));
        header.putObject("rolling_states").putObject("op/features");

        long missedTime = computeMaxMissedTime(importState(header));

        assertThatThrownBy(() -> assertThat(missedTime).isGreaterThanOrEqualTo(700))
                .isInstanceOf(AssertionError.class);
    }

    /** This release has exported a savepoint of release 0.4.0, and knows only its last TTL. */
    @Test
    void marksAllInputOfStateThatEarlierReleaseHasStored() throws IOException {
        StateCatalog catalog = TestExports.createCatalog(ROLLING_JOB)
                .mapSchemas(schema -> schema.missedInput() == null ? schema : schema.withMissedInput(MissedInput.NONE));

        assertThat(computeMaxMissedTime(importState(TestExports.exportHeader(catalog, WATERMARKS))))
                .isEqualTo(500);
    }

    @Test
    void marksAllInputOfEarlierReleaseIfStateHasNoEntry() throws IOException {
        assertThat(computeMaxMissedTime(importState(exportAsEarlierRelease()))).isEqualTo(500);
    }

    @Test
    void refusesReversedReadTimes() {
        ObjectNode header = exportWithoutState();
        header.putObject("read_times")
                .putObject("input")
                .putArray("ranges")
                .addObject()
                .put("start_millis", 2)
                .put("end_millis", 1);

        assertThatThrownBy(() -> importState(header)).hasMessageContaining("read_times of source='input' must have");
    }

    @Test
    void marksAddedStateWithExportedOutOfOrderness() throws IOException {
        assertThat(computeMaxMissedTime(importState(exportWithoutState().put("max_out_of_orderness", 50))))
                .isEqualTo(951);
    }

    @Test
    void boundsEventTimesByClockWithoutOutOfOrderness() throws IOException {
        long startMillis = System.currentTimeMillis();

        assertThat(computeMaxMissedTime(importState(exportWithoutState().without("max_out_of_orderness"))))
                .isGreaterThanOrEqualTo(startMillis + JobGraph.DEFAULT_MAX_EVENT_TIME_LEAD.toMillis());
    }

    @Test
    void identifiesFilesEquallyInLaterCommand() throws IOException {
        ObjectNode header = exportWithoutState().without("max_out_of_orderness");
        try (ExportFiles first = TestExports.openExport(directory, header, ROLLING_JOB, ImportOptions.DEFAULT)) {
            for (long firstMillis = System.currentTimeMillis(); System.currentTimeMillis() == firstMillis; ) {
                Thread.onSpinWait();
            }
            try (var second = new ExportFiles(List.of(directory), ROLLING_JOB, ImportOptions.DEFAULT)) {
                assertThat(second.listFileIds()).isEqualTo(first.listFileIds());
            }
        }
    }

    @Test
    void treatsStatesOfApplicationHeaderAsComplete() throws IOException {
        assertThat(computeMaxMissedTime(importState(exportWithoutState().without("checkpoint"))))
                .isEqualTo(Long.MIN_VALUE);
    }

    @Test
    void refusesBackfillWithoutSources() {
        ObjectNode header = exportWithoutState();
        header.putObject("rolling_states")
                .putObject("op/features")
                .putObject("backfill")
                .put("is_finished", false);

        assertThatThrownBy(() -> importState(header)).hasMessageContaining("its backfill needs sources");
    }

    private static JobGraph createRollingJob(long windowMillis) {
        return TestExports.createJob(RollingState.<Long>builder("features", time -> time)
                .setWindows(Duration.ofMillis(windowMillis))
                .setAllowedLateness(Duration.ZERO)
                .addCount("count")
                .build()
                .getStates()
                .toArray(State<?>[]::new));
    }

    private static long computeMaxMissedTime(StateSchema schema) {
        return schema.resolveMissedInput().computeMaxEventTime(Long.MAX_VALUE);
    }

    private static ObjectNode exportWithoutState() {
        return TestExports.exportHeader(TestExports.createCatalog(TestExports.createJob()), WATERMARKS);
    }

    private static ObjectNode exportAsEarlierRelease() {
        ObjectNode header = TestExports.exportHeader(TestExports.createCatalog(ROLLING_JOB), WATERMARKS);
        header.putObject("rolling_states").putObject("op/features");
        return header;
    }

    private StateSchema importState(Object header) throws IOException {
        try (ExportFiles export = TestExports.openExport(directory, header, ROLLING_JOB, ImportOptions.DEFAULT)) {
            return export.getCatalog().schemas().get(export.getCatalog().getStateId("op", "features"));
        }
    }
}
