package io.keylane.engine.replay;

import io.keylane.engine.epoch.OutboxCodec;
import io.keylane.engine.routing.ChunkSplitter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.stateclient.PageReader;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Sends the logged records that no receiver has committed to their new owners. Worker w reads the logs of the former workers s with
 * s % workerCount == w. One task has read each partition, so the order within each task's log is all that must be kept.
 *
 * <p>Thread ownership: the main loop.
 */
public final class ExchangeReplay {
    private final ControlMessage.Assignment assignment;
    private final EpochVector vector;
    private final PageReader reader;
    private final ChunkSplitter splitter;
    private final Consumer<List<RecordChunk>> exchange;
    private final Runnable onFinished;
    private int unfinishedLogCount;

    public ExchangeReplay(
            ControlMessage.Assignment assignment,
            List<String> sourceNames,
            PageReader reader,
            Consumer<List<RecordChunk>> exchange,
            Runnable onFinished) {
        this.assignment = assignment;
        this.vector = Objects.requireNonNull(assignment.parentVector());
        this.reader = reader;
        this.splitter = new ChunkSplitter(assignment.keyGroupOwners(), sourceNames, assignment.skippedRecords());
        this.exchange = exchange;
        this.onFinished = onFinished;
    }

    public void start(int workerIndex) {
        for (int senderIndex = workerIndex;
                senderIndex < vector.workers().size();
                senderIndex += assignment.workers().size()) {
            long lowestCursor = vector.getLowestCursor(senderIndex);
            if (lowestCursor < vector.getWorkerEpoch(senderIndex)) {
                for (int shard : vector.logShards().get(senderIndex)) {
                    unfinishedLogCount++;
                    readLog(senderIndex, shard, lowestCursor);
                }
            }
        }
        if (unfinishedLogCount == 0) {
            onFinished.run();
        }
    }

    private void readLog(int senderIndex, int shard, long afterEpoch) {
        CheckpointId last = assignment.getShardParent(shard);
        reader.readOutboxes(shard, afterEpoch, last, page -> {
            page.outboxes().forEach(outbox -> replayEpoch(senderIndex, outbox));
            if (page.throughEpoch() < last.epoch()) {
                readLog(senderIndex, shard, page.throughEpoch());
            } else if (--unfinishedLogCount == 0) {
                onFinished.run();
            }
        });
    }

    private void replayEpoch(int senderIndex, StorageMessage.Outbox outbox) {
        for (ExchangeLog.LoggedChunk chunk : ExchangeLog.readChunks(OutboxCodec.decodeExchangeLog(outbox.bytes()))) {
            long cursor = vector.workers().get(chunk.receiverIndex()).getCursor(senderIndex);
            if (outbox.epoch() > cursor) {
                exchange.accept(splitter.splitRecords(
                        chunk.records(), assignment.parent().epoch() + 1, chunk.flowIndex()));
            }
        }
    }
}
