package io.keylane.store.memtable;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.BitSet;

/**
 * Maps the high 32 bits of a key's hash, its tag, to the newest entry with that tag, by linear probing. Neither an
 * insertion nor a resize reads a key. An entry that replaces another one links to it, because their keys may differ.
 *
 * <pre>
 * slot: tag (32 bits), address (32 bits)
 * link: address of the newer entry (32 bits), address of the older one (32 bits)
 * </pre>
 *
 * One thread writes, and any thread reads without a lock.
 */
final class HashIndex {
    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);
    private static final long TAG_MASK = -1L << Integer.SIZE;
    private static final int MIN_CAPACITY = 8;

    private final ChunkPool pool;
    private volatile long[] slots;

    /** In ascending order, followed by zeros. */
    private volatile long[] links = new long[MIN_CAPACITY];

    private int tagCount;
    private int linkCount;

    HashIndex(ChunkPool pool, int minCapacity) {
        this.pool = pool;
        slots = pool.takeTable(Integer.highestOneBit(Math.max(MIN_CAPACITY, minCapacity)));
    }

    /** Publishes the first {@code count} entries. Their addresses ascend, and exceed all earlier ones. */
    void addEntries(long[] hashes, int[] addresses, int count) {
        long[] table = slots;
        for (int entry = 0; entry < count; entry++) {
            if (tagCount >= table.length - table.length / 4) {
                table = growSlots();
            }
            int index = findSlotIndex(table, hashes[entry]);
            if (table[index] == 0) {
                tagCount++;
            } else {
                addLink(addresses[entry], (int) table[index]);
            }
            SLOT.setRelease(table, index, (hashes[entry] & TAG_MASK) | addresses[entry]);
        }
    }

    /** Returns the index of the slot with the tag of {@code hash}, or of the free one that it would take. For the writer. */
    private static int findSlotIndex(long[] table, long hash) {
        int index = getFirstIndex(table, hash);
        while (table[index] != 0 && ((table[index] ^ hash) & TAG_MASK) != 0) {
            index = (index + 1) & (table.length - 1);
        }
        return index;
    }

    /** The index grows with the tag, so a resize reads and writes sequentially. */
    private static int getFirstIndex(long[] table, long hash) {
        return (int) (((hash >>> Integer.SIZE) * table.length) >>> Integer.SIZE);
    }

    private long[] growSlots() {
        long[] oldTable = slots;
        long[] table = pool.takeTable(2 * oldTable.length);
        for (long slot : oldTable) {
            if (slot != 0) {
                table[findSlotIndex(table, slot)] = slot;
            }
        }
        slots = table;
        pool.returnTableAfterCurrentReads(oldTable);
        return table;
    }

    private void addLink(int newerAddress, int olderAddress) {
        long[] oldLinks = links;
        if (linkCount == oldLinks.length) {
            long[] newLinks = pool.takeTable(2 * linkCount);
            System.arraycopy(oldLinks, 0, newLinks, 0, linkCount);
            links = newLinks;
            pool.returnTableAfterCurrentReads(oldLinks);
        }
        SLOT.setRelease(links, linkCount++, (long) newerAddress << Integer.SIZE | olderAddress);
    }

    /** Returns the newest entry with the tag of {@code hash}, or {@link EntryArena#ABSENT}. */
    int findNewestEntry(long hash) {
        long[] table = slots;
        for (int index = getFirstIndex(table, hash); ; index = (index + 1) & (table.length - 1)) {
            long slot = (long) SLOT.getAcquire(table, index);
            if (slot == 0 || ((slot ^ hash) & TAG_MASK) == 0) {
                return (int) slot;
            }
        }
    }

    /** Returns the entry that the one at {@code address} has replaced, or {@link EntryArena#ABSENT}. */
    int findOlderEntry(int address) {
        long[] table = links;
        int index = findLinkIndex(table, address);
        long link = index < table.length ? (long) SLOT.getAcquire(table, index) : 0;
        return link >>> Integer.SIZE == address ? (int) link : EntryArena.ABSENT;
    }

    /** Returns the index of the first link from {@code minNewerAddress} on, or of the end of the links. */
    private static int findLinkIndex(long[] table, int minNewerAddress) {
        int low = 0;
        for (int high = table.length; low < high; ) {
            int middle = (low + high) >>> 1;
            long link = (long) SLOT.getAcquire(table, middle);
            if (link != 0 && link >>> Integer.SIZE < minNewerAddress) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /**
     * Returns the entries after {@code afterAddress} that one with an equal key, up to {@code throughAddress}, has replaced.
     * A bit stands for the address that is its index above {@code afterAddress}. The newest links may be missing.
     */
    BitSet findOverwrittenEntries(EntryArena arena, int afterAddress, int throughAddress) {
        BitSet overwritten = new BitSet(throughAddress - afterAddress);
        long[] table = links;
        for (int index = findLinkIndex(table, afterAddress + 1); index < table.length; index++) {
            long link = (long) SLOT.getAcquire(table, index);
            int newerAddress = (int) (link >>> Integer.SIZE);
            if (link == 0 || newerAddress > throughAddress) {
                break;
            }
            if ((int) link > afterAddress && arena.compareEntries((int) link, newerAddress) == 0) {
                overwritten.set((int) link - afterAddress);
            }
        }
        return overwritten;
    }

    /** The caller must consume the result, as for the next method. */
    long prefetchHeader() {
        return slots.length;
    }

    /** A probe often continues in the next cache line. */
    long prefetchSlots(long hash) {
        long[] table = slots;
        int index = getFirstIndex(table, hash);
        return table[index] + table[(index + 2) & (table.length - 1)];
    }

    long getAllocatedBytes() {
        return (long) Long.BYTES * slots.length + (long) Long.BYTES * links.length;
    }

    /** No thread may use the index afterwards. */
    void recycleTables() {
        pool.returnTable(slots);
        pool.returnTable(links);
    }
}
