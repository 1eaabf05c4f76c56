package io.keylane.engine.replay;

import io.keylane.engine.epoch.OutboxCodec;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.LogReplay;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.stateclient.PageReader;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of one task's exchange log that their receivers had not committed, one page at a time.
 *
 * <p>Thread ownership: the main loop.
 */
final class LogCursor {
    private final EpochVector vector;
    private final int logIndex;
    private final int senderIndex;
    private final int shard;
    private final CheckpointId lastCheckpoint;
    private final long startPosition;
    private final PageReader reader;
    private final Runnable onPage;
    private final ArrayDeque<StorageMessage.Outbox> outboxes = new ArrayDeque<>();
    private final ArrayDeque<LoggedRecord> records = new ArrayDeque<>();

    private long loadedEpoch;
    private long decodedCount;
    private boolean isLoading;

    LogCursor(LogReplay replay, int logIndex, int senderIndex, int shard, PageReader reader, Runnable onPage) {
        this.vector = replay.vector();
        this.logIndex = logIndex;
        this.senderIndex = senderIndex;
        this.shard = shard;
        this.reader = reader;
        this.onPage = onPage;
        lastCheckpoint = new CheckpointId(replay.attempt(), vector.getWorkerEpoch(senderIndex));
        startPosition = replay.positions()[logIndex];
        loadedEpoch =
                startPosition == LogReplay.END_POSITION ? lastCheckpoint.epoch() : vector.getLowestCursor(senderIndex);
    }

    int getLogIndex() {
        return logIndex;
    }

    /** Returns the next record, or null at the end and until {@code onPage} has run. */
    @Nullable
    LoggedRecord peekRecord() {
        while (records.isEmpty() && !outboxes.isEmpty()) {
            decodeEpoch(outboxes.removeFirst());
        }
        if (records.isEmpty() && !isLoading && loadedEpoch < lastCheckpoint.epoch()) {
            isLoading = true;
            reader.readOutboxes(shard, loadedEpoch, lastCheckpoint, page -> {
                isLoading = false;
                loadedEpoch = page.throughEpoch();
                outboxes.addAll(page.outboxes());
                onPage.run();
            });
        }
        return records.peekFirst();
    }

    void removeRecord() {
        records.removeFirst();
    }

    boolean isFinished() {
        return records.isEmpty() && outboxes.isEmpty() && loadedEpoch >= lastCheckpoint.epoch();
    }

    /** See {@link LogReplay#positions}. */
    long getPosition() {
        return isFinished() ? LogReplay.END_POSITION : Math.max(startPosition, decodedCount - records.size());
    }

    private void decodeEpoch(StorageMessage.Outbox outbox) {
        for (ExchangeLog.LoggedChunk chunk : ExchangeLog.readChunks(OutboxCodec.decodeExchangeLog(outbox.bytes()))) {
            long cursor = vector.workers().get(chunk.receiverIndex()).getCursor(senderIndex);
            if (outbox.epoch() > cursor) {
                for (LoggedRecord record : LoggedRecord.splitChunk(chunk.records(), chunk.flowIndex())) {
                    if (decodedCount++ >= startPosition) {
                        records.addLast(record);
                    }
                }
            }
        }
    }
}
