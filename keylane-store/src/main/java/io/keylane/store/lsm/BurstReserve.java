package io.keylane.store.lsm;

/**
 * The part of the memtable budget that absorbs a burst of writes. An epoch arrives at once, and is applied about three
 * times as fast as it is flushed, so writes stall unless most of it fits. The part doubles after a round with a stall,
 * and otherwise shrinks. Callers hold the {@link StoreLock}.
 */
final class BurstReserve {
    private static final double MIN_FRACTION = 1.0 / 16;
    private static final double MAX_FRACTION = 0.5;

    /** From the maximum to the minimum in about 30 rounds. */
    private static final double DECAY_FACTOR = 15.0 / 16;

    private double fraction = MIN_FRACTION;
    private boolean hasStalled;

    long getBytes(long budgetBytes) {
        return (long) (fraction * (double) budgetBytes);
    }

    void recordStall() {
        hasStalled = true;
    }

    void endRound() {
        fraction = hasStalled ? Math.min(MAX_FRACTION, 2 * fraction) : Math.max(MIN_FRACTION, DECAY_FACTOR * fraction);
        hasStalled = false;
    }
}
