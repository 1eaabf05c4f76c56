package io.keylane.coordinator.leader.checkpoint;

import io.keylane.protocol.SourcePosition;
import java.time.Duration;
import java.util.List;

/** Detects a job whose checkpoints cover no new input. It has no latency to protect, so its epochs can be aligned. */
public final class IdleInput {
    private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    private long offsetSum = -1;
    private long inputNanos;
    private boolean isIdle;

    public void recordCheckpoint(List<SourcePosition> positions, long nowNanos) {
        long newOffsetSum = positions.stream().mapToLong(SourcePosition::offset).sum();
        if (newOffsetSum != offsetSum) {
            offsetSum = newOffsetSum;
            inputNanos = nowNanos;
        }
        isIdle = nowNanos - inputNanos >= IDLE_TIMEOUT_NANOS;
    }

    public boolean isIdle() {
        return isIdle;
    }
}
