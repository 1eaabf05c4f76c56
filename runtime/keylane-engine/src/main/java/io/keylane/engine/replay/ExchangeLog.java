package io.keylane.engine.replay;

import io.keylane.api.serialization.ByteReader;
import io.keylane.engine.epoch.OutboxCodec;
import io.keylane.engine.exchange.ExchangeSection;
import io.keylane.protocol.format.LaneSections;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import io.keylane.protocol.message.StorageMessage.Outbox;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the records that one outbox has for other lanes. They are in {@link LaneSections}, or up to release 0.5.0 in a log per task:
 *
 * <pre>
 * repeated: receiving worker, flow, length of the records (variable-width numbers), records
 * </pre>
 *
 * Both have the {@link EffectCounts} in place of the records for the sender itself. A log of release 0.4.0 has none.
 */
final class ExchangeLog {
    record LoggedChunk(int receiverIndex, int flowIndex, byte[] records) {}

    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    record LoggedEpoch(List<LoggedChunk> chunks, byte @Nullable [] effectCounts) {
        List<LoggedRecord> splitChunk(LoggedChunk chunk) {
            return LoggedRecord.splitChunk(chunk.records(), chunk.flowIndex(), effectCounts);
        }
    }

    private ExchangeLog() {}

    static LoggedEpoch readEpoch(Outbox outbox, int senderIndex) {
        List<byte[]> sections = LaneSections.readSections(outbox.bytes());
        if (sections.isEmpty()) {
            return readTaskLog(OutboxCodec.decodeExchangeLog(outbox.bytes()), senderIndex);
        }
        List<LoggedChunk> chunks = new ArrayList<>();
        for (int receiverIndex = 0; receiverIndex < sections.size(); receiverIndex++) {
            if (receiverIndex != senderIndex) {
                ExchangeSection section = ExchangeSection.decodeSection(sections.get(receiverIndex), outbox.epoch());
                for (RecordChunk chunk : section.element().chunks()) {
                    chunks.add(new LoggedChunk(receiverIndex, chunk.flowIndex(), chunk.records()));
                }
            }
        }
        return new LoggedEpoch(chunks, LaneSections.extractPayload(sections.get(senderIndex)));
    }

    private static LoggedEpoch readTaskLog(byte[] log, int senderIndex) {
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
