package io.keylane.store.lsm;

/**
 * The part of the memtable budget for memtables that wait for an agreed epoch or for a copy. The need is the write rate
 * times that wait, so the part grows with each wait that a shortage ends, and otherwise shrinks slowly. Callers hold
 * the {@link StoreLock}.
 */
final class WaitReserve {
    private static final double MIN_FRACTION = 1.0 / 16;
    private static final double MAX_FRACTION = 0.5;
    private static final double GROWTH_STEP = 1.0 / 1024;

    /** In equilibrium, one wait in this many ends early. */
    private static final int SEALS_PER_SHORTAGE = 100;

    private double fraction = 2 * MIN_FRACTION;

    long getBytes(long budgetBytes) {
        return (long) (fraction * (double) budgetBytes);
    }

    void recordShortage() {
        fraction = Math.min(MAX_FRACTION, fraction + GROWTH_STEP);
    }

    void recordAgreedSeal() {
        fraction = Math.max(MIN_FRACTION, fraction - GROWTH_STEP / SEALS_PER_SHORTAGE);
    }
}
