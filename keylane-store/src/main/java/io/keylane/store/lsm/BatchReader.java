package io.keylane.store.lsm;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.Entries;
import io.keylane.store.ReadBatch;
import io.keylane.store.memtable.Memtable;
import io.keylane.store.run.FilterProbes;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunFilters;
import io.keylane.store.run.RunLookups;
import java.util.Arrays;

/**
 * Looks up the keys of a batch. Each reading thread has its own.
 *
 * <p>A lookup is a chain of about twenty dependent loads that miss the CPU cache. So a group of keys takes each step
 * together, in a short loop whose iterations are independent, and the processor overlaps their misses.
 */
final class BatchReader {
    private static final int GROUP_SIZE = 64;

    private final long[] hashes = new long[GROUP_SIZE];
    private final ShardView[] views = new ShardView[GROUP_SIZE];

    /** Bit {@code i} is set if the filter of run {@code i} matches. Runs from the 64th on are not tested in advance. */
    private final long[] candidateRuns = new long[GROUP_SIZE];

    private final FilterProbes probes = new FilterProbes();
    private final RunLookups lookups = new RunLookups(GROUP_SIZE);

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /** Implements {@link io.keylane.store.StateStore#readCells}. The caller is in a read epoch. */
    int readCells(StoreContext context, ReadBatch batch, int startIndex, int maxBytes, ByteWriter cells) {
        int startSize = cells.getSize();
        try {
            for (int start = startIndex; start < batch.keyCount(); start += GROUP_SIZE) {
                int count = Math.min(GROUP_SIZE, batch.keyCount() - start);
                findViews(context, batch, start, count);
                prefetchMemtableSlots(count);
                queryFilters(count);
                locateBlocks(batch, start, count);
                for (int index = 0; index < count; index++) {
                    if (!readCell(batch, start, index, cells)) {
                        Entries.writeAbsentCell(cells);
                    }
                    if (cells.getSize() - startSize >= maxBytes) {
                        return start + index + 1;
                    }
                }
            }
            return batch.keyCount();
        } finally {
            // An idle thread must not keep memtables and filters reachable.
            Arrays.fill(views, ShardView.EMPTY);
            lookups.clear();
        }
    }

    private void findViews(StoreContext context, ReadBatch batch, int start, int count) {
        for (int index = 0; index < count; index++) {
            Shard shard = context.shards().findShard(batch.shards()[start + index]);
            views[index] = shard == null ? ShardView.EMPTY : shard.getReadableView();
        }
        for (int index = 0; index < count; index++) {
            hashes[index] = context.hasher()
                    .hashKey(batch.keyBytes(), batch.keyOffsets()[start + index], batch.keyLengths()[start + index]);
        }
    }

    private void prefetchMemtableSlots(int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += views[index].memtables().length;
        }
        for (int index = 0; index < count; index++) {
            Memtable[] memtables = views[index].memtables();
            sum += memtables.length == 0 ? 0 : memtables[0].prefetchIndexHeader();
        }
        for (int index = 0; index < count; index++) {
            for (Memtable memtable : views[index].memtables()) {
                sum += memtable.prefetchSlot(hashes[index]);
            }
        }
        prefetchSink = sum;
    }

    private void queryFilters(int count) {
        RunFilters[] filtersByKey = new RunFilters[count];
        for (int index = 0; index < count; index++) {
            filtersByKey[index] = views[index].filters();
        }
        prefetchSink = probes.queryFilters(filtersByKey, hashes, candidateRuns);
    }

    /** Finds each key's block in its newest candidate run, and prefetches its memtable entry. */
    private void locateBlocks(ReadBatch batch, int start, int count) {
        lookups.clear();
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Memtable[] memtables = views[index].memtables();
            sum += memtables.length == 0 ? 0 : memtables[0].prefetchEntry(hashes[index]);
            if (candidateRuns[index] != 0) {
                Run run = views[index].runs()[Long.numberOfTrailingZeros(candidateRuns[index])];
                lookups.addLookup(index, run, batch.keyOffsets()[start + index], batch.keyLengths()[start + index]);
            }
        }
        prefetchSink = sum + lookups.locateBlocks(batch.keyBytes());
    }

    private boolean readCell(ReadBatch batch, int start, int index, ByteWriter cells) {
        byte[] keys = batch.keyBytes();
        int offset = batch.keyOffsets()[start + index];
        int length = batch.keyLengths()[start + index];
        for (Memtable memtable : views[index].memtables()) {
            if (memtable.readCell(hashes[index], keys, offset, length, cells)) {
                return true;
            }
        }
        Run[] runs = views[index].runs();
        for (int age = Long.numberOfTrailingZeros(candidateRuns[index]); age < runs.length; age++) {
            if ((age >= Long.SIZE || ((candidateRuns[index] >>> age) & 1) != 0)
                    && runs[age].getMissingFilterBits(hashes[index]) == 0
                    && lookups.readCell(index, runs[age], keys, offset, length, cells)) {
                return true;
            }
        }
        return false;
    }
}
