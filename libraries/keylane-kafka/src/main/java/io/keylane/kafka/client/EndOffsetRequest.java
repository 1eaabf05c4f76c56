package io.keylane.kafka.client;

/**
 * A reader's request for the log end offset of one partition and the partition count of its topic.
 *
 * <p>Thread ownership: the consumer's thread writes the answers, and any thread reads them.
 */
public final class EndOffsetRequest {
    final FetchTarget target;
    final int partition;
    final boolean awaitsAppends;
    volatile long endOffset = Long.MAX_VALUE;
    volatile int partitionCount = Integer.MAX_VALUE;

    /** @param awaitsAppends see {@link AppendBarrier} and {@link TruncationCheck} */
    public EndOffsetRequest(FetchTarget target, int partition, boolean awaitsAppends) {
        this.awaitsAppends = awaitsAppends;
        this.target = target;
        this.partition = partition;
    }

    /** Returns {@link Long#MAX_VALUE} until both answers have arrived, and if the topic has over {@code knownPartitionCount} partitions. */
    public long getEndOffset(int knownPartitionCount) {
        return partitionCount <= knownPartitionCount ? endOffset : Long.MAX_VALUE;
    }
}
