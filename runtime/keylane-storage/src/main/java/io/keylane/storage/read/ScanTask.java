package io.keylane.storage.read;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.message.StorageMessage.KeySearch;
import io.keylane.protocol.message.StorageMessage.ScanRequest;
import io.keylane.protocol.message.StorageMessage.ScanResponse;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.ScanRange;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StoreException;
import org.jspecify.annotations.Nullable;

/** Reads one page of a shard's current entries, or of a pinned snapshot. */
final class ScanTask implements ReaderPool.Task {
    /** What a queued scan counts against the budget, since its page size is not known yet. */
    static final int QUEUED_BYTES = 4096;

    /** A large cell is in its block and in the page. */
    private static final int LARGE_CELL_COPY_COUNT = 2;

    /** The default number of readers is then a queue. */
    private static final int METERED_KEY_COUNT = 16;

    private final StorageContext context;
    private final ReadResponder responder;
    private final JobReplica job;
    private final ShardReplica shard;
    private final @Nullable ShardSnapshot snapshot;
    private final String senderName;
    private final ScanRequest request;
    private final long generation;
    private final ByteWriter entries = new ByteWriter();
    private boolean isLast;
    private boolean isRead;
    private boolean isCorrupt;
    private long reservedBytes;

    ScanTask(StorageContext context, ReadResponder responder, JobReplica job, String senderName, ScanRequest request) {
        this.context = context;
        this.responder = responder;
        this.job = job;
        this.shard = job.getShards().get(request.shard());
        this.snapshot = request.isPinned() ? job.getPins().findSnapshot(request.floor(), request.shard()) : null;
        this.senderName = senderName;
        this.request = request;
        this.generation = shard.getGeneration();
        responder.addQueuedBytes(QUEUED_BYTES);
    }

    /** A scan reads from each run of its shard in turn, so it takes as long as many keys. */
    @Override
    public int getKeyCount() {
        return KeyReadTask.MAX_KEY_COUNT / 2;
    }

    /** A scan has one device read in flight, so a few slow ones are no queue, and must not throttle the job. */
    @Override
    public int getMeteredKeyCount() {
        return METERED_KEY_COUNT;
    }

    @Override
    public void readStore() {
        if (!responder.hasResultBudget()) {
            return;
        }
        int responseBytes = context.getSettings().reads().responseBytes();
        ScanRange range = new ScanRange(
                request.fromKey(),
                request.toKey(),
                Math.max(1, request.maxEntryCount()),
                request.maxBytes() > 0 ? Math.min(request.maxBytes(), responseBytes) : responseBytes,
                this::tryReserveCell,
                request.isTail());
        try {
            isLast = readPage(range);
            isRead = isLast || entries.getSize() > 0;
        } catch (StoreException exception) {
            context.recordCorruption(exception);
            isCorrupt = true;
        }
        responder.addResultBytes(entries.getSize() - reservedBytes);
    }

    private boolean readPage(ScanRange range) {
        KeySearch search = request.search();
        if (snapshot != null) {
            return snapshot.scanEntries(range, entries);
        } else if (search == null) {
            return context.getStore().scanEntries(shard.getStoreShard(), range, entries);
        }
        return context.getStore()
                .searchKeys(shard.getStoreShard(), range, search.changedAfter(), new SearchFilter(search), entries);
    }

    private boolean tryReserveCell(int cellBytes) {
        long byteCount = (long) LARGE_CELL_COPY_COUNT * cellBytes;
        boolean isReserved = responder.tryReserveResultBytes(byteCount);
        reservedBytes += isReserved ? byteCount : 0;
        return isReserved;
    }

    @Override
    public void sendResults() {
        responder.addQueuedBytes(-QUEUED_BYTES);
        responder.addResultBytes(-entries.getSize());
        boolean isInvalidated = shard.getGeneration() != generation;
        if (isCorrupt && snapshot != null) {
            job.getPins().removeSnapshot(request.floor(), request.shard());
        }
        if (isCorrupt && !isInvalidated && shard.getState() == ShardReplica.State.LIVE && shard.isOwned()) {
            job.markDamaged(shard);
        }
        if (!isRead || (isInvalidated && snapshot == null)) {
            context.sendMessage(senderName, Refusals.createRefusal(request, Status.UNAVAILABLE));
            return;
        }
        context.getMetrics().scannedPages.increment();
        ScanResponse response =
                new ScanResponse(request.client(), request.requestId(), Status.OK, entries.toByteArray(), isLast);
        context.sendMessage(senderName, response);
    }
}
