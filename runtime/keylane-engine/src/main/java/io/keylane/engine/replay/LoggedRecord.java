package io.keylane.engine.replay;

import io.keylane.api.serialization.ByteReader;
import io.keylane.engine.keyed.RecordLocation;
import io.keylane.protocol.format.KeyGroups;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One record of a logged chunk, in the format of {@link io.keylane.engine.routing.ChunkRecordEncoder}.
 *
 * @param encodedPartition with {@code offset}, the source record from which it derives
 * @param effectCounts the {@link EffectCounts} of its epoch, or null in a log of release 0.4.0
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record LoggedRecord(
        byte[] chunk,
        int start,
        int length,
        int flowIndex,
        int keyHash,
        int encodedPartition,
        long offset,
        byte @Nullable [] effectCounts) {
    public ByteBuffer getKey() {
        ByteReader reader = new ByteReader(chunk, start, length);
        reader.readVarInt();
        return ByteBuffer.wrap(reader.readSizedBytes());
    }

    public RecordLocation getLocation(List<String> sourceNames) {
        return RecordLocation.decodeLocation(sourceNames, encodedPartition, offset);
    }

    /** Returns the number of effects of the source record, with this one, unless the log lacks it. */
    public OptionalLong findEffectCount() {
        return effectCounts == null
                ? OptionalLong.empty()
                : OptionalLong.of(EffectCounts.findCount(effectCounts, encodedPartition, offset));
    }

    static List<LoggedRecord> splitChunk(byte[] chunk, int flowIndex, byte @Nullable [] effectCounts) {
        List<LoggedRecord> records = new ArrayList<>();
        for (ByteReader reader = new ByteReader(chunk); reader.getRemainingBytes() > 0; ) {
            int start = reader.getPosition();
            reader.readVarInt();
            int keyLength = reader.readVarInt();
            int keyHash = KeyGroups.hashKey(chunk, reader.skipBytes(keyLength), keyLength);
            int encodedPartition = reader.readVarInt() - 1;
            long offset = reader.readVarLong() - 1;
            reader.skipBytes(reader.readVarInt());
            records.add(new LoggedRecord(
                    chunk,
                    start,
                    reader.getPosition() - start,
                    flowIndex,
                    keyHash,
                    encodedPartition,
                    offset,
                    effectCounts));
        }
        return records;
    }
}
