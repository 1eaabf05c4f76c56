package io.keylane.transfer.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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

    private static ExportHeader writeAndParseHeader(EventTimeState eventTime) throws IOException {
        var catalog = new StateCatalog(Stream.of("first", "second")
                .map(operator -> new StateSchema(operator, "", StateSchema.Kind.TIMERS, "", "", ""))
                .toList());
        var placement = new Placement(1, List.of(), new int[0], List.of());
        var pin = new PinnedCheckpoint(
                1,
                "instance",
                1,
                new CheckpointId(1, 7),
                List.of(),
                catalog,
                placement,
                KEY_GROUP_WATERMARKS,
                eventTime,
                Map.of());
        byte[] json = ValueJson.MAPPER.writeValueAsBytes(
                ExportHeader.describeCheckpoint(pin, eventTime, List.of(), List.of()));
        return ExportHeader.parseHeader(json, 0, json.length);
    }
}
