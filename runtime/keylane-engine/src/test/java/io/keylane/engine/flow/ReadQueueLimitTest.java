package io.keylane.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task with a backlog reads from one device. Its records spend 40 ms elsewhere, and the delay is reported 50 ms late. */
class ReadQueueLimitTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int MEMORY_RECORD_COUNT = 40_000;

    private final ReadQueueLimit limit = new ReadQueueLimit(0);
    private final ArrayDeque<Long> unreportedDelays = new ArrayDeque<>(Collections.nCopies(50, 0L));
    private long recordCount = MEMORY_RECORD_COUNT;
    private long nowNanos;

    /** Returns the queue delay in each millisecond. It is 0 while the device is idle. */
    private List<Long> runDevice(int recordsPerMillisecond, int durationMillis) {
        List<Long> delayMillis = new ArrayList<>();
        for (int step = 0; step < durationMillis; step++) {
            nowNanos += MILLISECOND;
            delayMillis.add(Math.max(0, recordCount / recordsPerMillisecond - 40));
            unreportedDelays.addLast(delayMillis.get(step) * MILLISECOND);
            recordCount = Math.min(
                    MEMORY_RECORD_COUNT, limit.updateRecordLimit(unreportedDelays.remove(), recordCount, nowNanos));
        }
        return delayMillis;
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 100})
    void keepsSaturatedDeviceBusyWithShortQueue(int recordsPerMillisecond) {
        runDevice(recordsPerMillisecond, 6000);

        assertThat(runDevice(recordsPerMillisecond, 3000)).allMatch(millis -> millis >= 50 && millis <= 70);
    }

    @Test
    void returnsToFullRateWithinSecondsOfRecovery() {
        runDevice(20, 6000);
        runDevice(1000, 2000);

        assertThat(recordCount).isEqualTo(MEMORY_RECORD_COUNT);
    }

    @Test
    void hasNoLimitBelowTargetDelay() {
        assertThat(limit.updateRecordLimit(59 * MILLISECOND, 10, 100 * MILLISECOND))
                .isEqualTo(Long.MAX_VALUE);
    }
}
