package io.keylane.storage.read;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.storage.read.ReadResponder.Recipient;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.LargeCells;
import io.keylane.store.ReadBatch;
import io.keylane.store.StoreException;
import java.util.BitSet;

/**
 * Reads a batch of keys of one request. It refuses the keys that remain when the
 * node's unsent results reach their budget, and the client repeats those reads.
 */
final class KeyReadTask implements ReaderPool.Task {
    /** Larger requests are split, so that several readers can wait for the disk. */
    static final int MAX_KEY_COUNT = 512;

    private final StorageContext context;
    private final ReadResponder responder;
    private final JobReplica job;
    private final Recipient recipient;
    private final long arrivalNanos;
    private final long generation;
    private final KeyReads reads;
    private final ByteWriter cells = new ByteWriter(0);
    private final BitSet corruptShards = new BitSet(0);
    private int readKeyCount;
    private long resultBytes;

    KeyReadTask(
            StorageContext context,
            ReadResponder responder,
            JobReplica job,
            Recipient recipient,
            long arrivalNanos,
            KeyReads reads) {
        this.context = context;
        this.responder = responder;
        this.job = job;
        this.recipient = recipient;
        this.arrivalNanos = arrivalNanos;
        this.generation = job.getGeneration();
        this.reads = reads;
        responder.addQueuedBytes(reads.getQueuedBytes());
    }

    @Override
    public int getKeyCount() {
        return reads.count;
    }

    KeyReads getReads() {
        return reads;
    }

    /** Stores the store's number of each key's shard in {@code target}, from {@code offset} on. */
    void copyStoreShards(long[] target, int offset) {
        for (int index = 0; index < reads.count; index++) {
            target[offset + index] = ShardReplica.toStoreShard(job.getJobId(), reads.shards[index]);
        }
    }

    /** For a reader. An expired task reads nothing, so all its keys are refused. */
    boolean isExpired() {
        return responder.isExpired(arrivalNanos);
    }

    /** Consumes the cells of the first keys, at most {@code maxCount}, and returns their number. For a reader. */
    int acceptCells(ByteReader source, int maxCount) {
        readKeyCount = Math.min(reads.count, maxCount);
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
        if (readKeyCount == reads.count || isExpired()) {
            return;
        }
        long[] storeShards = new long[reads.count];
        copyStoreShards(storeShards, 0);
        ReadBatch batch =
                new ReadBatch(reads.count, storeShards, reads.keyBytes, reads.keyOffsets, reads.keyLengths, true);
        int stepBytes = context.getSettings().reads().responseBytes();
        try {
            while (readKeyCount < reads.count && responder.hasResultBudget()) {
                readKeyCount = context.getStore().readCells(batch, readKeyCount, stepBytes, cells);
                countResultBytes();
            }
        } catch (StoreException exception) {
            context.recordCorruption(exception);
            readKeyCount = 0;
            findCorruptShards(storeShards);
        }
    }

    @Override
    public void sendResults() {
        responder.addQueuedBytes(-reads.getQueuedBytes());
        for (int index = corruptShards.nextSetBit(0); index >= 0; index = corruptShards.nextSetBit(index + 1)) {
            ShardReplica shard = job.getShards().get(index);
            if (shard.getGeneration() <= generation) {
                job.markDamaged(shard);
            }
        }
        int answeredCount = hasInvalidatedShard() ? 0 : readKeyCount;
        answerReads(answeredCount);
        responder.addResultBytes(-resultBytes);
        responder.refuseReads(recipient, Status.UNAVAILABLE, reads, answeredCount);
    }

    private void answerReads(int answeredCount) {
        int maxResponseBytes = context.getSettings().reads().responseBytes();
        ByteWriter results = new ByteWriter(Math.min(cells.getSize(), maxResponseBytes) + answeredCount * Long.BYTES);
        ByteReader reader = new ByteReader(cells.getArray(), 0, cells.getSize());
        EntryCursor cursor = new EntryCursor();
        for (int index = 0; index < answeredCount; index++) {
            cursor.readCell(reader);
            if (LargeCells.isLarge(cursor.getCellLength())) {
                responder.reportLargeCell(
                        recipient, reads.readIds[index], LargeCells.readCellLength(cells.getArray(), cursor));
                continue;
            }
            results.writeVarLong(reads.readIds[index]);
            results.writeBytes(cells.getArray(), cursor.getCellOffset(), cursor.getCellLength());
            if (results.getSize() >= maxResponseBytes) {
                responder.sendResults(recipient, Status.OK, results);
                results.truncate(0);
            }
        }
        if (results.getSize() > 0) {
            responder.sendResults(recipient, Status.OK, results);
        }
        context.getMetrics().readKeys.increment(answeredCount);
    }

    /** Reads each key alone, because the store's exception names no shard and only damaged shards may be discarded. */
    private void findCorruptShards(long[] storeShards) {
        for (int index = 0; index < reads.count; index++) {
            int shard = reads.shards[index];
            if (!corruptShards.get(shard) && isCorrupt(storeShards, index)) {
                corruptShards.set(shard);
            }
        }
    }

    private boolean isCorrupt(long[] storeShards, int keyIndex) {
        cells.truncate(0);
        try {
            ReadBatch prefix =
                    new ReadBatch(keyIndex + 1, storeShards, reads.keyBytes, reads.keyOffsets, reads.keyLengths, true);
            context.getStore().readCells(prefix, keyIndex, Integer.MAX_VALUE, cells);
            return false;
        } catch (StoreException exception) {
            context.recordCorruption(exception);
            return true;
        }
    }

    /** A read that raced with the deletion or import of its shard may have found a present key absent. */
    private boolean hasInvalidatedShard() {
        for (int index = 0; job.getGeneration() != generation && index < reads.count; index++) {
            if (job.getShards().get(reads.shards[index]).getGeneration() > generation) {
                return true;
            }
        }
        return false;
    }
}
