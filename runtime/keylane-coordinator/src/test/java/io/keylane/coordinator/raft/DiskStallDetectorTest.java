package io.keylane.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class DiskStallDetectorTest {
    private long nanos;
    private long flushIndex = 10;
    private final DiskStallDetector detector = new DiskStallDetector(Duration.ofNanos(100), () -> nanos);

    @BeforeEach
    void startLeadership() {
        detector.handleLeadership(() -> flushIndex);
    }

    @Test
    void reportsStallFromTimeoutUntilNextFlush() {
        recordMatchIndexAt(0, 11);
        recordMatchIndexAt(99, 12);
        assertThat(detector.isStalled()).isFalse();

        recordMatchIndexAt(100, 12);
        assertThat(detector.isStalled()).isTrue();

        flushIndex++;
        assertThat(detector.isStalled()).isFalse();
    }

    @Test
    void reportsNoStallWhileFollowersAreAsSlow() {
        recordMatchIndexAt(0, 10);
        recordMatchIndexAt(1000, 10);
        recordMatchIndexAt(2000, 11);

        assertThat(detector.isStalled()).isFalse();
    }

    @Test
    void reportsNoStallWhileLeaderFlushesBehindFollowers() {
        for (int step = 0; step < 10; step++) {
            flushIndex++;
            recordMatchIndexAt(step * 60L, flushIndex + 1);
            assertThat(detector.isStalled()).isFalse();
        }
    }

    private void recordMatchIndexAt(long newNanos, long matchIndex) {
        nanos = newNanos;
        detector.recordMatchIndex(matchIndex);
    }
}
