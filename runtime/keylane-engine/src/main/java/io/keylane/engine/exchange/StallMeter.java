package io.keylane.engine.exchange;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Measures the stalls of other workers by how late their barriers are. A barrier waits for no unfinished record, so a task that is only
 * slow does not delay it.
 *
 * <p>Thread ownership: the main loop.
 */
final class StallMeter {
    /** The default failure timeout is shorter. */
    static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The windows cover this lateness. Ignoring it keeps the queues of a backlog on healthy machines short. */
    private static final long TOLERATED_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** A stall counts for this multiple of its length, so that tasks can empty their buffers before they lose them. */
    private static final int DECAY_FACTOR = 8;

    /** Those of the local barriers that a peer has not matched. */
    private final ArrayDeque<Long> barrierTimes = new ArrayDeque<>();

    private final int workerIndex;
    private final long[] barrierCounts;
    private long matchedCount;
    private long peakNanos;
    private long peakTimeNanos;

    StallMeter(int workerCount, int workerIndex, long nowNanos) {
        this.workerIndex = workerIndex;
        barrierCounts = new long[workerCount];
        peakTimeNanos = nowNanos;
    }

    void recordBarrier(int senderIndex, long nowNanos) {
        if (senderIndex == workerIndex) {
            barrierTimes.addLast(nowNanos);
        }
        barrierCounts[senderIndex]++;
        if (Arrays.stream(barrierCounts).allMatch(count -> count > matchedCount)) {
            peakNanos = computeStallNanos(nowNanos);
            peakTimeNanos = nowNanos;
            matchedCount++;
            barrierTimes.removeFirst();
        }
    }

    /** Returns the length of the current stall, or what remains of a longer earlier one. */
    long computeStallNanos(long nowNanos) {
        long currentNanos = barrierTimes.isEmpty() ? 0 : nowNanos - barrierTimes.getFirst() - TOLERATED_NANOS;
        long earlierNanos = peakNanos - (nowNanos - peakTimeNanos) / DECAY_FACTOR;
        return Math.max(0, Math.min(MAX_STALL_NANOS, Math.max(currentNanos, earlierNanos)));
    }
}
