package io.keylane.protocol.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.EpochKind;
import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import io.keylane.protocol.testing.RecordedLayout;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitRecordTest {
    private static final byte[] OUTBOX = {1, 2, 3};

    @Test
    void separatesRecordFromOutbox() {
        byte[] stored = createRecord(9, 7).prependTo(OUTBOX);

        assertThat(CommitRecord.removeFrom(stored)).isEqualTo(OUTBOX);
        assertThat(CommitRecord.fromBytes(CommitRecord.extractBytes(stored)))
                .usingRecursiveComparison()
                .isEqualTo(createRecord(9, 7));
        assertThat(CommitRecord.removeFrom(OUTBOX)).isEqualTo(OUTBOX);
        assertThat(CommitRecord.extractBytes(OUTBOX)).isEmpty();
    }

    @Test
    void adoptsNoEpochFromFirstUncommittedJobWideOne() {
        assertThat(createRecord(9, 5, 8).findAdoptableEpoch(3)).isEqualTo(4);
        assertThat(createRecord(9, 5, 8).findAdoptableEpoch(5)).isEqualTo(7);
        assertThat(createRecord(9, 5, 8).findAdoptableEpoch(8)).isEqualTo(9);
    }

    @Test
    void keepsStoredLayout() throws IOException {
        RecordedLayout.assertCompatible("commit-record-layout.txt", CommitRecord.describeLayout());
    }

    private static CommitRecord createRecord(long epoch, long... pendingJobWideEpochs) {
        return new CommitRecord(
                new EpochAcknowledgment(
                        epoch,
                        0,
                        List.of(),
                        new long[] {5},
                        EpochSummary.EMPTY,
                        new int[] {0, 2},
                        new long[0],
                        List.of(),
                        EpochKind.LANE),
                pendingJobWideEpochs,
                0);
    }
}
