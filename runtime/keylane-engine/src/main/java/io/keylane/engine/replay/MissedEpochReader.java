package io.keylane.engine.replay;

import io.keylane.engine.exchange.LoggedEpochs;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.stateclient.PageReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Reads from the exchange log the committed epochs of a moved lane whose frames have not reached one receiver.
 *
 * <p>Thread ownership: the main loop.
 */
public final class MissedEpochReader implements LoggedEpochs {
    private final ControlMessage.Assignment assignment;
    private final int receiverIndex;
    private final PageReader reader;
    private final Map<Long, List<RecordChunk>> chunksByEpoch = new HashMap<>();

    private int unfinishedLogCount;

    public MissedEpochReader(ControlMessage.Assignment assignment, int receiverIndex, PageReader reader) {
        this.assignment = assignment;
        this.receiverIndex = receiverIndex;
        this.reader = reader;
    }

    @Override
    public void readEpochs(int senderIndex, long afterEpoch, Consumer<Map<Long, List<RecordChunk>>> onFinished) {
        EpochVector vector = Objects.requireNonNull(assignment.parentVector());
        if (afterEpoch >= vector.getWorkerEpoch(senderIndex)) {
            onFinished.accept(chunksByEpoch);
            return;
        }
        int[] shards = vector.logShards().get(senderIndex);
        unfinishedLogCount = shards.length;
        for (int shard : shards) {
            readLog(senderIndex, shard, afterEpoch, onFinished);
        }
    }

    private void readLog(
            int senderIndex, int shard, long afterEpoch, Consumer<Map<Long, List<RecordChunk>>> onFinished) {
        CheckpointId last = assignment.getShardParent(shard);
        reader.readOutboxes(shard, afterEpoch, last, page -> {
            page.outboxes().forEach(outbox -> addEpoch(senderIndex, outbox));
            if (page.throughEpoch() < last.epoch()) {
                readLog(senderIndex, shard, page.throughEpoch(), onFinished);
            } else if (--unfinishedLogCount == 0) {
                onFinished.accept(chunksByEpoch);
            }
        });
    }

    private void addEpoch(int senderIndex, StorageMessage.Outbox outbox) {
        int[] owners = assignment.keyGroupOwners();
        ExchangeLog.LoggedEpoch epoch = ExchangeLog.readEpoch(outbox, senderIndex);
        for (ExchangeLog.LoggedChunk chunk : epoch.chunks()) {
            if (chunk.receiverIndex() == receiverIndex) {
                List<LoggedRecord> records = epoch.splitChunk(chunk);
                int task = owners[records.get(0).keyHash() % owners.length];
                chunksByEpoch
                        .computeIfAbsent(outbox.epoch(), unused -> new ArrayList<>())
                        .add(new RecordChunk(task, outbox.epoch(), chunk.records(), records.size(), chunk.flowIndex()));
            }
        }
    }
}
