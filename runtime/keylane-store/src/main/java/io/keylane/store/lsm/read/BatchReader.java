package io.keylane.store.lsm.read;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.Entries;
import io.keylane.store.ReadBatch;
import io.keylane.store.lsm.core.CacheVersion;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.ShardView;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.memtable.Memtable;
import io.keylane.store.run.LookupGroup;
import io.keylane.store.run.RunGroup;
import io.keylane.store.run.RunLookups;

/**
 * Looks up the keys of a batch. Each reading thread has its own.
 *
 * <p>A lookup is a chain of dependent loads that miss the CPU cache. So a group of keys takes each step together, in a
 * short loop whose iterations are independent, and the processor overlaps their misses. Arrays of references are new
 * for each group: storing into an old array costs the garbage collector more, and an idle thread must not keep
 * memtables and filters reachable.
 */
public final class BatchReader {
    /** Blocks are larger than the cells that they yield, so a group may read this many times the bytes it returns. */
    private static final long BLOCK_BYTES_PER_CELL_BYTE = 4;

    private final LookupGroup keys = new LookupGroup();
    private final CachedLookups cachedLookups = new CachedLookups();
    private final RunLookups runLookups = new RunLookups();

    /** For each key, the watermark that applies to the next older memtable or run. */
    private final long[] reclaimedExpiries = new long[LookupGroup.MAX_KEY_COUNT];

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /** Implements {@link io.keylane.store.StateStore#readCells}. The caller is in a read epoch. */
    public int readCells(StoreContext context, ReadBatch batch, int startIndex, int maxBytes, ByteWriter cells) {
        long endSize = (long) cells.getSize() + maxBytes;
        for (int start = startIndex; start < batch.keyCount(); ) {
            try {
                findCells(context, batch, start, maxBytes);
                for (int key = 0; key < keys.keyCount; key++) {
                    if (keys.hasCell(key)) {
                        keys.copyCell(key, cells);
                    } else {
                        Entries.writeAbsentCell(cells);
                    }
                    if (cells.getSize() >= endSize) {
                        return start + key + 1;
                    }
                }
                start += keys.keyCount;
            } finally {
                keys.clear();
            }
        }
        return batch.keyCount();
    }

    /** Fills {@code keys} with the keys from {@code start} on, at least one, and their cells. */
    private void findCells(StoreContext context, ReadBatch batch, int start, int maxBytes) {
        // Groups of equal size avoid a small last one, whose misses would not overlap.
        int remainingCount = batch.keyCount() - start;
        int count = (remainingCount - 1) / ((remainingCount - 1) / LookupGroup.MAX_KEY_COUNT + 1) + 1;
        keys.keyCount = count;
        keys.keyBytes = batch.keyBytes();
        keys.abbreviatesLargeCells = batch.abbreviatesLargeCells();
        System.arraycopy(batch.keyOffsets(), start, keys.keyOffsets, 0, count);
        System.arraycopy(batch.keyLengths(), start, keys.keyLengths, 0, count);
        for (int key = 0; key < count; key++) {
            keys.hashes[key] = context.hasher().hashKey(keys.keyBytes, keys.keyOffsets[key], keys.keyLengths[key]);
        }
        Shard[] shards = context.shards().findShards(batch.shards(), start, count);
        CacheVersion[] versions = new CacheVersion[count];
        ShardView[] views = new ShardView[count];
        for (int key = 0; key < count; key++) {
            versions[key] = shards[key].cacheVersion;
            reclaimedExpiries[key] = shards[key].position.watermark();
            views[key] = shards[key].getReadableView();
        }
        RunGroup[] groups = new RunGroup[count];
        for (int key = 0; key < count; key++) {
            groups[key] = RunGroup.selectGroup(
                    views[key].runGroups(), keys.keyBytes, keys.keyOffsets[key], keys.keyLengths[key]);
        }
        prefetchMemtables(views);
        readMemtables(views, maxBytes);
        cachedLookups.readCells(context.cache(), keys, shards, versions);
        runLookups.findCells(
                context.file(),
                context.indexes(),
                keys,
                groups,
                key -> shards[key].demand,
                BLOCK_BYTES_PER_CELL_BYTE * maxBytes,
                context.bypassesPageCache());
        for (int key = 0; key < keys.keyCount; key++) {
            keys.deleteExpiredCell(key, reclaimedExpiries[key]);
        }
        cachedLookups.addCells(context.cache(), keys, shards, versions);
    }

    private void prefetchMemtables(ShardView[] views) {
        long sum = 0;
        for (ShardView view : views) {
            sum += view.memtables().length == 0 ? 0 : view.memtables()[0].prefetchIndexHeader();
        }
        for (int key = 0; key < views.length; key++) {
            for (Memtable memtable : views[key].memtables()) {
                sum += memtable.prefetchSlot(keys.hashes[key]);
            }
        }
        for (int key = 0; key < views.length; key++) {
            Memtable[] memtables = views[key].memtables();
            sum += memtables.length == 0 ? 0 : memtables[0].prefetchEntry(keys.hashes[key]);
        }
        prefetchSink = sum;
    }

    /** Cuts the group short when its cells reach {@code maxBytes}. */
    private void readMemtables(ShardView[] views, int maxBytes) {
        for (int key = 0; key < keys.keyCount; key++) {
            for (Memtable memtable : views[key].memtables()) {
                reclaimedExpiries[key] = Math.max(reclaimedExpiries[key], memtable.getReclaimedExpiry());
                if (memtable.readCell(
                        keys.hashes[key],
                        keys.keyBytes,
                        keys.keyOffsets[key],
                        keys.keyLengths[key],
                        keys.cells,
                        keys.abbreviatesLargeCells)) {
                    keys.finishCell(key);
                    keys.keyCount = keys.cells.getSize() >= maxBytes ? key + 1 : keys.keyCount;
                    break;
                }
            }
        }
    }
}
