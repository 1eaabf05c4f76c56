package io.keylane.store.run;

import io.keylane.store.disk.DataFile;
import io.keylane.store.disk.RangeBatch;

/** Looks up many keys in one table each, with one batch of reads for missing indexes and one for blocks. Not thread-safe. */
final class TableLookups {
    private final IndexSearches searches = new IndexSearches();
    private final BlockReader blocks = new BlockReader();
    private final RangeBatch ranges = new RangeBatch(LookupGroup.MAX_KEY_COUNT);

    /**
     * Looks up key {@code keyNumbers[i]} in {@code tables[i]}. The key numbers ascend. If the blocks and the cells of
     * {@code keys} would exceed {@code maxBytes}, it cuts {@code keys} short.
     */
    void findCells(DataFile file, IndexCache cache, LookupGroup keys, int[] keyNumbers, Table[] tables, long maxBytes) {
        try {
            byte[][] indexes = cache.getIndexes(tables);
            int[] blockNumbers = searches.findParts(indexes, keys, keyNumbers);
            long remainingBytes = maxBytes - keys.cells.getSize();
            for (int lookup = 0; lookup < tables.length; lookup++) {
                if (lookup > 0 && ranges.getByteCount() >= remainingBytes) {
                    keys.keyCount = keyNumbers[lookup];
                    break;
                }
                int start = SparseIndex.getPartOffset(indexes[lookup], blockNumbers[lookup]);
                int end = SparseIndex.getPartOffset(indexes[lookup], blockNumbers[lookup] + 1);
                ranges.addRange(tables[lookup], start, end - start);
            }
            readBlocks(file, keys, keyNumbers, tables);
        } finally {
            ranges.clear();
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
                int start = ranges.getOffset(range);
                int key = keyNumbers[range];
                blocks.openBlock(tables[range], start, start + ranges.getLength(range), 0);
                if (blocks.findCell(keys.keyBytes, keys.keyOffsets[key], keys.keyLengths[key], keys.cells)) {
                    keys.finishCell(key);
                }
            }
        });
    }
}
