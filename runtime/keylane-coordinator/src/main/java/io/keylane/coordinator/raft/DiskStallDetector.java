package io.keylane.coordinator.raft;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out that a leader's log flushes nothing while a majority has flushed later entries. Ratis commits no entry
 * before the leader's own flush, and keeps such a leader. If all disks are slow, no follower is ahead. Thread-safe.
 */
final class DiskStallDetector {
    private static final Logger LOG = LoggerFactory.getLogger(DiskStallDetector.class);

    private final long timeoutNanos;
    private final LongSupplier clock;

    private LongSupplier flushIndex = () -> 0;
    private boolean isBehind;
    private long behindFlushIndex;
    private long behindSinceNanos;
    private boolean isStalled;

    DiskStallDetector(Duration timeout, LongSupplier clock) {
        this.timeoutNanos = timeout.toNanos();
        this.clock = clock;
    }

    /** {@code ownFlushIndex} must not block. */
    synchronized void handleLeadership(LongSupplier ownFlushIndex) {
        flushIndex = ownFlushIndex;
        isBehind = false;
    }

    /** Records that enough followers for a majority have flushed the entries up to {@code matchIndex}. */
    synchronized void recordMatchIndex(long matchIndex) {
        long ownIndex = flushIndex.getAsLong();
        if (isStalled()) {
            return;
        } else if (!isBehind || ownIndex != behindFlushIndex) {
            isBehind = matchIndex > ownIndex;
            behindFlushIndex = ownIndex;
            behindSinceNanos = clock.getAsLong();
        } else if (clock.getAsLong() - behindSinceNanos >= timeoutNanos) {
            LOG.warn(
                    "Giving up the leadership: this coordinator's disk has not synced the entry at index={}",
                    ownIndex + 1);
            isStalled = true;
        }
    }

    /** A stall lasts until the next flush. */
    synchronized boolean isStalled() {
        isStalled &= flushIndex.getAsLong() == behindFlushIndex;
        return isStalled;
    }
}
