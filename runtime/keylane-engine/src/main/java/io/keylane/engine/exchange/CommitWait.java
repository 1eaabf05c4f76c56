package io.keylane.engine.exchange;

import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayDeque;

/**
 * Measures how long the local sources' records wait in other workers' {@link ExchangeInbox} for their commit.
 *
 * <p>Thread ownership: the main loop.
 */
final class CommitWait {
    private record Barrier(long epoch, long nanos) {}

    private final EventLoop loop;

    /** That of the last committed epoch, and all later ones. */
    private final ArrayDeque<Barrier> barriers = new ArrayDeque<>();

    CommitWait(EventLoop loop) {
        this.loop = loop;
    }

    void recordBarrier(long epoch) {
        barriers.addLast(new Barrier(epoch, loop.getNanos()));
    }

    void recordCommit(long epoch) {
        barriers.removeIf(barrier -> barrier.epoch() < epoch);
    }

    /** Returns the highest age of an uncommitted record, or 0 before the first barrier. */
    long getNanos(long nowNanos) {
        return barriers.isEmpty()
                ? 0
                : Math.min(
                        StallMeter.MAX_STALL_NANOS,
                        nowNanos - barriers.getFirst().nanos());
    }
}
