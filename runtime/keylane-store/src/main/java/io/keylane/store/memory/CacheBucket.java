package io.keylane.store.memory;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.key.KeyHasher;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * A movable view of one page of the {@link EntryCache}. Not thread-safe.
 *
 * <pre>
 * page:  entry count, index of the oldest ghost (2 bytes each), slots, ghosts, entries
 * slot:  tag (16 bits), priority (3 bits), end offset of the entry (13 bits)
 * ghost: the tag of an evicted entry
 * entry: owner (4 bytes), key length (1 byte), key, cell
 * </pre>
 *
 * <p>As in S3-FIFO, a new entry is evicted first unless it is read again, as an entry or as a ghost. Each hit raises its
 * priority. Evicting an entry that has had a hit lowers all priorities, so that former hits lose their weight.
 */
final class CacheBucket {
    static final int MAX_KEY_BYTES = 255;
    static final int ENTRY_HEADER_BYTES = Integer.BYTES + 1;

    private static final int SLOTS_OFFSET = 2 * Short.BYTES;
    private static final int PAGE_BYTES_PER_SLOT = 52;
    private static final int PRIORITY_SHIFT = 13;
    private static final int OFFSET_MASK = (1 << PRIORITY_SHIFT) - 1;
    private static final int MAX_PRIORITY = 7;
    private static final int FIRST_HIT_PRIORITY = 2;

    private final PagePool pool;
    private final int slotCount;
    private final int ghostsOffset;
    private final int entriesOffset;
    private final byte[] scratch;
    private ByteBuffer slab = ByteBuffer.allocate(0);
    private int base;

    CacheBucket(PagePool pool) {
        this.pool = pool;
        slotCount = pool.getPageBytes() / PAGE_BYTES_PER_SLOT;
        ghostsOffset = SLOTS_OFFSET + slotCount * Integer.BYTES;
        entriesOffset = ghostsOffset + slotCount * Character.BYTES;
        scratch = new byte[pool.getPageBytes()];
    }

    void moveToPage(int page) {
        slab = pool.getSlab(page);
        base = pool.getSlabOffset(page);
    }

    void clearPage() {
        slab.put(base, new byte[entriesOffset]);
    }

    boolean canHoldEntry(int keyLength, int cellLength) {
        return keyLength <= MAX_KEY_BYTES && keyLength + cellLength <= pool.getPageBytes() / 2;
    }

    boolean hasRoom(int keyLength, int cellLength) {
        int count = getEntryCount();
        return count < slotCount
                && getStart(count) + ENTRY_HEADER_BYTES + keyLength + cellLength <= pool.getPageBytes();
    }

    /** Returns the index of the key's entry, or -1. */
    int findEntry(char tag, int owner, byte[] key, int keyOffset, int keyLength) {
        for (int index = getEntryCount() - 1; index >= 0; index--) {
            if (getTag(index) == tag
                    && getOwner(index) == owner
                    && Arrays.equals(scratch, 0, readKey(index), key, keyOffset, keyOffset + keyLength)) {
                return index;
            }
        }
        return -1;
    }

    /** Returns the offset of an entry with {@code tag}, or 0, and reads only the slots. */
    int findEntryOffset(char tag) {
        for (int index = getEntryCount() - 1; index >= 0; index--) {
            if (getTag(index) == tag) {
                return getStart(index);
            }
        }
        return 0;
    }

    /** Appends the entry's cell, and counts a hit. */
    void readCell(int index, ByteWriter cells) {
        int cellStart = getCellStart(index);
        int cellLength = getStart(index + 1) - cellStart;
        slab.get(base + cellStart, scratch, 0, cellLength);
        cells.writeBytes(scratch, 0, cellLength);
        setPriority(index, Math.min(MAX_PRIORITY, Math.max(FIRST_HIT_PRIORITY, getPriority(index) + 1)));
    }

    /** Removes the entry instead if the new cell is too large. */
    void replaceCell(int index, byte[] cell, int cellOffset, int cellLength) {
        int cellStart = getCellStart(index);
        if (cellStart + cellLength == getStart(index + 1)) {
            slab.put(base + cellStart, cell, cellOffset, cellLength);
            return;
        }
        char tag = getTag(index);
        int owner = getOwner(index);
        int priority = getPriority(index);
        byte[] key = Arrays.copyOf(scratch, readKey(index));
        removeEntry(index);
        if (canHoldEntry(key.length, cellLength)) {
            setPriority(addEntry(tag, owner, key, 0, key.length, cell, cellOffset, cellLength), priority);
        }
    }

