package io.keylane.engine.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.Timer;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackfillSuspensionTest {
    private static final List<SkippedRecord> SKIPS = List.of(
            new SkippedRecord("replay", 0, SkippedRecord.UNKNOWN_OFFSET, 0, 10L), new SkippedRecord("replay", 1, 5, 0));

    private final BackfillSuspension suspension = new BackfillSuspension(List.of());

    @Test
    void suspendsReaderBeforeEndOfUnlocatedSkip() {
        assertThat(suspendReader(0, 9, Long.MIN_VALUE)).isTrue();
        assertThat(suspension.findCause().message()).contains("start offset of at least 10");
    }

    @Test
    void continuesReaderThatCannotReachUnlocatedSkip() {
        assertThat(suspendReader(0, 10, Long.MIN_VALUE)).isFalse();
        assertThat(suspendReader(0, 0, Timer.END_OF_INPUT_MILLIS)).isFalse();
        assertThat(suspendReader(1, 0, Long.MIN_VALUE)).isFalse();
        assertThat(suspension.findCause()).isNull();
    }

    private boolean suspendReader(int partition, long offset, long watermark) {
        return suspension.suspendIfSkipIsUnlocated(
                new SourcePosition("replay", partition, "topic", offset, watermark), SKIPS);
    }
}
