package io.keylane.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.ReclaimProgress;
import io.keylane.protocol.StateCatalog;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecoveryPointTest {
    private static final long WRONG_MILLIS = 2_000_000_000_000L;

    @Test
    void treatsFirstWatermarkAsJumpAfterImportWithoutWatermarks() {
        for (EventTimeState imported : new EventTimeState[] {
            null, EventTimeState.INITIAL, new EventTimeState(List.of(), Long.MIN_VALUE, ReclaimProgress.INITIAL)
        }) {
            ReclaimProgress progress = importState(imported, Long.MIN_VALUE)
                    .withRestartedWatermarks(List.of())
                    .getEventTime()
                    .reclaimProgress();

            assertThat(progress).isNotNull();
            assertThat(progress.advanceTo(WRONG_MILLIS)
                            .advanceTo(WRONG_MILLIS + 1)
                            .limit())
                    .isEqualTo(Long.MIN_VALUE);
        }
    }

    @Test
    void keepsReclaimProgressOfSavepoint() {
        ReclaimProgress progress = ReclaimProgress.INITIAL.advanceTo(1000).advanceTo(WRONG_MILLIS);

        RecoveryPoint point = importState(new EventTimeState(List.of(), WRONG_MILLIS, progress), WRONG_MILLIS);

        assertThat(point.getEventTime().reclaimProgress()).isEqualTo(progress);
    }

    private static RecoveryPoint importState(@Nullable EventTimeState eventTime, long watermark) {
        return RecoveryPoint.createInitial(1)
                .withImportedInput(new Change.FinishImport(
                        false,
                        StateCatalog.EMPTY,
                        List.of(),
                        new long[] {watermark},
                        eventTime,
                        Map.of(),
                        0,
                        null,
                        List.of(),
                        List.of(),
                        null,
                        null));
    }
}
