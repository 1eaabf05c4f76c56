package io.keylane.store.memtable;

import static io.keylane.store.memtable.AppendOrder.HASH_MASK;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Maps the hash bits of a descriptor to the address of the newest entry that has them, by linear probing. It never
 * reads a key, so the entry may belong to another key. A slot holds the hash bits and the address plus one. One thread
 * writes, and any thread reads without a lock.
 */
final class HashIndex {
    static final int ABSENT = -1;

    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);

    private volatile long[] slots = new long[4];
    private int hashCount;

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /** Makes room for {@code additionalCount} more hashes. */
    void ensureCapacity(int additionalCount) {
        long[] oldSlots = slots;
        int requiredLength = (hashCount + additionalCount) / 3 * 4 + 4;
        if (requiredLength <= oldSlots.length) {
            return;
        }
        long[] newSlots = new long[Math.max(requiredLength, 2 * oldSlots.length)];
        for (long slot : oldSlots) {
            if (slot != 0) {
                newSlots[findIndex(slot, newSlots)] = slot;
            }
        }
        slots = newSlots;
    }

    /** Adds the first {@code count} descriptors, which are newer than all earlier ones. */
    void addEntries(long[] descriptors, int count) {
        ensureCapacity(count);
        long[] table = slots;
        // These independent loads overlap their cache misses, which the insertions would take one after another.
        long sum = 0;
        for (int number = 0; number < count; number++) {
            sum += table[getHomeIndex(descriptors[number], table)];
        }
        prefetchSink = sum;
        for (int number = 0; number < count; number++) {
            long descriptor = descriptors[number];
            int index = findIndex(descriptor, table);
            hashCount += table[index] == 0 ? 1 : 0;
            SLOT.setRelease(table, index, (descriptor & HASH_MASK) | ((int) descriptor + 1L));
        }
    }

    /** Loads the first slot of {@code hash} into the CPU cache. The caller must consume the result. */
    long prefetchSlot(long hash) {
        long[] table = slots;
        return table[getHomeIndex(hash, table)];
    }

    int findAddress(long hash) {
        long[] table = slots;
        long slot = (long) SLOT.getAcquire(table, findIndex(hash, table));
        // The writer may have given the free slot to another hash meanwhile.
        return ((slot ^ hash) & HASH_MASK) == 0 ? (int) slot - 1 : ABSENT;
    }

    int getHashCount() {
        return hashCount;
    }

    long getMemoryBytes() {
        return (long) Long.BYTES * slots.length;
    }

    /** Returns the index of the slot that has {@code hash}, or else of the free slot for it. */
    private static int findIndex(long hash, long[] table) {
        for (int index = getHomeIndex(hash, table); ; index = index + 1 == table.length ? 0 : index + 1) {
            long slot = (long) SLOT.getOpaque(table, index);
            if (slot == 0 || ((slot ^ hash) & HASH_MASK) == 0) {
                return index;
            }
        }
    }

    private static int getHomeIndex(long hash, long[] table) {
        return (int) ((((hash & HASH_MASK) >>> Integer.SIZE) * table.length) >>> Integer.SIZE);
    }
}
