package fraudchecker.distributed.digest;

import fraudchecker.workload.Workload;

/** Divides the event indexes into blocks of one second of event time. Block 0 starts with the measured phase. */
public record EventBlocks(long measuredStartIndex, long blockSize) {
    public EventBlocks(Workload workload) {
        this(workload.getPreloadEventCount(), workload.eventTimeRate());
    }

    public long getBlock(long eventIndex) {
        return Math.floorDiv(eventIndex - measuredStartIndex, blockSize);
    }

    /** Returns the first index after the block of {@code eventIndex}. */
    public long getEndIndex(long eventIndex) {
        return measuredStartIndex + (getBlock(eventIndex) + 1) * blockSize;
    }
}
