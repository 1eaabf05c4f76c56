package io.keylane.engine.timer;

import java.util.Arrays;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Timer keys in ascending order, in one array. A tree would take three times the memory, and the collector would copy
 * each of its nodes several times. Insertions and deletions are applied in bulk.
 */
final class SortedTimers {
    private byte[] keys = {};

    /** Key i is the range from {@code offsets[i]} to {@code offsets[i + 1]}. */
    private int[] offsets = {0};

    private int firstIndex;
    private int endIndex;

    boolean isEmpty() {
        return firstIndex == endIndex;
    }

    long getByteCount() {
        return offsets[endIndex] - offsets[firstIndex] + (long) Integer.BYTES * (endIndex - firstIndex);
    }

    int countKeysBelow(byte[] key) {
        return findLowerBound(key) - firstIndex;
    }

    byte[] getFirstKey() {
        return copyKey(firstIndex);
    }

    void removeFirstKey() {
        firstIndex++;
    }

    /** Removes the last keys, except for the first one, until {@code maxBytes} remain. Returns the lowest removed key. */
    byte @Nullable [] truncateKeys(long maxBytes) {
        int oldEndIndex = endIndex;
        while (getByteCount() > maxBytes && endIndex - firstIndex > 1) {
            endIndex--;
        }
        return endIndex == oldEndIndex ? null : copyKey(endIndex);
    }

    /** Adds each key of {@code changes} whose value is true, and removes the others. */
    void applyChanges(NavigableMap<byte[], Boolean> changes) {
        int addedBytes = 0;
        for (byte[] key : changes.keySet()) {
            addedBytes += key.length;
        }
        SortedTimers merged = new SortedTimers();
        merged.keys = new byte[offsets[endIndex] - offsets[firstIndex] + addedBytes];
        merged.offsets = new int[endIndex - firstIndex + changes.size() + 1];
        changes.forEach((key, isSet) -> {
            moveKeys(findLowerBound(key), merged);
            if (!isEmpty() && compareKey(firstIndex, key) == 0) {
                firstIndex++;
            }
            if (isSet) {
                merged.appendKey(key);
            }
        });
        moveKeys(endIndex, merged);
        keys = merged.keys;
        offsets = merged.offsets;
        firstIndex = 0;
        endIndex = merged.endIndex;
    }

    private void appendKey(byte[] key) {
        System.arraycopy(key, 0, keys, offsets[endIndex], key.length);
        offsets[endIndex + 1] = offsets[endIndex] + key.length;
        endIndex++;
    }

    /** Moves the keys below {@code toIndex} to the end of {@code target}. */
    private void moveKeys(int toIndex, SortedTimers target) {
        int start = offsets[firstIndex];
        int targetStart = target.offsets[target.endIndex];
        System.arraycopy(keys, start, target.keys, targetStart, offsets[toIndex] - start);
        for (int index = firstIndex; index < toIndex; index++) {
            target.offsets[++target.endIndex] = offsets[index + 1] - start + targetStart;
        }
        firstIndex = toIndex;
    }

    private int findLowerBound(byte[] key) {
        int low = firstIndex;
        int high = endIndex;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compareKey(middle, key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int compareKey(int index, byte[] key) {
        return Arrays.compareUnsigned(keys, offsets[index], offsets[index + 1], key, 0, key.length);
    }

    private byte[] copyKey(int index) {
        return Arrays.copyOfRange(keys, offsets[index], offsets[index + 1]);
    }
}
