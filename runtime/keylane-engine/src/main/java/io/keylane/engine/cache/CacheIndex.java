package io.keylane.engine.cache;

/** An open-addressing multimap from non-negative hashes to entry addresses, without an object per entry. */
final class CacheIndex {
    static final int NO_SLOT = -1;

    private static final int MIN_CAPACITY = 16;
    private static final long OCCUPIED = Long.MIN_VALUE;

    /** Each slot is 0, or {@code OCCUPIED | hash << 32 | address}. */
    private long[] slots = new long[MIN_CAPACITY];

    private int entryCount;

    /** Returns the first slot with {@code hash}, or {@link #NO_SLOT}. */
    int findFirstSlot(int hash) {
        return findSlot(hash, hash);
    }

    int findNextSlot(int hash, int slot) {
        return findSlot(hash, slot + 1);
    }

    /** Loads the first slot of the probe sequence of {@code hash}, and returns bits of it. */
    int touchSlot(int hash) {
        return (int) slots[hash & (slots.length - 1)];
    }

    int getAddress(int slot) {
        return (int) slots[slot];
    }

    void setAddress(int slot, int hash, int address) {
        slots[slot] = packSlot(hash, address);
    }

    void addEntry(int hash, int address) {
        if (++entryCount > slots.length / 8 * 5) {
            resize(slots.length * 2);
        }
        insertSlot(packSlot(hash, address));
    }

    void removeEntry(int hash, int address) {
        int mask = slots.length - 1;
        int gap = findFirstSlot(hash);
        while (getAddress(gap) != address) {
            gap = findNextSlot(hash, gap);
        }
        // Shifts back each following slot whose probe sequence passes the gap.
        for (int slot = (gap + 1) & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
            if (((slot - getHash(slots[slot])) & mask) >= ((slot - gap) & mask)) {
                slots[gap] = slots[slot];
                gap = slot;
            }
        }
        slots[gap] = 0;
        if (--entryCount < slots.length / 8 && slots.length > MIN_CAPACITY) {
            resize(slots.length / 2);
        }
    }

    long getByteCount() {
        return (long) slots.length * Long.BYTES;
    }

    private int findSlot(int hash, int start) {
        int mask = slots.length - 1;
        for (int slot = start & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
            if (getHash(slots[slot]) == hash) {
                return slot;
            }
        }
        return NO_SLOT;
    }

    private void insertSlot(long value) {
        int mask = slots.length - 1;
        int slot = getHash(value) & mask;
        while (slots[slot] != 0) {
            slot = (slot + 1) & mask;
        }
        slots[slot] = value;
    }

    private void resize(int capacity) {
        long[] oldSlots = slots;
        slots = new long[capacity];
        for (long value : oldSlots) {
            if (value != 0) {
                insertSlot(value);
            }
        }
    }

    private static long packSlot(int hash, int address) {
        return OCCUPIED | ((long) hash << 32) | Integer.toUnsignedLong(address);
    }

    private static int getHash(long value) {
        return (int) (value >>> 32) & Integer.MAX_VALUE;
    }
}
