package io.keylane.store.run;

import io.keylane.store.disk.DataFile;
import io.keylane.store.disk.RangeBatch;
import io.keylane.store.key.Keys;
import io.keylane.store.memory.PagedBytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Looks up many keys in one table each, with one batch of reads for missing indexes and one for blocks. Not thread-safe. */
final class TableLookups {
    private final IndexSearches searches = new IndexSearches();
    private final BlockReader blocks = new BlockReader();
    private final RangeBatch ranges = new RangeBatch(LookupGroup.MAX_KEY_COUNT);

    /** For each lookup, the start and the end of its block in the high and low halves, or 0 until they are known. */
    private final long[] blockRanges = new long[LookupGroup.MAX_KEY_COUNT];

    private final int[] lookupsByRange = new int[LookupGroup.MAX_KEY_COUNT];
    private final int[] searchedKeyNumbers = new int[LookupGroup.MAX_KEY_COUNT];

    /** The table cache of each lookup's slice, the number of the lookup's table in it, and the cached blocks. */
    private final @Nullable TableCache[] tableCaches = new TableCache[LookupGroup.MAX_KEY_COUNT];

    private final int[] tableNumbers = new int[LookupGroup.MAX_KEY_COUNT];
    private final @Nullable PagedBytes[] cachedTables = new PagedBytes[LookupGroup.MAX_KEY_COUNT];

    /** Returns the key's table for the next {@link #findCells}. If the slice has its index, it also finds the block. */
    Table findTable(int lookup, RunSlice slice, LookupGroup keys, int key) {
        int number = slice.findTableNumber(keys.keyBytes, keys.keyOffsets[key], keys.keyLengths[key]);
        Table table = slice.run.tables[number];
        TableCache tableCache = slice.tableCache;
        if (tableCache != null) {
            tableCaches[lookup] = tableCache;
            tableNumbers[lookup] = number - slice.firstTable;
            cachedTables[lookup] = tableCache.findBlocks(tableNumbers[lookup]);
        }
        CompactIndex index = slice.index;
        if (index != null) {
            blockRanges[lookup] = index.findBlock(
                    number - slice.firstTable,
                    table.dataBytes,
                    keys.keyBytes,
                    keys.keyOffsets[key],
                    keys.keyLengths[key],
                    blocks);
        }
        return table;
    }

    /**
     * Looks up key {@code keyNumbers[i]} in {@code tables[i]}. The key numbers ascend. If the blocks and the cells of
     * {@code keys} would exceed {@code maxBytes}, it cuts {@code keys} short.
     */
    void findCells(DataFile file, IndexCache cache, LookupGroup keys, int[] keyNumbers, Table[] tables, long maxBytes) {
        try {
            findRemainingBlocks(cache, keys, keyNumbers, tables);

            for (int lookup = 0; lookup < tables.length; lookup++) {
                if (lookup > 0 && ranges.getByteCount() + keys.cells.getSize() >= maxBytes) {
                    keys.keyCount = keyNumbers[lookup];
                    break;
                }
                int start = (int) (blockRanges[lookup] >>> Integer.SIZE);
                int end = (int) blockRanges[lookup];
                PagedBytes cachedTable = cachedTables[lookup];
                byte[] head = keys.abbreviatesLargeCells && end - start >= LargeBlockHeads.MIN_BLOCK_BYTES
                        ? cache.largeBlockHeads.getHead(tables[lookup], start, end)
                        : Keys.EMPTY;
                if (head.length > 0) {
                    blocks.openHead(head);
                    searchOpenBlock(keys, keyNumbers[lookup], lookup);
                } else if (cachedTable == null) {
                    lookupsByRange[ranges.addRange(tables[lookup], start, end - start)] = lookup;
                } else {
                    cachedTable.getBytes(start, blocks.prepareBuffer(end - start), end - start);
                    searchBlock(keys, keyNumbers[lookup], tables[lookup], lookup);
                }
            }
            readBlocks(file, keys, keyNumbers, tables);
        } finally {
            ranges.clear();
            Arrays.fill(blockRanges, 0, tables.length, 0);
            Arrays.fill(tableCaches, 0, tables.length, null);
            Arrays.fill(cachedTables, 0, tables.length, null);
        }
    }

    private void findRemainingBlocks(IndexCache cache, LookupGroup keys, int[] keyNumbers, Table[] tables) {
        Table[] searchedTables = new Table[tables.length];
        int searchCount = 0;
        for (int lookup = 0; lookup < tables.length; lookup++) {
            if (blockRanges[lookup] == 0) {
                searchedTables[searchCount] = tables[lookup];
                searchedKeyNumbers[searchCount++] = keyNumbers[lookup];
            }
        }
        byte[][] indexes = cache.getIndexes(Arrays.copyOf(searchedTables, searchCount));
        int[] blockNumbers = searches.findParts(indexes, keys, searchedKeyNumbers);
        for (int lookup = 0, search = 0; search < searchCount; lookup++) {
            if (blockRanges[lookup] == 0) {
                long start = SparseIndex.getPartOffset(indexes[search], blockNumbers[search]);
                blockRanges[lookup] =
                        (start << Integer.SIZE) | SparseIndex.getPartOffset(indexes[search], blockNumbers[search] + 1);
                search++;
            }
        }
    }

    private void readBlocks(DataFile file, LookupGroup keys, int[] keyNumbers, Table[] tables) {
        file.readRanges(ranges, new RangeBatch.Handler() {
            @Override
            public byte[] getTarget(int range, int length) {
                return blocks.prepareBuffer(length);
            }

            @Override
            public void handleRange(int range) {
                int lookup = lookupsByRange[range];
                searchBlock(keys, keyNumbers[lookup], tables[lookup], lookup);
            }
        });
    }

    /** Requires the lookup's block at the start of the buffer. */
    private void searchBlock(LookupGroup keys, int key, Table table, int lookup) {
        blocks.openBlock(table, (int) (blockRanges[lookup] >>> Integer.SIZE), (int) blockRanges[lookup], 0);
        searchOpenBlock(keys, key, lookup);
    }

    private void searchOpenBlock(LookupGroup keys, int key, int lookup) {
        if (blocks.findCell(
                keys.keyBytes, keys.keyOffsets[key], keys.keyLengths[key], keys.cells, keys.abbreviatesLargeCells)) {
            keys.finishCell(key);
            keys.isInTableCache[key] = cachedTables[lookup] != null;
            TableCache tableCache = tableCaches[lookup];
            if (tableCache != null) {
                tableCache.countHit(tableNumbers[lookup]);
            }
        }
    }
}
