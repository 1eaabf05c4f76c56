package io.keylane.store.run;

import io.keylane.store.disk.Checksums;
import io.keylane.store.disk.DataFile;
import io.keylane.store.disk.RangeBatch;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps table indexes in memory within a budget, with second-chance eviction. A hit takes no lock. Thread-safe. */
public final class IndexCache {
    private final DataFile file;
    private final long maxBytes;
    final LargeBlockHeads largeBlockHeads;
    private @Nullable Table oldest;
    private @Nullable Table newest;
    private final AtomicLong residentBytes = new AtomicLong();

    public IndexCache(DataFile file, long maxBytes) {
        this.file = file;
        this.maxBytes = maxBytes;
        largeBlockHeads = new LargeBlockHeads(file);
    }

    public long getResidentBytes() {
        return residentBytes.get();
    }

    byte[] getIndex(Table table) {
        return getIndexes(new Table[] {table})[0];
    }

    /** Reads the indexes that are not in memory in one batch. */
    byte[][] getIndexes(Table[] tables) {
        byte[][] indexes = new byte[tables.length][];
        boolean isAnyMissing = false;
        for (int number = 0; number < tables.length; number++) {
            byte[] index = tables[number].getCachedIndex();
            if (index == null) {
                isAnyMissing = true;
            } else {
                indexes[number] = index;
            }
        }
        if (isAnyMissing) {
            readMissingIndexes(tables, indexes);
        }
        return indexes;
    }

    private void readMissingIndexes(Table[] tables, byte[][] indexes) {
        int[] missing = IntStream.range(0, tables.length)
                .filter(number -> indexes[number] == null)
                .toArray();
        byte[][] readIndexes = readIndexes(
                Arrays.stream(missing).mapToObj(number -> tables[number]).toList());
        for (int number = 0; number < missing.length; number++) {
            indexes[missing[number]] = readIndexes[number];
            addIndex(tables[missing[number]], readIndexes[number]);
        }
    }

    /** Reads the indexes of {@code tables} from the disk in one batch, without caching them. */
    byte[][] readIndexes(List<Table> tables) {
        RangeBatch ranges = new RangeBatch(tables.size());
        tables.forEach(table -> ranges.addRange(table, table.dataBytes, table.getIndexBytes()));
        byte[][] indexes =
                tables.stream().map(table -> new byte[table.getIndexBytes()]).toArray(byte[][]::new);
        file.readRanges(ranges, (range, length) -> indexes[range]);
        for (int range = 0; range < indexes.length; range++) {
            Table table = tables.get(range);
            Checksums.verifyChecksum(
                    indexes[range], 0, indexes[range].length, table.getSalt(table.dataBytes), ranges.getAddress(range));
        }
        return indexes;
    }

    synchronized void addIndex(Table table, byte[] index) {
        if (table.cachedIndex != null) {
            return;
        }
        table.cachedIndex = index;
        residentBytes.addAndGet(table.getIndexBytes());
        linkNewest(table);
        while (residentBytes.get() > maxBytes) {
            visitOldestIndex();
        }
    }

    /** Visits up to {@code visitedBytes} of the oldest indexes, and evicts those unused since their last visit. */
    public void evictUnusedIndexes(long visitedBytes) {
        // The monitor is released after each index, so that readers do not wait for the whole pass.
        for (long remainingBytes = visitedBytes; remainingBytes > 0 && residentBytes.get() > 0; ) {
            remainingBytes -= visitOldestIndex();
        }
    }

    /** Gives the oldest index its second chance or evicts it. Returns its size, or 0 if there is none. */
    private synchronized int visitOldestIndex() {
        Table candidate = oldest;
        if (candidate == null) {
            return 0;
        }
        if (candidate.isReferenced) {
            candidate.isReferenced = false;
            unlinkTable(candidate);
            linkNewest(candidate);
        } else {
            removeIndex(candidate);
        }
        return candidate.getIndexBytes();
    }

    synchronized void removeIndex(Table table) {
        if (table.cachedIndex != null) {
            table.cachedIndex = null;
            residentBytes.addAndGet(-table.getIndexBytes());
            unlinkTable(table);
        }
    }

    private void linkNewest(Table table) {
        table.older = newest;
        if (newest == null) {
            oldest = table;
        } else {
            newest.newer = table;
        }
        newest = table;
    }

    private void unlinkTable(Table table) {
        if (table.older == null) {
            oldest = table.newer;
        } else {
            table.older.newer = table.newer;
        }
        if (table.newer == null) {
            newest = table.older;
        } else {
            table.newer.older = table.older;
        }
        table.older = null;
        table.newer = null;
    }
}
