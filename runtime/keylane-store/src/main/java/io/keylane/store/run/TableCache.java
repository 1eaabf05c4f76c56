package io.keylane.store.run;

import io.keylane.store.StoreException;
import io.keylane.store.disk.DataFile;
import io.keylane.store.memory.PagePool;
import io.keylane.store.memory.PagedBytes;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Counts the hits of each table of a {@link RunSlice}, and holds the tables that the {@link MetadataPlanner} selects
 * outside the heap. A table is read thousands of times as often as one of its entries, so a frequent key range is
 * recognized long before its entries would return to the entry cache. Tables are numbered from the slice's first.
 *
 * <p>False positives are not counted. They are frequent while a filter is missing, and tables would then displace the filters.
 *
 * <p>Thread ownership: as for the slice. The counts are hints, so races between readers are harmless.
 */
final class TableCache {
    /** A larger table has a value of megabytes, whose transfer outweighs the cost of a read. */
    private static final int MAX_TABLE_BYTES = 2 << 20;
    /** The counts cover this many reads per table. */
    private static final int COUNTED_READS_PER_TABLE = 64;

    private final List<Table> tables;
    private final float[] readCounts;
    private final AtomicReferenceArray<@Nullable PagedBytes> contents;
    private volatile BitSet plannedTables = new BitSet(0);
    /** Includes the tables that could not be read. It is replaced, never changed. */
    private volatile BitSet loadedTables = new BitSet(0);

    private float hitCount;
    private float minHitRate;
    /** The lookups of the shard and key class that the counts cover. */
    private float lookupCount;

    private long lastTotalLookupCount;

    TableCache(List<Table> tables, long totalLookupCount) {
        this.tables = tables;
        readCounts = new float[tables.size()];
        contents = new AtomicReferenceArray<>(tables.size());
        lastTotalLookupCount = totalLookupCount;
    }

    /** Returns the table's blocks if they are in memory. */
    @Nullable
    PagedBytes findBlocks(int number) {
        return contents.get(number);
    }

    /** Counts a block read that has found its key. */
    void countHit(int number) {
        readCounts[number]++;
        hitCount++;
    }

    /** Lets new reads displace old ones. {@code totalLookupCount} is that of the shard and key class. */
    void updateCounts(long totalLookupCount) {
        float factor = Math.min(1, COUNTED_READS_PER_TABLE * readCounts.length / hitCount);
        for (int number = 0; number < readCounts.length; number++) {
            readCounts[number] *= factor;
        }
        hitCount *= factor;
        // The total starts again when an import passes the run to a new shard.
        lookupCount = factor * (lookupCount + (float) Math.max(0, totalLookupCount - lastTotalLookupCount));
        minHitRate = lookupCount == 0 ? 0 : (hitCount - 2 * (float) Math.sqrt(hitCount)) / lookupCount;
        lastTotalLookupCount = totalLookupCount;
    }

    /** Returns the share of the lookups that find their key in the slice. */
    float estimateHitRate(float priorRate) {
        return estimateRate(hitCount, priorRate);
    }

    /** Returns a hit rate that is two standard deviations below the counted one. */
    float getMinHitRate() {
        return minHitRate;
    }

    /** {@code priorRate} has the weight of one counted read. */
    private float estimateRate(float count, float priorRate) {
        return (count + 1) / (lookupCount + 1 / priorRate);
    }

    /**
     * Returns the tables that {@code allocation} grants.
     *
     * @param demandCount the recent lookups of the shard and key class, in the unit of {@code allocation}
     * @param priorRate the slice's hits per lookup
     */
    BitSet requestTables(MemoryAllocation allocation, float demandCount, float priorRate, int pageBytes) {
        BitSet previousTables = plannedTables;
        BitSet grantedTables = new BitSet(0);
        for (int number = 0; number < readCounts.length; number++) {
            int dataBytes = tables.get(number).dataBytes;
            float savedReadCount = demandCount * estimateRate(readCounts[number], priorRate / readCounts.length);
            if (dataBytes <= MAX_TABLE_BYTES
                    && allocation.requestBytes(
                            (dataBytes + pageBytes - 1) & -pageBytes, savedReadCount, previousTables.get(number))) {
                grantedTables.set(number);
            }
        }
        return grantedTables;
    }

    void setPlan(BitSet newPlannedTables) {
        plannedTables = newPlannedTables;
    }

    boolean exceedsPlan() {
        return !subtractSets(loadedTables, plannedTables).isEmpty();
    }

    boolean needsLoad() {
        return !subtractSets(plannedTables, loadedTables).isEmpty();
    }

    void dropUnplannedTables() {
        dropTables(subtractSets(loadedTables, plannedTables));
    }

    void dropAllTables() {
        dropTables(loadedTables);
    }

    private void dropTables(BitSet droppedTables) {
        droppedTables.stream().forEach(number -> {
            PagedBytes blocks = contents.get(number);
            if (blocks != null) {
                blocks.truncateBytes(0, empty -> contents.set(number, null));
            }
        });
        loadedTables = subtractSets(loadedTables, droppedTables);
    }

    /** Loads the planned tables until {@code pool} is exhausted. Lookups verify each block, as after a read of the file. */
    void loadPlannedTables(DataFile file, PagePool pool, BlockReader scratch) {
        BitSet missingTables = subtractSets(plannedTables, loadedTables);
        BitSet newLoadedTables = new BitSet(0);
        newLoadedTables.or(loadedTables);
        for (int number = missingTables.nextSetBit(0); number >= 0; number = missingTables.nextSetBit(number + 1)) {
            Table table = tables.get(number);
            if (table.dataBytes > pool.getFreeBytes()) {
                break;
            }
            try {
                scratch.readRange(file, table, 0, table.dataBytes);
                PagedBytes blocks = new PagedBytes(pool).tryAppendBytes(scratch.buffer, 0, table.dataBytes);
                contents.set(number, blocks);
                newLoadedTables.set(number, blocks != null);
            } catch (StoreException unreadable) {
                // A lookup reads the file instead, and reports the failure.
                newLoadedTables.set(number);
            }
        }
        loadedTables = newLoadedTables;
    }

    long getResidentBytes() {
        return loadedTables.stream()
                .mapToLong(number -> tables.get(number).dataBytes)
                .sum();
    }

    private static BitSet subtractSets(BitSet minuend, BitSet subtrahend) {
        BitSet difference = new BitSet(0);
        difference.or(minuend);
        difference.andNot(subtrahend);
        return difference;
    }
}
