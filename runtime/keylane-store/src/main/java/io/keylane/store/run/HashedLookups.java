package io.keylane.store.run;

import java.util.function.IntConsumer;
import io.keylane.protocol.format.Entries;
import io.keylane.store.disk.Checksums;
import io.keylane.store.key.Keys;
import io.keylane.store.memory.PagedBytes;
import java.util.Arrays;

/**
 * Looks up many keys in the {@link HashedTables hashed copies} of their tables. All take each step together, so that their
 * cache misses overlap. Not thread-safe.
 */
final class HashedLookups {
    private final int[] lookups = new int[LookupGroup.MAX_KEY_COUNT];
    private final int[] buckets = new int[LookupGroup.MAX_KEY_COUNT];
    private final int[] starts = new int[LookupGroup.MAX_KEY_COUNT];
    private final int[] ends = new int[LookupGroup.MAX_KEY_COUNT];
    private final BlockReader scratch = new BlockReader();

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /** Looks up key {@code keyNumbers[i]} in {@code tables[i]} if that has a copy, and passes {@code i} to {@code onFinished}. */
    void findCells(LookupGroup keys, int[] keyNumbers, Table[] tables, IntConsumer onFinished) {
for (Table table : tables) {
            table.lookupCount++;
        }
        PagedBytes[] copies = new PagedBytes[tables.length];
        
        int count = 0;
        for (int lookup = 0; lookup < tables.length; lookup++) {
            PagedBytes copy = tables[lookup].hashedCopy;
            if (copy != null) {
copies[count] = copy;
                buckets[count] = HashedTables.selectBucket(tables[lookup], keys.hashes[keyNumbers[lookup]]);
                lookups[count++] = lookup;
            }
        }
        locateBuckets(copies, count);
        for (int index = 0; index < count; index++) {
            Table table = tables[lookups[index]];
            int length = ends[index] - starts[index];
            byte[] bucket = scratch.prepareBuffer(length + Long.BYTES);
            copies[index].getBytes(starts[index], bucket, length);
            Checksums.verifyChecksum(bucket, 0, length, table.getSalt(buckets[index]), table.address);
            searchBucket(keys, keyNumbers[lookups[index]], bucket, length - Checksums.BYTES);
onFinished.accept(lookups[index]);
}
    }

    /** Also loads the buckets into the CPU cache. */
    private void locateBuckets(PagedBytes[] copies, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += copies[index].prefetchPageNumber(buckets[index] * Integer.BYTES);
        }
        for (int index = 0; index < count; index++) {
            starts[index] = copies[index].getInt(buckets[index] * Integer.BYTES);
        }
        for (int index = 0; index < count; index++) {
            ends[index] = copies[index].getInt((buckets[index] + 1) * Integer.BYTES);
            sum += copies[index].prefetchPageNumber(starts[index]);
        }
        for (int index = 0; index < count; index++) {
            sum += copies[index].getInt(starts[index] & -Integer.BYTES);
            sum += copies[index].getInt(((starts[index] + ends[index]) >>> 1) & -Integer.BYTES);
            sum += copies[index].getInt((ends[index] - 1) & -Integer.BYTES);
        }
        prefetchSink = sum;
    }

    private static void searchBucket(LookupGroup keys, int key, byte[] entries, int end) {
        int length = keys.keyLengths[key];
        for (int offset = 0; offset < end; ) {
            int keyOffset = Entries.getKeyOffset(entries, offset);
            boolean isEqual = Entries.getKeyLength(entries, offset) == length
                    && Keys.getCommonPrefixLength(entries, keyOffset, length, keys.keyBytes, keys.keyOffsets[key], length) == length;
            offset = Entries.findEntryEnd(entries, offset);
            if (isEqual) {
                keys.cells.writeBytes(entries, keyOffset + length, offset - keyOffset - length);
                keys.finishCell(key);
                keys.isInTableCache[key] = true;
                return;
            }
        }
    }
}
