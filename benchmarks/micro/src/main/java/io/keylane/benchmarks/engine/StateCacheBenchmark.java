package io.keylane.benchmarks.engine;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.engine.cache.DirtyEntries;
import io.keylane.engine.cache.StateCache;
import io.keylane.protocol.format.Entries;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;

/** The time to look up and then write one of a million entries, with staging and eviction. */
public class StateCacheBenchmark extends EngineBenchmark {
    private static final int KEY_COUNT = 1_000_000;
    private static final int BATCH_SIZE = 64;
    private static final int BATCHES_PER_EPOCH = 256;

    /** Whether the entries of a batch are prefetched together. */
    @Param({"true", "false"})
    public boolean isPrefetched;

    private final StateCache cache = new StateCache(CACHE_BYTES, 0);
    private final SplittableRandom random = new SplittableRandom();
    private final byte[][] keys = new byte[BATCH_SIZE][24];
    private final int[] hashes = new int[BATCH_SIZE];
    private final byte[] value = new byte[32];
    private final ByteWriter writer = new ByteWriter();
    private final ByteReader reader = new ByteReader(value);

    private long epoch;

    @Benchmark
    @OperationsPerInvocation(BATCH_SIZE * BATCHES_PER_EPOCH)
    public void updateEntries() {
        DirtyEntries dirty = new DirtyEntries(++epoch);
        cache.openEpoch(epoch);
        for (int batch = 0; batch < BATCHES_PER_EPOCH; batch++) {
            for (int index = 0; index < BATCH_SIZE; index++) {
                ByteBuffer.wrap(keys[index]).putInt(random.nextInt(KEY_COUNT));
                hashes[index] = StateCache.hashKey(keys[index], 0, keys[index].length);
            }
            if (isPrefetched) {
                cache.prefetchEntries(hashes, BATCH_SIZE);
            }
            for (int index = 0; index < BATCH_SIZE; index++) {
                updateEntry(dirty, hashes[index], keys[index]);
            }
        }
        cache.forEachDirtyEntry(dirty, (shard, array, offset, length) -> writer.writeBytes(array, offset, length));
        cache.completeCheckpoint(epoch);
        cache.evictPages(0);
    }

    private void updateEntry(DirtyEntries dirty, int hash, byte[] key) {
        cache.pinEntry(hash, key);
        writer.truncate(0);
        Entries.writeKey(writer, key, 0, key.length);
        Entries.writeCell(writer, value, 0, value.length, State.NO_EXPIRY);
        cache.writeEntry(dirty, 0, hash, writer.getArray(), 0, writer.getSize());
        if (!cache.findCell(hash, key, reader)) {
            throw new IllegalStateException("A written entry is not cached");
        }
    }
}
