package io.keylane.storage.repair;

import io.keylane.api.serialization.ByteReader;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.message.RepairMessage.SnapshotCursor;
import io.keylane.protocol.message.RepairMessage.SnapshotPage;
import io.keylane.protocol.message.RepairMessage.SnapshotResponse;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.replica.ShardReplica.State;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.ShardPosition;
import io.keylane.store.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Writes snapshot pages to the store. A shard's entries are deleted only when the first page of a snapshot that covers
 * its committed position has arrived. All shards that end in one response share their flushes.
 *
 * <p>Thread ownership: the main loop, except {@link #importPages}.
 */
final class SnapshotImporter {
    private record AcceptedPage(ShardRepair repair, SnapshotPage page, boolean needsDeletion, long generation) {}

    private final StorageContext context;
    private final JobReplica job;

    SnapshotImporter(StorageContext context, JobReplica job) {
        this.context = context;
        this.job = job;
    }

    static SnapshotCursor getCursor(ShardRepair repair) {
        return repair.importCursor != null
                ? repair.importCursor
                : new SnapshotCursor(repair.shard.getIndex(), repair.shard.getCommitted(), new byte[0]);
    }

    /** Imports the pages of the {@code requested} shards, then runs {@code onDone}. */
    void handleResponse(SnapshotResponse response, Map<Integer, ShardRepair> requested, Runnable onDone) {
        for (int shard : response.refusedShards()) {
            ShardRepair repair = requested.get(shard);
            if (repair != null) {
                abortImport(repair);
            }
        }
        List<AcceptedPage> pages = new ArrayList<>();
        for (SnapshotPage page : response.pages()) {
            ShardRepair repair = requested.get(page.shard());
            if (repair != null && isUsable(repair, page)) {
                pages.add(acceptPage(repair, page));
            } else if (repair != null) {
                abortImport(repair);
            }
        }
        context.runTask(context.getApplyLoop(), () -> importPages(pages), () -> {
            finishShards(pages);
            onDone.run();
        });
    }

    /** Ends the shard's import, if there is one, and turns to another peer. */
    void abortImport(ShardRepair repair) {
        repair.importCursor = null;
        if (repair.shard.getState() == State.IMPORTING) {
            job.markDamaged(repair.shard);
        }
        repair.recordFailure();
    }

    private static boolean isUsable(ShardRepair repair, SnapshotPage page) {
        ShardReplica shard = repair.shard;
        if (repair.importCursor != null) {
            return shard.getState() == State.IMPORTING && page.checkpoint().equals(repair.importCursor.checkpoint());
        }
        return shard.isOwned()
                && (shard.getState() == State.LIVE
                        ? page.checkpoint().isAfter(shard.getCommitted())
                        : !shard.getCommitted().isAfter(page.checkpoint()));
    }

    private AcceptedPage acceptPage(ShardRepair repair, SnapshotPage page) {
        ShardReplica shard = repair.shard;
        boolean needsDeletion = false;
        if (repair.importCursor == null) {
            needsDeletion =
                    shard.getState() != State.LIVE || shard.getCommitted().isAfter(CheckpointId.INITIAL);
            job.beginImport(shard);
        }
        repair.recordSuccess();
        repair.importCursor =
                page.isLast() ? null : new SnapshotCursor(page.shard(), page.checkpoint(), findNextKey(page.entries()));
        return new AcceptedPage(repair, page, needsDeletion, shard.getGeneration());
    }

    /** Runs on the apply loop. */
    private void importPages(List<AcceptedPage> pages) {
        StateStore store = context.getStore();
        List<Long> replacedShards = pages.stream()
                .filter(AcceptedPage::needsDeletion)
                .map(accepted -> accepted.repair.shard.getStoreShard())
                .toList();
        if (!replacedShards.isEmpty()) {
            store.deleteShards(replacedShards);
        }
        Map<Long, ShardPosition> finishedPositions = new TreeMap<>();
        for (AcceptedPage accepted : pages) {
            long storeShard = accepted.repair.shard.getStoreShard();
            SnapshotPage page = accepted.page;
            store.importEntries(storeShard, page.entries());
            if (page.isLast()) {
                finishedPositions.put(storeShard, new ShardPosition(page.checkpoint(), page.watermark()));
            }
        }
        if (!finishedPositions.isEmpty()) {
            store.finishImport(finishedPositions);
        }
    }

    private void finishShards(List<AcceptedPage> pages) {
        List<ShardReplica> finishedShards = new ArrayList<>();
        for (AcceptedPage accepted : pages) {
            ShardReplica shard = accepted.repair.shard;
            if (accepted.page.isLast() && shard.getGeneration() == accepted.generation) {
                job.finishImport(shard, accepted.page.checkpoint());
                finishedShards.add(shard);
            }
        }
        job.getPins().pinCurrentPositions(finishedShards);
        job.getApplier().applySegments();
        context.getMetrics().importedShards.increment(finishedShards.size());
    }

    /** Returns the lowest key above the last key of {@code entries}. */
    private static byte[] findNextKey(byte[] entries) {
        ByteReader reader = new ByteReader(entries);
        EntryCursor cursor = new EntryCursor();
        do {
            cursor.readEntry(reader);
        } while (reader.getRemainingBytes() > 0);
        byte[] lastKey =
                Arrays.copyOfRange(entries, cursor.getKeyOffset(), cursor.getKeyOffset() + cursor.getKeyLength());
        return Arrays.copyOf(lastKey, lastKey.length + 1);
    }
}
