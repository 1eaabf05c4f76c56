package io.keylane.kafka;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects the partition that a reader continues with. Partitions without a backlog come first, so that they inherit none. Of the other
 * records, three quarters come from the oldest backlog. The rest lets a short backlog end, and starves no partition whatever its timestamps.
 *
 * <p>Each of these three turns keeps its partition until the open response ends, which bounds the memory of open responses.
 */
final class ReadOrder<P extends ReadOrder.Partition> {
    /** A partition with more unread offsets has a backlog. */
    private static final long MAX_CURRENT_LAG = 1024;

    private static final int TURN_RECORD_COUNT = 256;
    private static final int TURN_COUNT = 4;

    /** A backlog is short if the oldest one has this multiple of its offsets. */
    private static final int SHORT_BACKLOG_RATIO = 8;

    interface Partition {
        /** Returns whether a response is open, or can be opened. */
        boolean hasResponse();

        boolean hasOpenResponse();

        /** Returns the offsets from the start of that response to the partition's end. */
        long getLag();

        /** Returns the time of that response's first batch. */
        long getTimestamp();
    }

    private final List<P> partitions;
    private @Nullable P current;
    private @Nullable P oldest;
    private @Nullable P other;
    private int currentIndex = -1;
    private int otherIndex = -1;
    private long backlogRecordCount;

    ReadOrder(List<P> partitions) {
        this.partitions = partitions;
    }

    /** Returns a partition that has a response and is not paused, or null. */
    @Nullable
    P selectPartition(Predicate<P> isPaused) {
        Predicate<P> isReadable = partition -> partition.hasResponse() && !isPaused.test(partition);
        if (!canContinue(current, isPaused)) {
            int index = findNextIndex(
                    currentIndex,
                    partition -> partition.hasResponse()
                            && partition.getLag() <= MAX_CURRENT_LAG
                            && !isPaused.test(partition));
            current = index < 0 ? null : partitions.get(index);
            currentIndex = index < 0 ? currentIndex : index;
        }
        if (current != null) {
            return current;
        }
        if (!canContinue(oldest, isPaused)) {
            oldest = findMinimum(isReadable, Comparator.comparingLong(Partition::getTimestamp));
        }
        P oldestBacklog = oldest;
        if (oldestBacklog == null || backlogRecordCount / TURN_RECORD_COUNT % TURN_COUNT < TURN_COUNT - 1) {
            return oldestBacklog;
        }
        if (!canContinue(other, isPaused)) {
            other = findMinimum(isReadable, Comparator.comparingLong(Partition::getLag));
            if (other == null || other.getLag() > oldestBacklog.getLag() / SHORT_BACKLOG_RATIO) {
                otherIndex = findNextIndex(otherIndex, isReadable);
                other = otherIndex < 0 ? null : partitions.get(otherIndex);
            }
        }
        return other;
    }

    /** Counts the records that were read from the selected partition. */
    void recordRead(int recordCount) {
        backlogRecordCount += current == null ? recordCount : 0;
    }

    private boolean canContinue(@Nullable P partition, Predicate<P> isPaused) {
        return partition != null && partition.hasOpenResponse() && !isPaused.test(partition);
    }

    private @Nullable P findMinimum(Predicate<P> filter, Comparator<P> comparator) {
        return partitions.stream().filter(filter).min(comparator).orElse(null);
    }

    /** Returns the first match in rotation after {@code lastIndex}, or -1. */
    private int findNextIndex(int lastIndex, Predicate<P> filter) {
        for (int step = 1; step <= partitions.size(); step++) {
            int index = (lastIndex + step) % partitions.size();
            if (filter.test(partitions.get(index))) {
                return index;
            }
        }
        return -1;
    }
}
