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
import io.keylane.transfer.load.ExportFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportedRollingStatesTest {
    private static final JobGraph ROLLING_JOB =
            TestExports.createJob(RollingState.<Long>builder("features", time -> time)
                    .setWindows(Duration.ofSeconds(1))
                    .addCount("count")
                    .build()
                    .getStates()
                    .toArray(State<?>[]::new));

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
                List.of("features-replay"), "input", List.of(new EndOffset("topic", 5, false)), false);
        for (MissedInput missed : List.of(
                new MissedInput(Long.MIN_VALUE, null), new MissedInput(123, null), new MissedInput(123, backfill))) {
            StateCatalog catalog = TestExports.createCatalog(ROLLING_JOB)
                    .mapSchemas(schema -> schema.missedInput() == null ? schema : schema.withMissedInput(missed));

            assertThat(importState(TestExports.exportHeader(catalog, WATERMARKS))
                            .missedInput())
                    .isEqualTo(missed);
        }
    }

    @Test
    void marksAddedStateWithExportedOutOfOrderness() throws IOException {
        assertThat(importState(exportWithoutState().put("max_out_of_orderness", 50))
                        .computeMaxMissedEventTime())
                .isEqualTo(951);
    }

    @Test
    void boundsEventTimesByClockWithoutOutOfOrderness() throws IOException {
        long startMillis = System.currentTimeMillis();

        assertThat(importState(exportWithoutState().without("max_out_of_orderness"))
                        .computeMaxMissedEventTime())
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
        assertThat(importState(exportWithoutState().without("checkpoint")).computeMaxMissedEventTime())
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

    private static ObjectNode exportWithoutState() {
        return TestExports.exportHeader(TestExports.createCatalog(TestExports.createJob()), WATERMARKS);
    }

    private StateSchema importState(ObjectNode header) throws IOException {
        try (ExportFiles export = TestExports.openExport(directory, header, ROLLING_JOB, ImportOptions.DEFAULT)) {
            return export.getCatalog().schemas().get(export.getCatalog().getStateId("op", "features"));
        }
    }
}
