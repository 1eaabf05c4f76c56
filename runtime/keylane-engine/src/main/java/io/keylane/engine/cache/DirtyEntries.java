package io.keylane.engine.cache;

import java.util.Arrays;

/** The addresses of the cache entries that one epoch wrote. */
public final class DirtyEntries {
    final long epoch;
    int[] addresses = new int[64];
    int addressCount;
    long byteCount;

    public DirtyEntries(long epoch) {
        this.epoch = epoch;
    }

    public long getByteCount() {
        return byteCount;
    }

    void addEntry(int address, int entryBytes) {
        if (addressCount == addresses.length) {
            addresses = Arrays.copyOf(addresses, addressCount * 2);
        }
        addresses[addressCount++] = address;
        byteCount += entryBytes;
    }
}
