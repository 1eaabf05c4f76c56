package io.keylane.transfer.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.keylane.api.JobGraph;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.ImportOrigin;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Checks what an import learns from a header about the exported job's names and skips. */
class ExportOriginTest {
    private static final SourcePosition POSITION = new SourcePosition("input", 0, "topic-id", 9, Long.MIN_VALUE);
    private static final SkippedRecord SKIPPED = new SkippedRecord("input", 0, 4, 1000);

    private final String headerText = exportHeader(createCatalog("cards", "seen"));

    @Test
    void verifiesUnchangedNamesAndIgnoresAddedOperator() {
        assertThat(NameChecksums.describeOrigin(
                        parseHeader(headerText), createCatalog("cards", "seen", "added", "seen")))
                .isEqualTo(new ImportOrigin("instance", List.of(), List.of(), true));
    }

    @Test
    void recordsRenamedOperatorAndMap() {
        ImportOrigin origin = NameChecksums.describeOrigin(
                parseHeader(headerText.replace("cards", "accounts")), createCatalog("accounts", "known"));

        assertThat(origin.renamedChecksums())
                .containsExactly(NameChecksums.computeChecksum("cards"), NameChecksums.computeChecksum("accounts"));
        assertThat(origin.unverifiedNames()).containsExactly("accounts/known");
    }

    @Test
    void verifiesNoNameWithoutChecksums() {
        ExportHeader header = parseHeader(headerText.replaceAll(",\"name_checksums\":\"[^\"]*\"", ""));

        assertThat(NameChecksums.describeOrigin(header, createCatalog("cards", "seen"))
                        .unverifiedNames())
                .containsExactly("cards", "cards/seen");
    }

    @Test
    void keepsSkipOnlyForSameInput() {
        List<SavedSkip> skips = parseHeader(headerText).toSkips();

        assertThat(SavedSkip.selectRecords(skips, List.of(POSITION))).containsExactly(SKIPPED);
        assertThat(SavedSkip.selectRecords(skips, List.of(POSITION.withIdentity("other-id"))))
                .isEmpty();
    }

    @Test
    void refusesSkipWithoutOffset() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parseHeader(headerText.replace("\"offset\":4,", "")))
                .withMessageContaining("offset");
    }

    /** {@code names} has the name of each operator, followed by that of its map. */
    private static StateCatalog createCatalog(String... names) {
        JobGraph graph = new JobGraph();
        var input = TestExports.addSource(graph, "input");
        for (int index = 0; index < names.length; index += 2) {
            TestExports.addFunction(
                    input, names[index], 0, MapState.declare(names[index + 1], Serializers.LONG, Serializers.LONG));
        }
        return TestExports.createCatalog(graph);
    }

    private static String exportHeader(StateCatalog catalog) {
        var pin = new PinnedCheckpoint(
                1,
                "instance",
                1,
                new CheckpointId(1, 7),
                List.of(POSITION),
                catalog,
                new Placement(1, List.of(), new int[0], List.of()),
                new long[1],
                EventTimeState.INITIAL,
                Map.of(),
                List.of(SKIPPED),
                null);
        return ValueJson.MAPPER
                .valueToTree(ExportHeader.describeCheckpoint(pin, pin.eventTime(), List.of(), 0L, null, List.of()))
                .toString();
    }

    private static ExportHeader parseHeader(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return ExportHeader.parseHeader(bytes, 0, bytes.length);
    }
}
