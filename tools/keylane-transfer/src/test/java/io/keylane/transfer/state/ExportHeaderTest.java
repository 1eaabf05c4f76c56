package io.keylane.transfer.state;

import static io.keylane.transfer.state.TestExports.addSource;
import static io.keylane.transfer.state.TestExports.addWindow;
import static io.keylane.transfer.state.TestExports.createCatalog;
import static io.keylane.transfer.state.TestExports.createChain;
import static io.keylane.transfer.state.TestExports.exportHeader;
import static io.keylane.transfer.state.TestExports.importWatermarks;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.keylane.api.JobGraph;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.temporal.SequencePattern;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.EventTimeState.Kind;
import io.keylane.protocol.EventTimeState.OperatorEntry;
import io.keylane.protocol.JobWatermarks;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports the watermarks of a chain with an output delay of 100 ms, edits the header, and imports it. */
class ExportHeaderTest {
    private static final long END = Timer.END_OF_INPUT_MILLIS;
    private static final SourcePosition ACTIVE = new SourcePosition("input", 0, "file", 7, 1500);
    private static final SourcePosition ENDED = new SourcePosition("input", 0, "file", 7, END);
    private static final JobWatermarks RUNNING = new JobWatermarks(
            List.of(ACTIVE),
            new long[] {800, 850},
            new EventTimeState(
                    List.of(
                            new OperatorEntry("first", Kind.EFFECTIVE, new long[] {999, 1200}),
                            new OperatorEntry("second", Kind.CLEANUP, new long[] {801, 850})),
                    1500));

    private final JobGraph graph = createChain(true, 100);
    private final StateCatalog catalog = createCatalog(graph);
    private final ObjectNode header = exportHeader(catalog, RUNNING);

    @TempDir
    Path directory;

    @Test
    void keepsWatermarksOfOperatorsThatAreAhead() throws IOException {
        assertThat(importHeader(header)).usingRecursiveComparison().isEqualTo(RUNNING);
    }

    /** Release 0.4.0 exported none. */
    @ParameterizedTest(name = "keyGroupCount={0}")
    @CsvSource({"3, 850", "2, " + Long.MIN_VALUE})
    void derivesCleanupWatermarkOfPatternForMergedKeyGroups(int keyGroupCount, long expectedWatermark)
            throws IOException {
        JobGraph job = new JobGraph();
        addSource(job, "input")
                .keyBy(time -> time, Serializers.LONG, Serializers.LONG)
                .matchPattern(
                        "pattern",
                        SequencePattern.<Long>builder(Duration.ofSeconds(1))
                                .addSteps(2, time -> true)
                                .build(),
                        time -> time);
        var watermarks = new JobWatermarks(List.of(ACTIVE), new long[] {800, 850}, new EventTimeState(List.of(), 1500));
        ObjectNode edited = exportHeader(createCatalog(job), watermarks).put("key_group_count", keyGroupCount);

        JobWatermarks imported = importWatermarks(directory, edited, job, ImportOptions.DEFAULT);

        assertThat(imported.keyGroupWatermarks()).startsWith(800);
        assertThat(imported.eventTime().getWatermark("pattern", Kind.CLEANUP, 0))
                .isEqualTo(expectedWatermark);
    }

    /** An export of release 0.4.0 has no {@code position_hash}. */
    @ParameterizedTest
    @CsvSource({
        "topic, 7, true, 3",
        "topic, 9, true, 0",
        "other, 7, true, 0",
        ", 7, true, 0",
        "topic, 7, false, 3",
        ", 0, false, 0"
    })
    void keepsGenerationOnlyAtExportedPosition(String identity, long offset, boolean hasHash, int expectedGeneration)
            throws IOException {
        var position = new SourcePosition("input", 0, "topic", 7, 1500, 3);
        ObjectNode edited = exportHeader(
                catalog, new JobWatermarks(List.of(position), RUNNING.keyGroupWatermarks(), RUNNING.eventTime()));
        ObjectNode element =
                edited.withObject("/source_offsets/0").put("identity", identity).put("offset", offset);
        if (!hasHash) {
            element.remove("position_hash");
        }

        assertThat(importHeader(edited).positions())
                .map(SourcePosition::generation)
                .containsExactly(expectedGeneration);
    }

