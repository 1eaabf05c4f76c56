package io.keylane.engine.collection;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts of a collection that a {@link CollectionView} has, in ascending order. No two of them overlap or touch. */
final class LoadedRanges {
    /** The heap size of a range with two short keys. */
    private static final int RANGE_OVERHEAD_BYTES = 112;

    /** {@code scanEntryCount} is the size of the scan that last extended the range. */
    private record Loaded(KeyRange keys, int scanEntryCount) {}

    private final List<Loaded> ranges = new ArrayList<>(1);

    boolean isEmpty() {
        return ranges.isEmpty();
    }

    long getByteCount() {
        return (long) RANGE_OVERHEAD_BYTES * ranges.size();
    }

    boolean containsKey(byte[] key) {
        int index = countStarts(key, true) - 1;
        return index >= 0 && KeyRange.compareKeys(key, getKeys(index).toKey()) < 0;
    }

    /** Returns the loaded part of {@code range} at which a reader starts, or null if that end is not loaded. */
    @Nullable
    KeyRange findLoadedPart(KeyRange range, boolean isDescending) {
        int index = findStartIndex(range, isDescending);
        if (index < 0) {
            return null;
        }
        KeyRange loaded = getKeys(index);
        boolean hasStart = isDescending
                ? KeyRange.compareKeys(range.toKey(), loaded.toKey()) <= 0
                : KeyRange.compareKeys(range.fromKey(), loaded.toKey()) < 0;
        if (!hasStart) {
            return null;
        }
        return new KeyRange(
                KeyRange.compareKeys(range.fromKey(), loaded.fromKey()) >= 0 ? range.fromKey() : loaded.fromKey(),
                KeyRange.compareKeys(range.toKey(), loaded.toKey()) <= 0 ? range.toKey() : loaded.toKey());
    }

    /** Returns the keys from where a reader of {@code range} starts, which is not loaded, to the next loaded ones in its direction. */
    KeyRange getGap(KeyRange range, boolean isDescending) {
        int index = findStartIndex(range, isDescending);
        return isDescending
                ? new KeyRange(index < 0 ? KeyRange.FIRST_KEY : getKeys(index).toKey(), range.toKey())
                : new KeyRange(
                        range.fromKey(),
                        index + 1 == ranges.size()
                                ? KeyRange.END_KEY
                                : getKeys(index + 1).fromKey());
    }

    /** Returns the size of the scan that a scan of {@code gap} continues, or 0 if it starts a new range. */
    int getPreviousScanEntryCount(KeyRange gap, boolean isDescending) {
        int index = countStarts(gap.fromKey(), true);
        if (isDescending) {
            return startsAt(index, gap.toKey()) ? ranges.get(index).scanEntryCount() : 0;
        }
        return endsAt(index - 1, gap.fromKey()) ? ranges.get(index - 1).scanEntryCount() : 0;
    }

    /** Returns the key after the range that has the collection's start. */
    byte[] getLoadedPrefixEnd() {
        return startsAt(0, KeyRange.FIRST_KEY) ? getKeys(0).toKey() : KeyRange.FIRST_KEY;
    }

    /** {@code added} must not be empty, or overlap a loaded range. */
    void addRange(KeyRange added, int scanEntryCount) {
        int index = countStarts(added.fromKey(), true);
        byte[] toKey =
                startsAt(index, added.toKey()) ? ranges.remove(index).keys().toKey() : added.toKey();
        byte[] fromKey = endsAt(index - 1, added.fromKey())
                ? ranges.remove(--index).keys().fromKey()
                : added.fromKey();
        ranges.add(index, new Loaded(new KeyRange(fromKey, toKey), scanEntryCount));
    }

    /** Removes the keys from {@code key} on. */
    void truncateRanges(byte[] key) {
        int count = countStarts(key, false);
        ranges.subList(count, ranges.size()).clear();
        if (containsKey(key)) {
            Loaded last = ranges.get(count - 1);
            ranges.set(count - 1, new Loaded(new KeyRange(last.keys().fromKey(), key), last.scanEntryCount()));
        }
    }

    private int findStartIndex(KeyRange range, boolean isDescending) {
        return countStarts(isDescending ? range.toKey() : range.fromKey(), !isDescending) - 1;
    }

    /** Returns the number of ranges that start below {@code key}, or also at it. */
    private int countStarts(byte[] key, boolean isInclusive) {
        int low = 0;
        for (int high = ranges.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (KeyRange.compareKeys(getKeys(middle).fromKey(), key) < (isInclusive ? 1 : 0)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private boolean startsAt(int index, byte[] key) {
        return index < ranges.size() && KeyRange.compareKeys(getKeys(index).fromKey(), key) == 0;
    }

    private boolean endsAt(int index, byte[] key) {
        return index >= 0 && KeyRange.compareKeys(getKeys(index).toKey(), key) == 0;
    }

    private KeyRange getKeys(int index) {
        return ranges.get(index).keys();
    }
}
