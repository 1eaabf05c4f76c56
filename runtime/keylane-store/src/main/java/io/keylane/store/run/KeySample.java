package io.keylane.store.run;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Selects by hash the keys whose presence in older runs estimates how much data a run overwrites. Each run keeps a
 * filter of them in memory, so the estimate does not depend on which other filters are loaded.
 */
public final class KeySample {
    static final int SMALL_CELL_BYTES = 1 << 10;
    private static final int MEDIUM_CELL_BYTES = 8 << 10;

    private KeySample() {}

    /** Returns the number of entries that this one stands for, or 0 if it is not in a sample that is halved {@code shift} times. */
    public static int getWeight(long hash, int cellLength, int shift) {
        int weight = (cellLength < SMALL_CELL_BYTES ? 64 : cellLength < MEDIUM_CELL_BYTES ? 8 : 1) << shift;
        return (hash & (weight - 1)) == 0 ? weight : 0;
    }

    /** Returns the hash for the sample's filter, whose bits do not depend on the selection. */
    static long rehash(long hash) {
        return HashCommon.murmurHash3(hash);
    }
}