    @Test
    void keepsWatermarksOfExportedOperatorsIfJobAddsOthers() throws IOException {
        addWindow(addSource(graph, "other"), "added", 0);

        assertThat(getWatermark(importHeader(header), "second", 1)).isEqualTo(850);
        assertThat(getWatermark(importHeader(header), "added", 1)).isEqualTo(Long.MIN_VALUE);
    }

    @Test
    void keepsWatermarkOfRemovedOperatorBehindThoseOfKeyGroups() throws IOException {
        addWindow(addSource(graph, "other"), "removed", 0);
        EventTimeState eventTime = RUNNING.eventTime().recordRemovals(List.of("removed"), new long[] {2, 2});
        StateCatalog stored = createCatalog(graph).withSchemas(catalog.schemas());

        JobWatermarks imported =
                importHeader(exportHeader(stored, new JobWatermarks(List.of(ACTIVE), new long[] {4, 4}, eventTime)));

        assertThat(getWatermark(imported, "removed", 1)).isEqualTo(2);
    }

    @Test
    void keepsWatermarksOfOperatorThatWasDeclaredAgain() throws IOException {
        EventTimeState eventTime = EventTimeState.INITIAL
                .recordRemovals(List.of("second"), new long[] {2, 900})
                .raiseWatermarks(new OperatorEntry("second", Kind.CLEANUP, new long[] {2, 900}));

        JobWatermarks imported =
                importHeader(exportHeader(catalog, new JobWatermarks(List.of(ACTIVE), new long[] {4, 4}, eventTime)));

        assertThat(getWatermark(imported, "second", 0)).isEqualTo(4);
        assertThat(getWatermark(imported, "second", 1)).isEqualTo(900);
        assertThat(imported.eventTime().getWatermark("second", Kind.CLEANUP, 1)).isEqualTo(900);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "min_watermark":800                   | "min_watermark":799
            "max_watermark":850                   | "max_watermark":851
            "expiry_limit":1500                   | "expiry_limit":5
            800                                   | 50
            \\[800,850]                           | [850,800]
            \\[999,1200]                          | [999,1199]
            \\[801,850]                           | null
            "watermark_checksum":"[^"]*"          | "watermark_checksum":null
            """)
    void refusesEditedWatermarks(String pattern, String replacement) {
        assertThatThrownBy(() -> importHeader(header.toString().replaceAll(pattern, replacement)))
                .hasMessageContainingAll("were edited", "--lower-watermark");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'max_watermark':900",
                "'key_group_watermarks':[900,901]",
                "'max_watermark':50,'operators':[{'name':'second','cleanup_watermarks':[52]}]"
            })
    void refusesLoweredWatermarkInExportWithoutChecksum(String fields) {
        String edited =
                "{'format_version':3,'source_offsets':[],'key_group_count':2,'min_watermark':50," + fields + "}";

        assertThatThrownBy(() -> importWatermarks(directory, edited, createChain(false, 0), ImportOptions.DEFAULT))
                .hasMessageContainingAll("watermark=50", "--lower-watermark");
    }

    @Test
    void acceptsRenamedOperatorAndWatermarksThatWereRoundedToDoubles() throws IOException {
        var cleanup = new OperatorEntry("former", Kind.CLEANUP, new long[] {END - 3000});
        JobGraph exported = new JobGraph();
        addWindow(addSource(exported, "input"), "former", 3000);
        String edited = exportHeader(
                        createCatalog(exported),
                        new JobWatermarks(List.of(ENDED), new long[] {END}, new EventTimeState(List.of(cleanup), 50)))
                .toString()
                .replace("former", "second")
                .replace(Long.toString(END), "9223372036854776000")
                .replace(Long.toString(END - 3000), "9223372036854773000");

        assertThat(getWatermark(importHeader(edited), "second", 0)).isEqualTo(END);
    }

    @ParameterizedTest(name = "mergesLists={0}")
    @ValueSource(booleans = {false, true})
    void keepsWindowsClosedWithAnotherKeyGroupCount(boolean mergesLists) throws IOException {
        String edited = header.put("key_group_count", 3).toString();
        if (mergesLists) {
            edited = edited.replace("[800,850]", "null")
                    .replace("[999,1200]", "[999]")
                    .replace("[801,850]", "[850]");
        }

        JobWatermarks imported = importHeader(edited);

        assertThat(imported.keyGroupWatermarks()).containsExactly(800, 800, 800);
        assertThat(getWatermark(imported, "first", 1)).isEqualTo(999);
        assertThat(imported.eventTime().getWatermark("second", Kind.CLEANUP, 2)).isEqualTo(850);
    }

    @ParameterizedTest(name = "maxWatermark={0}")
    @ValueSource(longs = {50, 900})
    void lowersEachOperatorByItsInputDelayAndOpensLaterWindows(long maxWatermark) throws IOException {
        JobWatermarks imported = importWatermarks(directory, header, graph, new ImportOptions(maxWatermark, false));

        assertThat(imported.positions().get(0).watermark()).isEqualTo(maxWatermark);
        assertThat(getWatermark(imported, "first", 0)).isEqualTo(maxWatermark);
        assertThat(getWatermark(imported, "second", 0)).isEqualTo(maxWatermark - 100);
        assertThat(imported.eventTime().getWatermark("second", Kind.CLEANUP, 0)).isEqualTo(Long.MIN_VALUE);
        assertThat(imported.eventTime().expiryLimit()).isEqualTo(maxWatermark);
    }

    @Test
    void refusesNewOffsetsOfFinishedJobUntilWatermarkIsLowered() throws IOException {
        ObjectNode finished = exportHeader(
                catalog, new JobWatermarks(List.of(ENDED), new long[] {END}, new EventTimeState(List.of(), 50)));
        finished.putArray("source_offsets")
                .addObject()
                .put("source", "input")
                .put("partition", 0)
                .put("offset", 0);

        assertThatThrownBy(() -> importHeader(finished))
                .hasMessageContainingAll("finished job", "--lower-watermark", "expiry_limit=50");
        assertThat(importWatermarks(directory, finished, graph, new ImportOptions(50L, false))
                        .positions())
                .containsExactly(new SourcePosition("input", 0, "", 0, 50));
    }

    @Test
    void refusesChangedOffsetOfEndedPartitionUntilItsWatermarkIsRemoved() throws IOException {
        String exported = exportHeader(
                        catalog, new JobWatermarks(List.of(ENDED), new long[] {4}, EventTimeState.INITIAL))
                .toString();
        String rewound = exported.replace("\"offset\":7", "\"offset\":0");

        assertThat(importHeader(exported).positions()).containsExactly(ENDED);
        assertThatThrownBy(() -> importHeader(rewound)).hasMessageContainingAll("offset=0", "end_offset=7");
        assertThat(importHeader(rewound.replace(",\"watermark\":" + END, "")).positions())
                .containsExactly(new SourcePosition("input", 0, "file", 0, 4));
    }

    private JobWatermarks importHeader(Object text) throws IOException {
        return importWatermarks(directory, text, graph, ImportOptions.DEFAULT);
    }

    private static long getWatermark(JobWatermarks watermarks, String operator, int keyGroup) {
        return watermarks.eventTime().getEffectiveWatermark(operator, keyGroup, watermarks.keyGroupWatermarks());
    }
}
