package io.keylane.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.EpochKind;
import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class AcknowledgmentThrottleTest {
    private final AcknowledgmentThrottle throttle = new AcknowledgmentThrottle();
    private EpochKind kind = EpochKind.JOB_WIDE;

    @Test
    void repeatsSmallAcknowledgmentsInEachReport() {
        assertThat(IntStream.range(0, 3))
                .allMatch(index -> selectEpochs(100, 1, 2).equals(List.of(1L, 2L)));
    }

    @Test
    void sendsLargeAcknowledgmentAtOnceAndRepeatsItRarely() {
        int positionCount = 5 * AcknowledgmentThrottle.MAX_REPEATED_POSITION_COUNT;

        assertThat(selectEpochs(positionCount, 1)).containsExactly(1L);
        assertThat(selectEpochs(positionCount, 1, 2)).containsExactly(2L);
        assertThat(IntStream.range(0, 7))
                .allMatch(index -> selectEpochs(positionCount, 1, 2).isEmpty());
        assertThat(selectEpochs(positionCount, 1, 2)).containsExactly(1L, 2L);
    }

    @Test
    void repeatsCommitsOfLaneInEachFifthReport() {
        kind = EpochKind.LANE;

        assertThat(selectEpochs(1, 1, 2)).containsExactly(1L, 2L);
        assertThat(selectEpochs(1, 1, 2, 3)).containsExactly(3L);
        assertThat(IntStream.range(0, 2))
                .allMatch(index -> selectEpochs(1, 1, 2, 3).isEmpty());
        assertThat(selectEpochs(1, 1, 2, 3)).containsExactly(1L, 2L, 3L);
    }

    private List<Long> selectEpochs(int positionCount, long... epochs) {
        var positions = Collections.nCopies(positionCount, new SourcePosition("files", 0, "", 0, 0));
        List<EpochAcknowledgment> acknowledgments = LongStream.of(epochs)
                .mapToObj(epoch -> new EpochAcknowledgment(
                        epoch, 1, positions, new long[0], EpochSummary.EMPTY, new int[0], new long[0], List.of(), kind))
                .toList();
        return throttle.selectAcknowledgments(acknowledgments).stream()
                .map(EpochAcknowledgment::epoch)
                .toList();
    }
}
