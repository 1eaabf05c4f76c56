package io.keylane.engine.keyed;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A FIFO queue of records. Unlike a generic collection, it does not load a record to check its class, which would be a cache miss. */
final class RecordQueue {
    private static final int MIN_CAPACITY = 8;

    private @Nullable Invocation[] records = new Invocation[MIN_CAPACITY];
    private int firstIndex;
    private int endIndex;

    int getSize() {
        return endIndex - firstIndex;
    }

    Invocation getRecord(int index) {
        return Objects.requireNonNull(records[firstIndex + index]);
    }

    void addLast(Invocation record) {
        if (endIndex == records.length) {
            int size = getSize();
            records = Arrays.copyOfRange(records, firstIndex, firstIndex + Math.max(MIN_CAPACITY, 2 * size));
            firstIndex = 0;
            endIndex = size;
        }
        records[endIndex++] = record;
    }

    Invocation removeFirst() {
        Invocation record = getRecord(0);
        records[firstIndex++] = null;
        return record;
    }

    /** Copies as many of the first records as fit into {@code target} from {@code startIndex} on, and returns their number. */
    int copyFirstRecords(Invocation[] target, int startIndex) {
        int count = Math.min(getSize(), target.length - startIndex);
        System.arraycopy(records, firstIndex, target, startIndex, count);
        return count;
    }
}
