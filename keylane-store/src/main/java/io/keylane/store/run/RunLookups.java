package io.keylane.store.run;

import io.keylane.api.serialization.ByteWriter;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Point lookups in runs. Those of a group of keys can be announced first, so that their index searches overlap their
 * cache misses. Announcing reads nothing from the disk. Not thread-safe.
 */
public final class RunLookups {
    private final BlockReader blocks = new BlockReader();
    private final Lookup[] lookupsByKey;
    private final Lookup[] announced;
    private int announcedCount;

    /** One key in one run. {@code block} is meaningful once {@code index} is set. */
    private static final class Lookup {
        private @Nullable Run run;
        private @Nullable Table table;
        private byte @Nullable [] index;
        private int block;
        private int keyOffset;
        private int keyLength;
    }

    public RunLookups(int maxKeyCount) {
        lookupsByKey = Stream.generate(Lookup::new).limit(maxKeyCount).toArray(Lookup[]::new);
        announced = lookupsByKey.clone();
    }

    public void addLookup(int keyNumber, Run run, int keyOffset, int keyLength) {
        Lookup lookup = lookupsByKey[keyNumber];
        lookup.run = run;
        lookup.keyOffset = keyOffset;
        lookup.keyLength = keyLength;
        announced[announcedCount++] = lookup;
    }

    /** Searches the cached indexes for the announced keys. The caller must consume the result. */
    public long locateBlocks(byte[] keys) {
        long sum = findTables(keys);
        for (int number = 0; number < announcedCount; number++) {
            Lookup lookup = announced[number];
            lookup.index = Objects.requireNonNull(lookup.table).getCachedIndex();
            sum += lookup.index == null ? 0 : SparseIndex.getPartCount(lookup.index);
        }
        for (int number = 0; number < announcedCount; number++) {
            byte[] index = announced[number].index;
            sum += index == null ? 0 : SparseIndex.prefetchWords(index);
        }
        for (int number = 0; number < announcedCount; number++) {
            Lookup lookup = announced[number];
            if (lookup.index != null) {
                lookup.block = SparseIndex.findPart(lookup.index, keys, lookup.keyOffset, lookup.keyLength);
                sum += SparseIndex.getPartOffset(lookup.index, lookup.block);
            }
        }
        return sum;
    }

    private long findTables(byte[] keys) {
        long sum = 0;
        for (int number = 0; number < announcedCount; number++) {
            Run run = Objects.requireNonNull(announced[number].run);
            sum += run.tables.length + run.tableIndex[run.tableIndex.length / 3] + run.tableIndex[0];
        }
        for (int number = 0; number < announcedCount; number++) {
            Lookup lookup = announced[number];
            lookup.table = Objects.requireNonNull(lookup.run).findTable(keys, lookup.keyOffset, lookup.keyLength);
        }
        return sum;
    }

    /** Reads one block. Appends the key's cell, which may be a tombstone, and returns whether {@code run} has one. */
    public boolean readCell(int keyNumber, Run run, byte[] keys, int offset, int length, ByteWriter cells) {
        Lookup lookup = lookupsByKey[keyNumber];
        Table table = lookup.table;
        byte[] index = lookup.index;
        int block = lookup.block;
        if (lookup.run != run || table == null || index == null) {
            table = run.findTable(keys, offset, length);
            index = run.indexes.getIndex(table);
            block = SparseIndex.findPart(index, keys, offset, length);
        }
        int start = SparseIndex.getPartOffset(index, block);
        int end = SparseIndex.getPartOffset(index, block + 1);
        blocks.readRange(run.file, table, start, end);
        blocks.openBlock(table, start, end, 0);
        return blocks.findCell(keys, offset, length, cells);
    }

    public void clear() {
        while (announcedCount > 0) {
            Lookup lookup = announced[--announcedCount];
            lookup.run = null;
            lookup.table = null;
            lookup.index = null;
        }
    }
}
