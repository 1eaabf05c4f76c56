package io.keylane.kafka;

import java.util.ArrayDeque;

/**
 * Lower bounds of the timestamps in one partition from each offset on, in bounded memory. They show how far a reader must look ahead to
 * see all records up to a timestamp. Not thread-safe.
 */
final class TimestampBounds {
    /** No record from the previous range's end on has a timestamp below {@code minTimestamp}. */
    private record Range(long endOffset, long minTimestamp, long recordCount) {}

    private final int maxRangeCount;

    /** Offsets and timestamps ascend. */
    private final ArrayDeque<Range> ranges = new ArrayDeque<>();

    private long recordsPerRange = 1;

    TimestampBounds(int maxRangeCount) {
        this.maxRangeCount = maxRangeCount;
    }

    /** Offsets must ascend. */
    void addRecord(long offset, long timestamp) {
        addRange(new Range(offset + 1, timestamp, 1));
        while (ranges.size() > maxRangeCount) {
            recordsPerRange *= 2;
            Range[] formerRanges = ranges.toArray(Range[]::new);
            ranges.clear();
            for (Range range : formerRanges) {
                addRange(range);
            }
        }
    }

    /** Returns an offset, at least {@code startOffset}, from which all records are later than {@code timestamp}. {@code startOffset} must never decrease. */
    long findEndOffset(long startOffset, long timestamp) {
        while (!ranges.isEmpty() && ranges.getFirst().endOffset <= startOffset) {
            ranges.removeFirst();
        }
        if (ranges.isEmpty()) {
            recordsPerRange = 1;
        }
        long endOffset = startOffset;
        for (Range range : ranges) {
            if (range.minTimestamp > timestamp) {
                break;
            }
            endOffset = range.endOffset;
        }
        return endOffset;
    }

    private void addRange(Range added) {
        Range joined = added;
        while (!ranges.isEmpty()
                && (ranges.getLast().minTimestamp >= joined.minTimestamp
                        || ranges.getLast().recordCount < recordsPerRange)) {
            Range last = ranges.removeLast();
            joined = new Range(
                    joined.endOffset,
                    Math.min(last.minTimestamp, joined.minTimestamp),
                    last.recordCount + joined.recordCount);
        }
        ranges.addLast(joined);
    }
}