    /** Adds an entry with the lowest priority, evicting others as needed, and returns its index. */
    int addEntry(
            char tag,
            int owner,
            byte[] key,
            int keyOffset,
            int keyLength,
            byte[] cell,
            int cellOffset,
            int cellLength) {
        while (!hasRoom(keyLength, cellLength)) {
            evictEntry();
        }
        int index = getEntryCount();
        int start = getStart(index);
        slab.putInt(base + start, owner)
                .put(base + start + Integer.BYTES, (byte) keyLength)
                .put(base + start + ENTRY_HEADER_BYTES, key, keyOffset, keyLength)
                .put(base + start + ENTRY_HEADER_BYTES + keyLength, cell, cellOffset, cellLength)
                .putShort(base, (short) (index + 1));
        setSlot(index, (tag << Character.SIZE) | (start + ENTRY_HEADER_BYTES + keyLength + cellLength));
        return index;
    }

    /** Returns whether the new entry at {@code index} was evicted recently, and if so counts that as a hit. */
    boolean promoteIfGhost(int index) {
        char tag = getTag(index);
        for (int offset = ghostsOffset; offset < entriesOffset; offset += Character.BYTES) {
            if (slab.getChar(base + offset) == tag) {
                setPriority(index, FIRST_HIT_PRIORITY);
                return true;
            }
        }
        return false;
    }

    /** Moves the entries whose keys have a hash that matches {@code selector} to {@code target}. */
    void moveEntries(CacheBucket target, KeyHasher hasher, LongPredicate selector) {
        for (int index = getEntryCount() - 1; index >= 0; index--) {
            int keyLength = readKey(index);
            if (selector.test(hasher.hashKey(scratch, 0, keyLength))) {
                int cellLength = getStart(index + 1) - getCellStart(index);
                slab.get(base + getCellStart(index), scratch, keyLength, cellLength);
                int targetIndex = target.addEntry(
                        getTag(index), getOwner(index), scratch, 0, keyLength, scratch, keyLength, cellLength);
                target.setPriority(targetIndex, getPriority(index));
                removeEntry(index);
            }
        }
    }

    private void evictEntry() {
        int count = getEntryCount();
        int victim = 0;
        for (int index = 1; index < count; index++) {
            victim = getPriority(index) < getPriority(victim) ? index : victim;
        }
        int excessPriority = getPriority(victim) - 1;
        for (int index = 0; index < count && excessPriority > 0; index++) {
            setPriority(index, getPriority(index) - excessPriority);
        }
        int ghost = slab.getShort(base + Short.BYTES);
        slab.putChar(base + ghostsOffset + ghost * Character.BYTES, getTag(victim))
                .putShort(base + Short.BYTES, (short) ((ghost + 1) % slotCount));
        removeEntry(victim);
    }

    private void removeEntry(int index) {
        int count = getEntryCount();
        int start = getStart(index);
        int end = getStart(index + 1);
        int movedBytes = getStart(count) - end;
        slab.get(base + end, scratch, 0, movedBytes).put(base + start, scratch, 0, movedBytes);
        for (int next = index + 1; next < count; next++) {
            setSlot(next - 1, getSlot(next) - (end - start));
        }
        slab.putShort(base, (short) (count - 1));
    }

    /** Copies the entry's key to {@code scratch}, and returns its length. */
    private int readKey(int index) {
        int keyStart = getStart(index) + ENTRY_HEADER_BYTES;
        int keyLength = getCellStart(index) - keyStart;
        slab.get(base + keyStart, scratch, 0, keyLength);
        return keyLength;
    }

    private int getEntryCount() {
        return slab.getShort(base);
    }

    private int getStart(int index) {
        return index == 0 ? entriesOffset : getSlot(index - 1) & OFFSET_MASK;
    }

    private int getCellStart(int index) {
        int start = getStart(index);
        return start + ENTRY_HEADER_BYTES + Byte.toUnsignedInt(slab.get(base + start + Integer.BYTES));
    }

    private int getOwner(int index) {
        return slab.getInt(base + getStart(index));
    }

    private char getTag(int index) {
        return (char) (getSlot(index) >>> Character.SIZE);
    }

    private int getPriority(int index) {
        return (getSlot(index) >>> PRIORITY_SHIFT) & MAX_PRIORITY;
    }

    private void setPriority(int index, int priority) {
        setSlot(index, (getSlot(index) & ~(MAX_PRIORITY << PRIORITY_SHIFT)) | (priority << PRIORITY_SHIFT));
    }

    private int getSlot(int index) {
        return slab.getInt(base + SLOTS_OFFSET + index * Integer.BYTES);
    }

    private void setSlot(int index, int slot) {
        slab.putInt(base + SLOTS_OFFSET + index * Integer.BYTES, slot);
    }
}
