package io.keylane.transfer.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.function.Timer;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.SourceRemovals;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The job reads partitions 0 and 1 of source {@code a}, whose identity is {@code x}. */
class ImportedOffsetValidatorTest {
    /** Each word is a source, a partition and an optional identity, such as {@code a0x}. */
    private static List<SourcePosition> parsePositions(String words, long offset) {
        return Arrays.stream(words.split(" ", -1))
                .map(word ->
                        new SourcePosition(word.substring(0, 1), word.charAt(1) - '0', word.substring(2), offset, 0))
                .toList();
    }

    private static List<SourcePosition> alignPositions(String words) {
        return alignPositions(parsePositions(words, 7), parsePositions("a0x a1x", 0));
    }

    private static List<SourcePosition> alignPositions(List<SourcePosition> imported, List<SourcePosition> discovered) {
        return ImportedOffsetValidator.alignPositions(imported, discovered, StateCatalog.EMPTY, List.of());
    }

    /** Source {@code b} is a dropped backfill, and partition 1 was added later. */
    @Test
    void takesNoAddedPartitionForRenamedSource() {
        assertThat(alignPositions("a0x b0x")).isEqualTo(parsePositions("a0x b0x", 7));
    }

    /** Source {@code b} has the input of a partition that {@code a} lacks, and is neither a backfill nor removed. */
    @Test
    void leavesMissingSourceForCheckOfRemovals() {
        List<SourcePosition> aligned = alignPositions("a0x b1x");

        assertThat(SourceRemovals.findConflict(aligned, StateCatalog.EMPTY, List.of("a"), List.of()))
                .endsWith("worker.confirmed-removals=b");
    }

    @Test
    void refusesRenamedSourceUnlessRemovalIsConfirmed() {
        List<SourcePosition> imported = parsePositions("a0x b0y", 7);
        List<SourcePosition> discovered = parsePositions("a0x c0y", 0);

        assertThatThrownBy(() -> alignPositions(imported, discovered))
                .hasMessageContaining("source='b' seems to be renamed to 'c'");
        assertThat(ImportedOffsetValidator.alignPositions(
                        imported, discovered, StateCatalog.EMPTY, List.of(StateSchema.confirmRemoval("b"))))
                .isEqualTo(imported);
    }

    @Test
    void acceptsOtherInputOnlyForRemovedSourceWithConfirmation() {
        List<SourcePosition> active = parsePositions("a0x b0y b1y", 7);
        List<SourcePosition> removed = active.stream()
                .map(position -> position.withRemoval(position.source().equals("b")))
                .toList();
        List<SourcePosition> discovered = parsePositions("a0x b0z", 0);
        List<StateSchema> confirmation = List.of(StateSchema.confirmRemoval("b"));

        assertThat(ImportedOffsetValidator.alignPositions(removed, discovered, StateCatalog.EMPTY, confirmation))
                .isEqualTo(removed);
        assertThatThrownBy(() -> alignPositions(removed, discovered)).hasMessageContaining("belongs to identity='y'");
        assertThatThrownBy(() ->
                        ImportedOffsetValidator.alignPositions(active, discovered, StateCatalog.EMPTY, confirmation))
                .hasMessageContaining("belongs to identity='y'");
    }

    @Test
    void refusesEndedPartitionOnlyWithoutIdentity() {
        List<SourcePosition> discovered = parsePositions("a0x", 0);
        var ended = new SourcePosition("a", 0, "x", 7, Timer.END_OF_INPUT_MILLIS);

        assertThat(alignPositions(List.of(ended), discovered)).containsExactly(ended);
        assertThatThrownBy(() -> alignPositions(List.of(ended.withIdentity("")), discovered))
                .hasMessageContainingAll("partition=0 of source='a'", "Remove its watermark");
    }

    @ParameterizedTest
    @CsvSource({"a0 a1, a0x a1x", "a0x, a0x", "a0x a1x b0y, a0x a1x b0y"})
    void acceptsCompleteOffsetsAndThoseOfOlderCheckpoints(String imported, String expected) {
        assertThat(alignPositions(imported)).isEqualTo(parsePositions(expected, 7));
    }

    @ParameterizedTest
    @CsvSource({
        "a0, lacks partition=1",
        "a0 a1 a2, partition=2 of source='a'",
        "a0 a1 b0, source='b'",
        "a0y a1y, belongs to identity='y'",
        "a0 a0 a1, two offsets",
        "b0y, no offset for any"
    })
    void refusesOffsetsThatWouldSkipOrRepeatInput(String imported, String expectedCause) {
        assertThatThrownBy(() -> alignPositions(imported)).hasMessageContaining(expectedCause);
    }
}
