package io.keylane.store.run;

import io.keylane.store.disk.Checksums;
import io.keylane.store.disk.DataFile;
import io.keylane.store.disk.RangeBatch;
import java.util.stream.IntStream;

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
            byte[][] indexes = getIndexes(file, cache, tables);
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

    private byte[][] getIndexes(DataFile file, IndexCache cache, Table[] tables) {
        byte[][] indexes = new byte[tables.length][];
        boolean isAnyMissing = false;
        for (int lookup = 0; lookup < tables.length; lookup++) {
            byte[] index = tables[lookup].getCachedIndex();
            if (index == null) {
                isAnyMissing = true;
            } else {
                indexes[lookup] = index;
            }
        }
        if (isAnyMissing) {
            readMissingIndexes(file, cache, tables, indexes);
        }
        return indexes;
    }

    private void readMissingIndexes(DataFile file, IndexCache cache, Table[] tables, byte[][] indexes) {
        int[] lookups = IntStream.range(0, tables.length)
                .filter(lookup -> indexes[lookup] == null)
                .toArray();
        for (int lookup : lookups) {
            ranges.addRange(tables[lookup], tables[lookup].dataBytes, tables[lookup].getIndexBytes());
        }
        file.readRanges(ranges, new RangeBatch.Handler() {
            @Override
            public byte[] getTarget(int range, int length) {
                indexes[lookups[range]] = new byte[length];
                return indexes[lookups[range]];
            }

            @Override
            public void handleRange(int range) {
                Table table = tables[lookups[range]];
                byte[] index = indexes[lookups[range]];
                Checksums.verifyChecksum(
                        index, 0, index.length, table.getSalt(table.dataBytes), ranges.getAddress(range));
                cache.addIndex(table, index);
            }
        });
        ranges.clear();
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
