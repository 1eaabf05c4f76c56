package io.keylane.engine.replay;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.exchange.TaskLocations;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the chunks that one task sends to other workers, for the outbox of their epoch.
 *
 * <pre>
 * repeated: receiving worker, flow, length of the records (variable-width numbers), records
 * </pre>
 *
 * A log that has a chunk ends with its {@link EffectCounts}, in place of the records of an entry that names the sender as its receiver. A log
 * of release 0.4.0 has no such entry.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class ExchangeLog {
    record LoggedChunk(int receiverIndex, int flowIndex, byte[] records) {}

    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    record LoggedEpoch(List<LoggedChunk> chunks, byte @Nullable [] effectCounts) {
        List<LoggedRecord> splitChunk(LoggedChunk chunk) {
            return LoggedRecord.splitChunk(chunk.records(), chunk.flowIndex(), effectCounts);
        }
    }

    private final TaskLocations locations;
    private final int workerIndex;
    private final ArrayDeque<byte[]> closedEpochs = new ArrayDeque<>();
    private final EffectCounts effectCounts = new EffectCounts();
    private ByteWriter writer = new ByteWriter(0);

    public ExchangeLog(TaskLocations locations, int workerIndex) {
        this.locations = locations;
        this.workerIndex = workerIndex;
    }

    /** Counts an effect of a source record in the open epoch, on any worker. */
    public void countEffect(int encodedPartition, long offset) {
        effectCounts.addEffect(encodedPartition, offset);
    }

    public void addChunks(List<RecordChunk> chunks, boolean closesEpoch) {
        for (RecordChunk chunk : chunks) {
            int receiverIndex = locations.getWorkerIndex(chunk.task());
            if (receiverIndex != workerIndex) {
                writeEntry(receiverIndex, chunk.flowIndex(), chunk.records());
            }
        }
        if (closesEpoch) {
            byte[] counts = effectCounts.takeCounts();
            if (writer.getSize() > 0) {
                writeEntry(workerIndex, 0, counts);
            }
            closedEpochs.addLast(writer.toByteArray());
            writer = new ByteWriter(writer.getSize());
        }
    }

    private void writeEntry(int receiverIndex, int flowIndex, byte[] bytes) {
        writer.writeVarLong(receiverIndex);
        writer.writeVarLong(flowIndex);
        writer.writeSizedBytes(bytes, 0, bytes.length);
    }

    /** Removes and returns the log of the oldest closed epoch. */
    public byte[] takeEpoch() {
        return closedEpochs.removeFirst();
    }

    static LoggedEpoch readEpoch(byte[] log, int senderIndex) {
        List<LoggedChunk> chunks = new ArrayList<>();
        byte[] counts = null;
        for (ByteReader reader = new ByteReader(log); reader.getRemainingBytes() > 0; ) {
            var entry = new LoggedChunk(reader.readVarInt(), reader.readVarInt(), reader.readSizedBytes());
            if (entry.receiverIndex() == senderIndex) {
                counts = entry.records();
            } else {
                chunks.add(entry);
            }
        }
        return new LoggedEpoch(chunks, counts);
    }
}
