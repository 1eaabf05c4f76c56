package io.keylane.engine.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.Destination;
import io.keylane.api.connector.StreamSnapshot;
import io.keylane.api.connector.StreamWriter;
import io.keylane.protocol.CheckpointId;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OutputSuccessionTest {
    private static final String SUCCESSOR_ID = new UUID(0, 1).toString();
    private static final String OTHER_SUCCESSOR_ID = new UUID(0, 2).toString();

    private final FakeDestination destination = new FakeDestination();
    private final OutputSuccession succession =
            new OutputSuccession(destination, "original", new CheckpointId(3, 40), 2);

    private void publishProgress(int streamIndex, StreamProgress progress) {
        destination.openStream("original", streamIndex).publishRecords(consumer -> {}, progress.encodeProgress());
    }

    private StreamProgress readProgress(int streamIndex) {
        return StreamProgress.decodeProgress(
                destination.openStream("original", streamIndex).readProgress());
    }

    @Test
    void refusesWithoutFencingIfDestinationCannotInspectStreams() {
        Destination writeOnly = (instanceId, streamIndex) -> {
            throw new AssertionError("The check has fenced streamIndex=" + streamIndex);
        };
        var succession = new OutputSuccession(writeOnly, "original", new CheckpointId(1, 40), 1);

        assertThatThrownBy(succession::findUntrackedOutput).hasMessageContainingAll("inspectStream", "--repeat-output");
    }

    @Test
    void letsOnlyOneRestoreContinueOutputThatEndsAtSavepoint() {
        publishProgress(0, new StreamProgress(3, 41, 0));
        publishProgress(1, new StreamProgress(3, 17, 0));

        assertThat(succession.findRepeatedOutput(OTHER_SUCCESSOR_ID, false)).isNull();
        assertThat(succession.findRepeatedOutput(SUCCESSOR_ID, true)).isNull();

        assertThat(readProgress(1).attempt()).isEqualTo(Integer.MAX_VALUE);
        assertThat(succession.findRepeatedOutput(SUCCESSOR_ID, true)).isNull();
        assertThat(succession.findRepeatedOutput(OTHER_SUCCESSOR_ID, true)).startsWith("Another restore");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void findsOneLaterRecordInAnyStreamAndThenRetiresNone(int lastStreamIndex) {
        IntStream.range(0, lastStreamIndex)
                .forEach(streamIndex -> publishProgress(streamIndex, new StreamProgress(3, 41, 0)));
        publishProgress(lastStreamIndex, new StreamProgress(4, 41, 1));

        assertThat(succession.findRepeatedOutput(SUCCESSOR_ID, true)).contains("epoch=41", "3-40");
        assertThat(readProgress(0)).isEqualTo(new StreamProgress(3, 41, 0));
    }

    @ParameterizedTest
    @CsvSource({
        "NONE, 41, false",
        "NONE, 50, false",
        "UNKNOWN, 41, true",
        "UNKNOWN, 50, true",
        "SHARED, 50, true",
        "NO_OUTPUT, 41, true",
        "FORMER, 41, true",
        "FORMER, 50, true"
    })
    void leavesOriginalUntouchedByShadowOrRefusedRestore(
            StreamSnapshot.Overlap overlap, long epoch, boolean isRefused) {
        StreamWriter original = destination.openStream("original", 0);
        original.startAttempt(new StreamProgress(3, epoch, 0).encodeProgress());
        destination.overlap = overlap;
        assertThat(succession.findRepeatedOutput(SUCCESSOR_ID, true) != null).isEqualTo(isRefused);
        original.startAttempt(original.readProgress());
        assertThat(readProgress(0)).isEqualTo(new StreamProgress(3, epoch, 0));
    }

    @Test
    void retiresOriginalWithFormerTargetOnlyIfRestoreReplacesIt() {
        publishProgress(0, new StreamProgress(3, 41, 0));
        destination.overlap = StreamSnapshot.Overlap.FORMER;
        var checkpoint = new CheckpointId(3, 40);

        assertThat(succession.withJobOutput("other", 40, checkpoint).findRepeatedOutput(SUCCESSOR_ID, true))
                .contains("an earlier version");
        assertThat(readProgress(0)).isEqualTo(new StreamProgress(3, 41, 0));

        assertThat(succession.withJobOutput("original", 40, checkpoint).findRepeatedOutput(SUCCESSOR_ID, true))
                .isNull();
        assertThat(readProgress(0).attempt()).isEqualTo(StreamProgress.RETIRED_ATTEMPT);
        assertThat(succession.findRepeatedOutput(OTHER_SUCCESSOR_ID, true)).startsWith("Another restore");
    }

    @Test
    void acceptsShadowIfAnyStreamHasOnlyOtherOutput() {
        publishProgress(0, new StreamProgress(3, 50, 0));
        publishProgress(1, new StreamProgress(3, 50, 0));
        destination.overlap = StreamSnapshot.Overlap.NONE;
        destination.streamsWithoutOutput.add(0);

        assertThat(succession.findRepeatedOutput(SUCCESSOR_ID, true)).isNull();
    }

    @Test
    void refusesRestoreAfterOneThatLeftOriginalUntouched() {
        publishProgress(0, new StreamProgress(3, 41, 0));
        succession.recordContinuation(SUCCESSOR_ID);

        assertThat(readProgress(0)).isEqualTo(new StreamProgress(3, 41, 0));
        assertThat(succession.findRepeatedOutput(SUCCESSOR_ID, false)).isNull();
        assertThat(succession.findRepeatedOutput(OTHER_SUCCESSOR_ID, true)).startsWith("Another restore");
        destination.overlap = StreamSnapshot.Overlap.NONE;
        assertThat(succession.findRepeatedOutput(OTHER_SUCCESSOR_ID, true)).isNull();
    }

    @Test
    void letsOnlyOneRestoreContinueOriginalWithoutStreams() {
        assertThat(succession.findRepeatedOutput(SUCCESSOR_ID, true)).isNull();

        assertThat(succession.findRepeatedOutput(SUCCESSOR_ID, true)).isNull();
        assertThat(succession.findRepeatedOutput(OTHER_SUCCESSOR_ID, true)).startsWith("Another restore");
    }

    @Test
    void findsOutputWithoutProgressIfOriginalMayHaveRun() {
        assertThat(succession.findUntrackedOutput()).isNull();
        destination.hasUntrackedOutput = true;
        assertThat(succession.findUntrackedOutput()).contains("no progress");
        var imported = new CheckpointId(1, 1);
        var beforeFirstAttempt = new OutputSuccession(destination, "original", imported, 0);
        assertThat(beforeFirstAttempt.findUntrackedOutput()).contains("no progress");
        assertThat(beforeFirstAttempt
                        .withJobOutput("original", 2, new CheckpointId(2, 2))
                        .findUntrackedOutput())
                .contains("no progress");
        assertThat(beforeFirstAttempt.withJobOutput("original", 0, imported).findUntrackedOutput())
                .isNull();

        succession.findRepeatedOutput(OTHER_SUCCESSOR_ID, true);
        assertThat(succession.findUntrackedOutput()).as("after a reservation").contains("no progress");

        publishProgress(0, new StreamProgress(3, 41, 0));
        assertThat(succession.findUntrackedOutput()).isNull();
    }

    @Test
    void refusesOriginalWhoseOutputMayBeAheadOfItsProgress() {
        publishProgress(0, new StreamProgress(3, 41, 0));
        destination.deferredStreams.add(0);
        assertThat(succession.findRepeatedOutput(SUCCESSOR_ID, true)).contains("was not stopped");
    }
}
