package io.keylane.store.run;

import org.jspecify.annotations.Nullable;

/** One extent of a run: blocks, then their {@link SparseIndex} with a checksum. The index is paged in and out. */
final class Table {
    final long address;
    final int dataBytes;

    /** Includes the checksum. */
    final int indexBytes;

    private final int salt;

    /** Written under the monitor of the {@link IndexCache}, as are the list links. */
    volatile byte @Nullable [] cachedIndex;

    @Nullable
    Table older;

    @Nullable
    Table newer;

    /** A hint for eviction, so races are harmless. */
    boolean isReferenced;

    Table(long address, int dataBytes, int indexBytes, int salt) {
        this.address = address;
        this.dataBytes = dataBytes;
        this.indexBytes = indexBytes;
        this.salt = salt;
    }

    static int computeSalt(int runSalt, int tableIndex) {
        return runSalt + (tableIndex + 1) * 0x9e3779b9;
    }

    /** Returns the checksum salt of the block or index that starts at {@code offset}. */
    int getSalt(int offset) {
        return salt + offset;
    }

    /** Returns the index if it is in memory, and marks it as used. */
    byte @Nullable [] getCachedIndex() {
        if (!isReferenced) {
            isReferenced = true;
        }
        return cachedIndex;
    }

    long getExtentBytes() {
        return (long) dataBytes + indexBytes;
    }
}
