package io.keylane.transfer.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.function.Timer;
import io.keylane.api.state.State;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExportHeaderTest {
    private static final long[] KEY_GROUP_WATERMARKS = {4, 4};

    @Test
    void keepsWatermarksOfOperatorsThatAreAhead() throws IOException {
        var eventTime = new EventTimeState(
                List.of(
                        new EventTimeState.OperatorEntry(
                                "first", EventTimeState.Kind.EFFECTIVE, new long[] {999, 1200}),
                        new EventTimeState.OperatorEntry("first", EventTimeState.Kind.CLEANUP, new long[] {990, 990})),
                1500);

        ExportHeader header = writeAndParseHeader(eventTime);

        assertThat(header.toEventTime(false)).usingRecursiveComparison().isEqualTo(eventTime);
        assertThat(header.toWatermarks(2)).isEqualTo(KEY_GROUP_WATERMARKS);
    }

    @Test
    void keepsWatermarksOfExportedOperatorsIfJobAddsOthers() throws IOException {
        EventTimeState imported = writeAndParseHeader(EventTimeState.INITIAL).toEventTime(true);

        assertThat(imported.getWatermark("second", EventTimeState.Kind.EFFECTIVE, 1))
                .isEqualTo(4);
        assertThat(imported.getWatermark("added", EventTimeState.Kind.EFFECTIVE, 1))
                .isEqualTo(Long.MIN_VALUE);
    }

    @Test
    void keepsWatermarkOfRemovedOperatorBehindThoseOfKeyGroups() throws IOException {
        EventTimeState eventTime = EventTimeState.INITIAL.recordRemovals(List.of("removed"), new long[] {2, 2});

        EventTimeState imported = writeAndParseHeader(eventTime).toEventTime(true);

        assertThat(imported.getWatermark("removed", EventTimeState.Kind.EFFECTIVE, 1))
                .isEqualTo(2);
    }

    @Test
    void refusesNewOffsetsAtWatermarkOfFinishedJob() {
        byte[] json = """
                {"source_offsets":[{"source":"input","partition":0,"offset":0}],"min_watermark":%d,"expiry_limit":50}""".formatted(Timer.END_OF_INPUT_MILLIS).getBytes(UTF_8);

        assertThatThrownBy(() -> ExportHeader.parseHeader(json, 0, json.length))
                .hasMessageContainingAll("finished job", "expiry_limit=50");
    }

    @ParameterizedTest(name = "min_watermark={0} watermarks={1}")
    @CsvSource({"1000,,true", "999,,true", "998,,false", "50,,false", "50,[1000],true", "50,[60],false"})
    void keepsCleanupWatermarkUnlessWatermarkIsLowered(long minWatermark, String watermarks, boolean isKept) {
        ExportHeader header = parseHeader("""
                {"source_offsets":[],"key_group_count":2,"min_watermark":%d,
                "operators":[{"name":"op","watermarks":%s,"cleanup_watermarks":[1000]}]}""".formatted(minWatermark, watermarks));

        for (boolean isExtended : List.of(false, true)) {
            assertThat(header.toEventTime(isExtended).getWatermark("op", EventTimeState.Kind.CLEANUP, 1))
                    .isEqualTo(isKept ? 1000 : Long.MIN_VALUE);
        }
    }

    @ParameterizedTest(name = "sourceWatermark={0}")
    @CsvSource({"1000,true", "50,false", Timer.END_OF_INPUT_MILLIS + ",false"})
    void keepsCleanupWatermarkOfMergedKeyGroups(long sourceWatermark, boolean isKept) {
        ExportHeader header = parseHeader("""
                {"source_offsets":[{"source":"input","partition":0,"identity":"a","offset":7,"watermark":%d}],
                "key_group_count":2,"min_watermark":50,"operators":[{"name":"op","cleanup_watermarks":[1000]}]}""".formatted(sourceWatermark));

        assertThat(header.toEventTime(false).getWatermark("op", EventTimeState.Kind.CLEANUP, 1))
                .isEqualTo(isKept ? 1000 : Long.MIN_VALUE);
    }

    @Test
    void keepsWatermarksOfOperatorThatWasDeclaredAgain() throws IOException {
        EventTimeState eventTime = EventTimeState.INITIAL
                .recordRemovals(List.of("first"), new long[] {2, 900})
                .raiseWatermarks(
                        new EventTimeState.OperatorEntry("first", EventTimeState.Kind.CLEANUP, new long[] {2, 900}));

        EventTimeState imported = writeAndParseHeader(eventTime).toEventTime(false);

        assertThat(imported.getEffectiveWatermark("first", 0, KEY_GROUP_WATERMARKS))
                .isEqualTo(4);
        assertThat(imported.getEffectiveWatermark("first", 1, KEY_GROUP_WATERMARKS))
                .isEqualTo(900);
        assertThat(imported.getWatermark("first", EventTimeState.Kind.CLEANUP, 1))
                .isEqualTo(900);
    }

    @Test
    void refusesLoweredWatermarkThatKeyGroupWatermarksOverride() {
        assertThatThrownBy(() -> parseHeader("""
                        {"source_offsets":[],"key_group_count":2,"min_watermark":50,"key_group_watermarks":[900,901]}""")).hasMessageContainingAll("min_watermark=50", "key_group_watermarks");
    }

    @Test
    void refusesChangedOffsetOfEndedPartitionUntilItsWatermarkIsRemoved() throws IOException {
        var ended = new SourcePosition("input", 0, "file", 7, Timer.END_OF_INPUT_MILLIS);
        String exported = writeHeader(EventTimeState.INITIAL, List.of(ended));
        String rewound = exported.replace("\"offset\":7", "\"offset\":0");

        assertThat(parseHeader(exported).toPositions()).containsExactly(ended);
        assertThatThrownBy(() -> parseHeader(rewound)).hasMessageContainingAll("offset=0", "end_offset=7");
        assertThat(parseHeader(rewound.replace(",\"watermark\":" + Timer.END_OF_INPUT_MILLIS, ""))
                        .toPositions())
                .containsExactly(new SourcePosition("input", 0, "file", 0, 4));
    }

    /** Expected to fail: release 0.2.0 wrote no end_offset, so the header equals that of a partition that ends at 3. */
    @Test
    void failsToRefuseChangedOffsetOfEndedPartitionInExportOfEarlierRelease() {
        String rewound = """
                {"format_version":2,"source_offsets":[{"source":"input","partition":0,"identity":"file","offset":3,"watermark":%d}]}""".formatted(Timer.END_OF_INPUT_MILLIS);

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThatThrownBy(() -> parseHeader(rewound)));
    }

    private static ExportHeader parseHeader(String text) {
        byte[] json = text.getBytes(UTF_8);
        return ExportHeader.parseHeader(json, 0, json.length);
    }

    private static ExportHeader writeAndParseHeader(EventTimeState eventTime) throws IOException {
        return parseHeader(writeHeader(eventTime, List.of()));
    }

    private static String writeHeader(EventTimeState eventTime, List<SourcePosition> positions) throws IOException {
        var catalog = new StateCatalog(Stream.of("first", "second", "removed")
                .map(operator -> new StateSchema(
                        operator, "", StateSchema.Kind.TIMERS, "", "", "", State.NO_EXPIRY, operator.equals("removed")))
                .toList());
        var placement = new Placement(1, List.of(), new int[0], List.of());
        var pin = new PinnedCheckpoint(
                1,
                "instance",
                1,
                new CheckpointId(1, 7),
                positions,
                catalog,
                placement,
                KEY_GROUP_WATERMARKS,
                eventTime,
                Map.of());
        return ValueJson.MAPPER.writeValueAsString(
                ExportHeader.describeCheckpoint(pin, eventTime, List.of(), List.of()));
    }
}
