package io.keylane.engine.cache;

import io.keylane.api.serialization.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The addresses of the cache entries that one epoch wrote, and its deletes that bypass the cache. */
public final class DirtyEntries {
    record UncachedDeletes(int shard, ByteWriter entries, int entryCount) {}

    final long epoch;

    /** An entry at {@code addresses} with one of their keys is a later write. */
    final List<UncachedDeletes> uncachedDeletes = new ArrayList<>(0);

    int[] addresses = new int[64];
    int addressCount;
    long byteCount;
    /** The entries that will be staged. */
    int entryCount;

    public DirtyEntries(long epoch) {
        this.epoch = epoch;
    }

    public long getByteCount() {
        return byteCount;
    }

    public int getEntryCount() {
        return entryCount;
    }

    void addDeletes(UncachedDeletes deletes) {
        entryCount += deletes.entryCount();
        uncachedDeletes.add(deletes);
        byteCount += deletes.entries().getSize();
    }

    void addEntry(int address, int entryBytes) {
        if (addressCount == addresses.length) {
            addresses = Arrays.copyOf(addresses, addressCount * 2);
        }
        addresses[addressCount++] = address;
        byteCount += entryBytes;
        entryCount++;
    }
}
