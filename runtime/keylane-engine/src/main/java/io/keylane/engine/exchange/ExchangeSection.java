package io.keylane.engine.exchange;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.epoch.OutboxCodec;
import io.keylane.protocol.format.LaneSections;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * All that one epoch of one lane sends to another lane. Its payload in {@link LaneSections} is compressed like an outbox:
 *
 * <pre>
 * watermark, idle limit (8 bytes each), the five numbers of the receipt, grant count (variable-width), grants (signed),
 * repeated: receiving task, flow, record count, length of the records (variable-width numbers), records
 * </pre>
 *
 * @param element closes the epoch, and has one chunk per task and flow
 */
public record ExchangeSection(StreamElement element, Receipt receipt) {
    /** What the sender has of the opposite direction: its frames, its last whole epoch, its last admitted and its last committed one, and whether remote records produce output. */
    record Receipt(long frameCount, long receivedEpoch, long cursor, long committedCursor, boolean hasRemoteOutput) {}

    private record Flow(int task, int flowIndex) {}

    /** {@code elements} are all those of one epoch for one lane, in order. */
    static byte[] encodeSection(List<StreamElement> elements, Receipt receipt, int senderIndex, int receiverIndex) {
        Map<Flow, List<RecordChunk>> chunksByFlow = new LinkedHashMap<>();
        long[] grants = new long[0];
        for (StreamElement element : elements) {
            for (RecordChunk chunk : element.chunks()) {
                chunksByFlow
                        .computeIfAbsent(new Flow(chunk.task(), chunk.flowIndex()), unused -> new ArrayList<>())
                        .add(chunk);
            }
            // Only some elements append the buffer grants.
            grants = Arrays.copyOf(grants, Math.max(grants.length, element.grants().length));
            System.arraycopy(element.grants(), 0, grants, 0, element.grants().length);
        }
        StreamElement last = elements.get(elements.size() - 1);
        ByteWriter writer = new ByteWriter();
        writer.writeLong(last.watermark());
        writer.writeLong(last.idleLimit());
        writer.writeVarLong(receipt.frameCount());
        writer.writeVarLong(receipt.receivedEpoch());
        writer.writeVarLong(receipt.cursor());
        writer.writeVarLong(receipt.committedCursor());
        writer.writeVarLong(receipt.hasRemoteOutput() ? 1 : 0);
        writer.writeVarLong(grants.length);
        for (long grant : grants) {
            writer.writeSignedVarLong(grant);
        }
        chunksByFlow.forEach((flow, chunks) -> writeChunks(flow, chunks, writer));
        return LaneSections.createSection(
                OutboxCodec.encodeOutbox(writer.toByteArray()), last.epoch(), senderIndex, receiverIndex);
    }

    public static ExchangeSection decodeSection(byte[] section, long epoch) {
        ByteReader reader = new ByteReader(OutboxCodec.decodeOutbox(LaneSections.extractPayload(section)));
        long watermark = reader.readLong();
        long idleLimit = reader.readLong();
        var receipt = new Receipt(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong() != 0);
        long[] grants = new long[reader.readVarInt()];
        Arrays.setAll(grants, index -> reader.readSignedVarLong());
        List<RecordChunk> chunks = new ArrayList<>();
        while (reader.getRemainingBytes() > 0) {
            int task = reader.readVarInt();
            int flowIndex = reader.readVarInt();
            int recordCount = reader.readVarInt();
            chunks.add(new RecordChunk(task, epoch, reader.readSizedBytes(), recordCount, flowIndex));
        }
        return new ExchangeSection(
                new StreamElement(epoch, chunks, watermark, true, grants, idleLimit, null, 0), receipt);
    }

    private static void writeChunks(Flow flow, List<RecordChunk> chunks, ByteWriter writer) {
        long recordCount = 0;
        long byteCount = 0;
        for (RecordChunk chunk : chunks) {
            recordCount += chunk.recordCount();
            byteCount += chunk.records().length;
        }
        writer.writeVarLong(flow.task());
        writer.writeVarLong(flow.flowIndex());
        writer.writeVarLong(recordCount);
        writer.writeVarLong(byteCount);
        chunks.forEach(chunk -> writer.writeBytes(chunk.records()));
    }
}
