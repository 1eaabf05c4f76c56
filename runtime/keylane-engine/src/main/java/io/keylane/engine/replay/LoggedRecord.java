package io.keylane.engine.replay;

import io.keylane.api.serialization.ByteReader;
import io.keylane.engine.keyed.RecordLocation;
import io.keylane.protocol.format.KeyGroups;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One record of a logged chunk, in the format of {@link io.keylane.engine.routing.ChunkRecordEncoder}.
 *
 * @param encodedPartition with {@code offset}, the source record from which it derives
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record LoggedRecord(
        byte[] chunk, int start, int length, int flowIndex, int keyHash, int encodedPartition, long offset) {
    public ByteBuffer getKey() {
        ByteReader reader = new ByteReader(chunk, start, length);
        reader.readVarInt();
        return ByteBuffer.wrap(reader.readSizedBytes());
    }

    public RecordLocation getLocation(List<String> sourceNames) {
        return RecordLocation.decodeLocation(sourceNames, encodedPartition, offset);
    }

    static List<LoggedRecord> splitChunk(byte[] chunk, int flowIndex) {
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
                    chunk, start, reader.getPosition() - start, flowIndex, keyHash, encodedPartition, offset));
        }
        return records;
    }
}
