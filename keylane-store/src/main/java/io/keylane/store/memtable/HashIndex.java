package io.keylane.store.memtable;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Maps each key of an arena to the address of its newest entry, by linear probing. A slot holds the high half of the
 * key's hash and the address plus one. One thread writes, and any thread reads without a lock.
 */
final class HashIndex {
    static final int ABSENT = -1;

    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);
    private static final long HASH_MASK = 0xffffffff00000000L;

    private final EntryArena arena;
    private volatile long[] slots = new long[4];
    private int keyCount;

    HashIndex(EntryArena arena) {
        this.arena = arena;
    }

    /** Makes room for {@code additionalCount} more keys. */
    void ensureCapacity(int additionalCount) {
        long[] oldSlots = slots;
        int requiredLength = (keyCount + additionalCount) / 3 * 4 + 4;
        if (requiredLength <= oldSlots.length) {
            return;
        }
        long[] newSlots = new long[Math.max(requiredLength, 2 * oldSlots.length)];
        for (long slot : oldSlots) {
            if (slot != 0) {
                int index = getHomeIndex(slot, newSlots);
                while (newSlots[index] != 0) {
                    index = getNextIndex(index, newSlots);
                }
                newSlots[index] = slot;
            }
        }
        slots = newSlots;
    }

    /** Loads the first slot of {@code hash} into the CPU cache. The caller must consume the result. */
    long prefetchSlot(long hash) {
        long[] table = slots;
        return table[getHomeIndex(hash, table)];
    }

    /** Loads the entry that probably has this hash into the CPU cache. The caller must consume the result. */
    long prefetchEntry(long hash) {
        long[] table = slots;
        for (int index = getHomeIndex(hash, table); ; index = getNextIndex(index, table)) {
            long slot = (long) SLOT.getAcquire(table, index);
            if (slot == 0) {
                return 0;
            }
            if (((slot ^ hash) & HASH_MASK) == 0) {
                return arena.prefetchEntry((int) slot - 1);
            }
        }
    }

    void putAddress(long hash, int address) {
        long[] table = slots;
        int index = getHomeIndex(hash, table);
        for (long slot = table[index]; slot != 0; slot = table[index]) {
            if (((slot ^ hash) & HASH_MASK) == 0 && arena.compareEntries((int) slot - 1, address) == 0) {
                keyCount--;
                break;
            }
            index = getNextIndex(index, table);
        }
        keyCount++;
        SLOT.setRelease(table, index, (hash & HASH_MASK) | (address + 1L));
    }

    int findAddress(long hash, byte[] key, int offset, int length) {
        long[] table = slots;
        for (int index = getHomeIndex(hash, table); ; index = getNextIndex(index, table)) {
            long slot = (long) SLOT.getAcquire(table, index);
            if (slot == 0) {
                return ABSENT;
            }
            if (((slot ^ hash) & HASH_MASK) == 0 && arena.compareKey((int) slot - 1, key, offset, length) == 0) {
                return (int) slot - 1;
            }
        }
    }

    int getKeyCount() {
        return keyCount;
    }

    long getMemoryBytes() {
        return (long) Long.BYTES * slots.length;
    }

    private static int getHomeIndex(long hash, long[] table) {
        return (int) (((hash >>> Integer.SIZE) * table.length) >>> Integer.SIZE);
    }

    private static int getNextIndex(int index, long[] table) {
        return index + 1 == table.length ? 0 : index + 1;
    }
}
