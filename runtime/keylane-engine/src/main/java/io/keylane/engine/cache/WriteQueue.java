package io.keylane.engine.cache;

import io.keylane.api.serialization.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Small writes that wait for a common prefetch of their index buckets. A filter tells which lookups must not pass them. */
final class WriteQueue {
    static final int CAPACITY = 32;
    static final int MAX_ENTRY_BYTES = 256;

    private static final int FILTER_WORDS = 64;

    final ByteWriter entries = new ByteWriter();
    /** Entry i is the range of {@code entries} from {@code offsets[i]} to {@code offsets[i + 1]}. */
    final int[] offsets = new int[CAPACITY + 1];

    final int[] hashes = new int[CAPACITY];
    final int[] shards = new int[CAPACITY];
    /** The epoch of all queued writes; null if there are none. */
    @Nullable
    DirtyEntries dirty;

    int writeCount;

    private final long[] filter = new long[FILTER_WORDS];

    void addWrite(DirtyEntries target, int shard, int hash, byte[] bytes, int offset, int length) {
        if (writeCount == 0) {
            dirty = target;
        }
        entries.writeBytes(bytes, offset, length);
        hashes[writeCount] = hash;
        shards[writeCount] = shard;
        offsets[++writeCount] = entries.getSize();
        filter[getFilterIndex(hash)] |= 1L << hash;
    }

    boolean mayContain(int hash) {
        return (filter[getFilterIndex(hash)] & (1L << hash)) != 0;
    }

    void clear() {
        entries.truncate(0);
        Arrays.fill(filter, 0);
        writeCount = 0;
        dirty = null;
    }

    private static int getFilterIndex(int hash) {
        return (hash >>> 6) & (FILTER_WORDS - 1);
    }
}
