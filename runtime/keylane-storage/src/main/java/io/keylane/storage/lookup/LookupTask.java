package io.keylane.storage.lookup;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.message.LookupMessage.EntryPage;
import io.keylane.protocol.message.LookupMessage.KeyQuery;
import io.keylane.protocol.message.LookupMessage.KeyResult;
import io.keylane.protocol.message.LookupMessage.KeyStatus;
import io.keylane.protocol.message.LookupMessage.OmittedValue;
import io.keylane.protocol.message.LookupMessage.PageRange;
import io.keylane.protocol.message.LookupMessage.StateSelection;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.LargeCells;
import io.keylane.store.ReadBatch;
import io.keylane.store.ScanRange;
import io.keylane.store.StateStore;
import io.keylane.store.StoreException;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the keys of one request. The store may show a part of a segment, so a key's result counts only if its shard had the same
 * position, and no segment in progress, before and after all its reads.
 *
 * <p>Thread ownership: the main loop, except {@link #readStore}.
 */
final class LookupTask {
    /** Only a page of one entry exceeds this size. */
    private static final int MAX_PAGE_BYTES = 64 << 10;

    /** The keys that remain at this size are refused, and the client asks for them again. */
    private static final int MAX_RESULT_BYTES = 2 << 20;

    private static final class KeyRead {
        final KeyQuery query;
        final ShardReplica shard;
        final long generation;
        KeyResult result;

        KeyRead(KeyQuery query, ShardReplica shard) {
            this.query = query;
            this.shard = shard;
            this.generation = shard.getGeneration();
            this.result = KeyResult.createRefusal(query, KeyStatus.UNAVAILABLE);
        }
    }

    private final StorageContext context;
    private final StateStore store;
    private final JobReplica job;
    private final List<KeyRead> reads = new ArrayList<>();
    private final List<KeyResult> results = new ArrayList<>();
    private final BitSet corruptShards = new BitSet(0);
    private long resultBytes;

    LookupTask(StorageContext context, JobReplica job, List<KeyQuery> queries) {
        this.context = context;
        this.store = context.getStore();
        this.job = job;
        for (KeyQuery query : queries) {
            ShardReplica shard = job.findShard(query.shard());
            if (shard != null
                    && shard.isReadable(query.floor(), job.getProgress().getPublishedEpoch())) {
                reads.add(new KeyRead(query, shard));
            } else {
                results.add(KeyResult.createRefusal(query, KeyStatus.UNAVAILABLE));
            }
        }
    }

    /** Reads all keys together, which costs least, and then alone each key that met a segment or corrupt data. */
    void readStore() {
        tryReadKeys(reads);
        for (KeyRead read : reads) {
            if (read.result.status() == KeyStatus.UNAVAILABLE && !tryReadKeys(List.of(read))) {
                corruptShards.set(read.shard.getIndex());
            }
        }
    }

    /** Returns one result per query. Called once, after {@link #readStore} if that runs at all. */
    List<KeyResult> collectResults() {
        for (KeyRead read : reads) {
            // A read that raced with the deletion or import of its shard may have found a present key absent.
            boolean isValid = read.shard.getGeneration() == read.generation;
            results.add(
                    isValid ? checkStagedSegments(read) : KeyResult.createRefusal(read.query, KeyStatus.UNAVAILABLE));
            if (isValid && corruptShards.get(read.shard.getIndex())) {
                job.markDamaged(read.shard);
            }
        }
        return results;
    }

    /** After a move, other nodes can commit without this one. */
    private KeyResult checkStagedSegments(KeyRead read) {
        return read.query.checksStagedSegments()
                        && read.query.placementVersion() >= job.getPlacementVersion()
                        && read.result.status() == KeyStatus.OK
                        && !StagedChanges.canChangeResult(read.shard, read.query, read.result)
                ? read.result.markFinal()
                : read.result;
    }

    /** Returns false if the store has found corrupt data. */
    private boolean tryReadKeys(List<KeyRead> batch) {
        try {
            if (resultBytes < MAX_RESULT_BYTES) {
                readKeys(batch);
            }
            return true;
        } catch (StoreException exception) {
            context.recordCorruption(exception);
            return false;
        }
    }

    private void readKeys(List<KeyRead> batch) {
        @Nullable CheckpointId[] checkpoints = new CheckpointId[batch.size()];
        for (int index = 0; index < batch.size(); index++) {
            ShardReplica shard = batch.get(index).shard;
            CheckpointId checkpoint = getStoredCheckpoint(shard);
            checkpoints[index] = shard.isApplying() ? null : checkpoint;
        }
        ByteReader cells = readValueCells(batch);
        for (int index = 0; index < batch.size() && resultBytes < MAX_RESULT_BYTES; index++) {
            KeyRead read = batch.get(index);
            CheckpointId checkpoint = checkpoints[index];
            KeyResult result = readKey(read, cells, Objects.requireNonNullElse(checkpoint, CheckpointId.INITIAL));
            VarHandle.acquireFence();
            if (!read.shard.isApplying() && getStoredCheckpoint(read.shard).equals(checkpoint)) {
                read.result = result;
                resultBytes += result.countBytes();
            }
        }
    }

    private CheckpointId getStoredCheckpoint(ShardReplica shard) {
        return store.getPosition(shard.getStoreShard()).checkpoint();
    }

    private ByteReader readValueCells(List<KeyRead> batch) {
        int keyCount = 0;
        for (KeyRead read : batch) {
            keyCount += read.query.selection().valueStateIds().length;
        }
        long[] shards = new long[keyCount];
        int[] offsets = new int[keyCount];
        int[] lengths = new int[keyCount];
        ByteWriter keys = new ByteWriter();
        int index = 0;
        for (KeyRead read : batch) {
            for (int stateId : read.query.selection().valueStateIds()) {
                shards[index] = read.shard.getStoreShard();
                offsets[index] = keys.getSize();
                StorageKeys.writeStatePrefix(keys, stateId, read.query.key());
                lengths[index] = keys.getSize() - offsets[index];
                index++;
            }
        }
        ByteWriter cells = new ByteWriter();
        if (keyCount > 0) {
            store.readCells(new ReadBatch(keyCount, shards, keys.getArray(), offsets, lengths, true), cells);
        }
        return new ByteReader(cells.getArray(), 0, cells.getSize());
    }

    /** Consumes the key's cells from {@code batchCells}, and scans its large cells and its collections. */
    private KeyResult readKey(KeyRead read, ByteReader batchCells, CheckpointId checkpoint) {
        StateSelection selection = read.query.selection();
        ByteWriter cells = new ByteWriter();
        EntryCursor cursor = new EntryCursor();
        List<OmittedValue> omittedValues = new ArrayList<>();
        for (int stateId : selection.valueStateIds()) {
            cursor.readCell(batchCells);
            if (!LargeCells.isLarge(cursor.getCellLength())) {
                cells.writeBytes(batchCells.getArray(), cursor.getCellOffset(), cursor.getCellLength());
                continue;
            }
            byte[] entry = scanPage(read, new PageRange(stateId, new byte[0], 1), omittedValues)
                    .entries();
            if (entry.length == 0) {
                // A segment or a merge has removed it since the read of the batch.
                Entries.writeAbsentCell(cells);
            } else {
                cursor.readEntry(new ByteReader(entry));
                cells.writeBytes(entry, cursor.getCellOffset(), cursor.getCellLength());
            }
        }
        List<EntryPage> pages = new ArrayList<>();
        for (int index = 0; index < selection.countPages(); index++) {
            pages.add(scanPage(read, selection.getPage(index), omittedValues));
        }
        return new KeyResult(
                read.query.queryId(), KeyStatus.OK, checkpoint, cells.toByteArray(), pages, false, omittedValues);
    }

    /** A page that starts with a cell of 1 MiB or more has only that entry, whose value it adds to {@code omittedValues} instead. */
    private EntryPage scanPage(KeyRead read, PageRange page, List<OmittedValue> omittedValues) {
        ByteWriter writer = new ByteWriter();
        StorageKeys.writeStatePrefix(writer, page.stateId(), read.query.key());
        byte[] prefix = writer.toByteArray();
        var range = new ScanRange(
                StorageKeys.concatenate(prefix, page.start()),
                StorageKeys.getPrefixEnd(prefix),
                page.size(),
                MAX_PAGE_BYTES,
                cellBytes -> false);
        writer.truncate(0);
        boolean isLast = store.scanEntries(read.shard.getStoreShard(), range, writer);
        if (!isLast && writer.getSize() == 0) {
            isLast = store.scanEntries(read.shard.getStoreShard(), range.selectFirstEntryWithoutValue(), writer);
            if (writer.getSize() > 0) {
                EntryCursor entry = new EntryCursor();
                entry.readEntry(new ByteReader(writer.toByteArray()));
                omittedValues.add(new OmittedValue(page.stateId(), entry.getExpiry()));
            }
        }
        return limitPage(writer.toByteArray(), isLast);
    }

    /** The store ends a page only after the entry that reaches its size. */
    private static EntryPage limitPage(byte[] entries, boolean isLast) {
        if (entries.length <= MAX_PAGE_BYTES) {
            return new EntryPage(entries, isLast);
        }
        int lastOffset = 0;
        for (int offset = 0; offset < entries.length; offset = Entries.findEntryEnd(entries, offset)) {
            lastOffset = offset;
        }
        return lastOffset == 0
                ? new EntryPage(entries, isLast)
                : new EntryPage(Arrays.copyOf(entries, lastOffset), false);
    }
}
