package io.keylane.engine.replay;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.exchange.TaskLocations;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects the chunks that one task sends to other workers, for the outbox of their epoch.
 *
 * <pre>
 * repeated: receiving worker, flow, length of the records (variable-width numbers), records
 * </pre>
 *
 * <p>Thread ownership: the task's loop.
 */
public final class ExchangeLog {
    record LoggedChunk(int receiverIndex, int flowIndex, byte[] records) {}

    private final TaskLocations locations;
    private final int workerIndex;
    private final ArrayDeque<byte[]> closedEpochs = new ArrayDeque<>();
    private ByteWriter writer = new ByteWriter(0);

    public ExchangeLog(TaskLocations locations, int workerIndex) {
        this.locations = locations;
        this.workerIndex = workerIndex;
    }

    public void addChunks(List<RecordChunk> chunks, boolean closesEpoch) {
        for (RecordChunk chunk : chunks) {
            int receiverIndex = locations.getWorkerIndex(chunk.task());
            if (receiverIndex != workerIndex) {
                writer.writeVarLong(receiverIndex);
                writer.writeVarLong(chunk.flowIndex());
                writer.writeSizedBytes(chunk.records(), 0, chunk.records().length);
            }
        }
        if (closesEpoch) {
            closedEpochs.addLast(writer.toByteArray());
            writer = new ByteWriter(writer.getSize());
        }
    }

    /** Removes and returns the log of the oldest closed epoch. */
    public byte[] takeEpoch() {
        return closedEpochs.removeFirst();
    }

    static List<LoggedChunk> readChunks(byte[] log) {
        List<LoggedChunk> chunks = new ArrayList<>();
        for (ByteReader reader = new ByteReader(log); reader.getRemainingBytes() > 0; ) {
            chunks.add(new LoggedChunk(reader.readVarInt(), reader.readVarInt(), reader.readSizedBytes()));
        }
        return chunks;
    }
}
