package io.keylane.engine.flow;

/**
 * Converts a task's limit on reads in flight to records. Further records would wait a whole round trip for a slot.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class ReadSlots {
    /** The mean covers about this many records. */
    private static final double MEAN_RECORD_COUNT = 4096;

    private final int slotCount;
    private long countedReadCount;
    private double readsPerRecord;

    public ReadSlots(int slotCount) {
        this.slotCount = slotCount;
    }

    /** Counts {@code finishedCount} more records, after which all finished ones have made {@code totalReadCount} reads. */
    public long updateRecordLimit(long finishedCount, long totalReadCount) {
        readsPerRecord = (readsPerRecord * MEAN_RECORD_COUNT + (totalReadCount - countedReadCount))
                / (MEAN_RECORD_COUNT + finishedCount);
        countedReadCount = totalReadCount;
        return (long) (slotCount / readsPerRecord);
    }
}
