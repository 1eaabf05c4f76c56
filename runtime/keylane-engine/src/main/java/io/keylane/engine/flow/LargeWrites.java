package io.keylane.engine.flow;

import java.util.TreeMap;

/**
 * The large values that one flow has written at a task and that no completed checkpoint covers. They queue in front of the
 * storage nodes' disks, and delay all later checkpoints.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class LargeWrites {
    private final long maxBytes;
    private final TreeMap<Long, Long> totalBytesByEpoch = new TreeMap<>();
    private long roundBytes;
    private long totalBytes;
    private long committedBytes;

    LargeWrites(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    void addWrite(long byteCount) {
        if (byteCount >= EffectBudget.LARGE_EFFECT_BYTES) {
            roundBytes += byteCount;
        }
    }

    /** In {@code addedEpochBytes}, an entry counts once however often it was written. */
    public void finishRound(long openEpoch, long addedEpochBytes) {
        if (roundBytes > 0) {
            totalBytes += Math.min(roundBytes, addedEpochBytes);
            totalBytesByEpoch.put(openEpoch, totalBytes);
            roundBytes = 0;
        }
    }

    public void completeCheckpoint(long epoch) {
        while (!totalBytesByEpoch.isEmpty() && totalBytesByEpoch.firstKey() <= epoch) {
            committedBytes = totalBytesByEpoch.pollFirstEntry().getValue();
        }
    }

    /** Returns whether the flow must pause until a checkpoint completes. */
    public boolean isFull() {
        return totalBytes - committedBytes > maxBytes;
    }
}
