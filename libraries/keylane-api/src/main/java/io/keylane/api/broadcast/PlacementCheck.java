package io.keylane.api.broadcast;

/** Finds the records of a log whose successors may be in another partition. Compaction does not remove them with their tombstones. */
public interface PlacementCheck<T> {
    /** Receives each record of the log, in any order of partitions. {@code timeMillis} is its position in time. */
    void addRecord(T record, long timeMillis);

    /** Returns the time up to which the keys of records may have moved since, or {@link Long#MIN_VALUE} if none has. */
    long getMaxMovedTimeMillis();
}
