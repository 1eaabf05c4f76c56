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

/**
 * Reads a batch of keys of one request. The keys stay in the request's array. It refuses the keys that remain when the
 * node's unsent results reach their budget, and the client repeats those reads.
 */
final class KeyReadTask implements ReaderPool.Task {
    /** Larger requests are split, so that several readers can wait for the disk. */
    static final int MAX_KEY_COUNT = 512;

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
    private int readKeyCount;
    private long queuedBytes;
    private long resultBytes;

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
        this.cells = new ByteWriter(0);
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
    public int getKeyCount() {
        return keyCount;
    }

    /** The key offsets ascend. */
    ReadBatch getKeys() {
        return new ReadBatch(keyCount, storeShards, keyBytes, keyOffsets, keyLengths);
    }

    /** Consumes the cells of the first keys, at most {@code maxCount}, and returns their number. For a reader. */
    int acceptCells(ByteReader source, int maxCount) {
        readKeyCount = Math.min(keyCount, maxCount);
        int start = source.getPosition();
        EntryCursor cursor = new EntryCursor();
        for (int index = 0; index < readKeyCount; index++) {
            cursor.readCell(source);
        }
        cells.writeBytes(source.getArray(), start, source.getPosition() - start);
        countResultBytes();
        return readKeyCount;
    }

    private void countResultBytes() {
        responder.addResultBytes(cells.getSize() - resultBytes);
        resultBytes = cells.getSize();
    }

    /** Reads the keys that {@link #acceptCells} has left. */
    @Override
    public void readStore() {
        ReadBatch batch = getKeys();
        int stepBytes = context.getSettings().reads().responseBytes();
        try {
            while (readKeyCount < keyCount && responder.hasResultBudget()) {
                readKeyCount = context.getStore().readCells(batch, readKeyCount, stepBytes, cells);
                countResultBytes();
            }
        } catch (StoreException exception) {
            context.recordCorruption(exception);
            readKeyCount = 0;
            findCorruptShards();
        }
    }

    @Override
    public void sendResults() {
        responder.addQueuedBytes(-queuedBytes);
        corruptShards.stream()
                .mapToObj(job.getShards()::get)
                .filter(shard -> shard.getGeneration() <= generation)
                .forEach(job::markDamaged);
        int answeredCount = hasInvalidatedShard() ? 0 : readKeyCount;
        long responseBytes = answeredCount == 0 ? 0 : answerReads(answeredCount);
        responder.addResultBytes(responseBytes - resultBytes);
        if (answeredCount < keyCount) {
            refuseReads(answeredCount);
        }
    }

    /** Returns the bytes that the results take in their responses. */
    private long answerReads(int answeredCount) {
        ReadResponder.ResultBuffers buffers = responder.getBuffers(recipient);
        ByteReader reader = new ByteReader(cells.getArray(), 0, cells.getSize());
        EntryCursor cursor = new EntryCursor();
        long nowNanos = context.getNanos();
        long responseBytes = 0;
        for (int index = 0; index < answeredCount; index++) {
            cursor.readCell(reader);
            long dueTick = responder.drawDueTick(arrivalNanos, nowNanos);
            responseBytes += buffers.addResult(
                    dueTick, readIds[index], cells.getArray(), cursor.getCellOffset(), cursor.getCellLength());
        }
        context.getMetrics().readKeys.increment(answeredCount);
        return responseBytes;
    }

    /** Reads each key alone, because the store's exception names no shard and only damaged shards may be discarded. */
    private void findCorruptShards() {
        for (int index = 0; index < keyCount; index++) {
            int shard = ShardReplica.getIndex(storeShards[index]);
            if (!corruptShards.get(shard) && isCorrupt(index)) {
                corruptShards.set(shard);
            }
        }
    }

    private boolean isCorrupt(int keyIndex) {
        cells.truncate(0);
        try {
            ReadBatch prefix = new ReadBatch(keyIndex + 1, storeShards, keyBytes, keyOffsets, keyLengths);
            context.getStore().readCells(prefix, keyIndex, Integer.MAX_VALUE, cells);
            return false;
        } catch (StoreException exception) {
            context.recordCorruption(exception);
            return true;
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

    private void refuseReads(int startIndex) {
        ByteWriter refusedIds = new ByteWriter();
        for (int index = startIndex; index < keyCount; index++) {
            refusedIds.writeVarLong(readIds[index]);
        }
        responder.sendResults(recipient, Status.UNAVAILABLE, refusedIds);
        context.getMetrics().refusedKeys.increment(keyCount - startIndex);
    }
}
