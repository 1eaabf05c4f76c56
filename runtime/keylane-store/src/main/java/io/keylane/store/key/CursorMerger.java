package io.keylane.store.key;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges cursors. Of equal keys it returns the newest entry, which may be a tombstone.
 *
 * <p>Invariant: {@code order[first..]} lists the unfinished cursors by ascending current key, and these keys are
 * distinct. There are few cursors and one usually dominates, so insertion needs fewer comparisons than a heap.
 */
public final class CursorMerger {
    private final SortedCursor[] cursors;
    private final int[] order;
    private int first;
    private boolean isStarted;

    public CursorMerger(List<? extends SortedCursor> newestFirst) {
        cursors = newestFirst.toArray(new SortedCursor[0]);
        order = new int[cursors.length];
        first = cursors.length;
        for (int age = 0; age < cursors.length; age++) {
            order[--first] = age;
            advanceFirst();
        }
    }

    /** Returns the cursor that is on the next entry, or null after the last entry. */
    public @Nullable SortedCursor findNext() {
        if (isStarted && first < order.length) {
            advanceFirst();
        }
        isStarted = true;
        return first < order.length ? cursors[order[first]] : null;
    }

    private void advanceFirst() {
        int age = order[first];
        int slot = first;
        while (cursors[age].advance()) {
            SortedCursor moving = cursors[age];
            int comparison = -1;
            if (cursors.length > 1) {
                moving.loadKeyPrefix();
            }
            while (slot + 1 < order.length) {
                comparison = moving.compareLoadedKeyTo(cursors[order[slot + 1]]);
                if (comparison <= 0) {
                    break;
                }
                order[slot] = order[slot + 1];
                slot++;
            }
            if (comparison != 0) {
                order[slot] = age;
                return;
            }
            // The newer of two equal keys stays, and the older cursor advances past it.
            int otherAge = order[slot + 1];
            order[slot + 1] = Math.min(age, otherAge);
            age = Math.max(age, otherAge);
        }
        System.arraycopy(order, first, order, first + 1, slot - first);
        first++;
    }
}
