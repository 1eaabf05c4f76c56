package io.keylane.storage.read;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.storage.read.ReadResponder.Recipient;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.ReadBatch;
import io.keylane.store.StoreException;
import java.util.BitSet;

/** Reads a batch of keys of one request. The keys stay in the request's array. */
final class KeyReadTask implements ReaderPool.Task {
    /** The array elements of one key. */
    private static final int QUEUED_BYTES_PER_KEY = 24;

    private static final int EXPECTED_CELL_BYTES = 48;

    private final StorageContext context;
    private final ReadResponder responder;
    private final JobReplica job;
    private final Recipient recipient;
    private final long arrivalNanos;
    private final long generation;
    private final byte[] keyBytes;
    private final long[] readIds;
    private final long[] storeShards;
    private final int[] keyOffsets;
    private final int[] keyLengths;
    private final ByteWriter cells;
    private final BitSet corruptShards = new BitSet(0);
    private int keyCount;
    private long queuedBytes;
    private boolean hasFailed;

    KeyReadTask(
            StorageContext context,
            ReadResponder responder,
            JobReplica job,
            Recipient recipient,
            long arrivalNanos,
            byte[] keyBytes,
            int capacity) {
        this.context = context;
        this.responder = responder;
        this.job = job;
        this.recipient = recipient;
        this.arrivalNanos = arrivalNanos;
        this.generation = job.getGeneration();
        this.keyBytes = keyBytes;
        this.readIds = new long[capacity];
        this.storeShards = new long[capacity];
        this.keyOffsets = new int[capacity];
        this.keyLengths = new int[capacity];
        this.cells = new ByteWriter(capacity * EXPECTED_CELL_BYTES);
    }

    /** Returns whether the task is full. */
    boolean addKey(long readId, ShardReplica shard, int keyOffset, int keyLength) {
        readIds[keyCount] = readId;
        storeShards[keyCount] = shard.getStoreShard();
        keyOffsets[keyCount] = keyOffset;
        keyLengths[keyCount] = keyLength;
        int byteCount = QUEUED_BYTES_PER_KEY + EXPECTED_CELL_BYTES + keyLength;
        queuedBytes += byteCount;
        responder.addQueuedBytes(byteCount);
        return ++keyCount == readIds.length;
    }

    @Override
    public void readStore() {
        hasFailed = !tryReadCells(new ReadBatch(keyCount, storeShards, keyBytes, keyOffsets, keyLengths));
        // The exception names no shard, and only damaged shards may be discarded.
        for (int index = 0; hasFailed && index < keyCount; index++) {
            int shard = ShardReplica.getIndex(storeShards[index]);
            ReadBatch singleKey = new ReadBatch(
                    1, new long[] {storeShards[index]}, keyBytes, new int[] {keyOffsets[index]}, new int[] {
                        keyLengths[index]
                    });
            if (!corruptShards.get(shard) && !tryReadCells(singleKey)) {
                corruptShards.set(shard);
            }
        }
    }

    @Override
    public void sendResults() {
        responder.addQueuedBytes(-queuedBytes);
        corruptShards.stream()
                .mapToObj(job.getShards()::get)
                .filter(shard -> shard.getGeneration() <= generation)
                .forEach(job::markDamaged);
        if (hasFailed || hasInvalidatedShard()) {
            refuseReads();
            return;
        }
        ReadResponder.ResultBuffers buffers = responder.getBuffers(recipient);
        ByteReader reader = new ByteReader(cells.getArray(), 0, cells.getSize());
        EntryCursor cursor = new EntryCursor();
        long nowNanos = context.getNanos();
        for (int index = 0; index < keyCount; index++) {
            cursor.readCell(reader);
            long dueTick = responder.drawDueTick(arrivalNanos, nowNanos);
            buffers.addResult(
                    dueTick, readIds[index], cells.getArray(), cursor.getCellOffset(), cursor.getCellLength());
        }
        context.getMetrics().readKeys.increment(keyCount);
    }

    private boolean tryReadCells(ReadBatch batch) {
        try {
            context.getStore().readCells(batch, cells);
            return true;
        } catch (StoreException exception) {
            context.recordCorruption(exception);
            return false;
        }
    }

    /** A read that raced with the deletion or import of its shard may have found a present key absent. */
    private boolean hasInvalidatedShard() {
        for (int index = 0; job.getGeneration() != generation && index < keyCount; index++) {
            if (job.getShards().get(ShardReplica.getIndex(storeShards[index])).getGeneration() > generation) {
                return true;
            }
        }
        return false;
    }

    private void refuseReads() {
        ByteWriter refusedIds = new ByteWriter();
        for (int index = 0; index < keyCount; index++) {
            refusedIds.writeVarLong(readIds[index]);
        }
        responder.sendResults(recipient, Status.UNAVAILABLE, refusedIds);
        context.getMetrics().refusedKeys.increment(keyCount);
    }
}
