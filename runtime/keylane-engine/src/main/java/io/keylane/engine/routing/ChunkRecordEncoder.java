package io.keylane.engine.routing;

import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.graph.Operation;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.engine.keyed.OperatorKey;
import io.keylane.engine.keyed.SizeLimits;
import io.keylane.protocol.format.KeyGroups;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serializes one keyed record at a time, in the format of chunks.
 *
 * <pre>
 * record: operator index, key length, key, partition + 1, offset + 1, record length, record
 * </pre>
 *
 * The output of a timer has the partition and offset -1. In a chained job, the location of the stored record that such a timer has
 * processed (sized) and the record's origin follow. Flow control needs offsets that a rollback reads again, so the location is separate.
 */
public final class ChunkRecordEncoder {
    /** The key, then the record. */
    private final ByteWriter writer = new ByteWriter();

    private final ByteReader reader = new ByteReader(writer.getArray());
    private int keyLength;

    /** Serializes the key of {@code record}, and returns it. */
    public Object encodeKey(Operation.Process<Object, Object, Object> operation, Object record) {
        Object key = operation.keySelector().apply(record);
        if (key == null) {
            throw new InvalidRecordException("The key selector returned null");
        }
        writer.truncate(0);
        operation.keySerializer().write(key, writer);
        keyLength = writer.getSize();
        SizeLimits.checkKeySize("key", keyLength);
        return key;
    }

    /** Serializes the record after {@link #encodeKey}, and returns its length. */
    public int encodeRecord(Operation.Process<Object, Object, Object> operation, Object record) {
        operation.recordSerializer().write(record, writer);
        SizeLimits.checkValueSize("keyed record", writer.getSize() - keyLength);
        return writer.getSize() - keyLength;
    }

    /** Throws if the receiver could not read the key or the record. Only the sender has the input for a dead letter. */
    public void checkReadable(Operation.Process<Object, Object, Object> operation) {
        try {
            decodeKey(operation);
            decodeRecord(operation);
        } catch (MalformedBytesException exception) {
            // A format names the whole array, unless the job's serializer has passed it a copy.
            throw InvalidRecordException.declareIfRefused(
                    exception,
                    () -> List.of(
                            writer.getArray(),
                            copyKey(),
                            Arrays.copyOfRange(writer.getArray(), keyLength, writer.getSize())));
        }
    }

    public int getKeyHash() {
        return KeyGroups.hashKey(writer.getArray(), 0, keyLength);
    }

    public void writeToChunk(ByteWriter chunk, int operatorIndex, int partition, long offset) {
        chunk.writeVarLong(operatorIndex);
        chunk.writeSizedBytes(writer.getArray(), 0, keyLength);
        chunk.writeVarLong(partition + 1L);
        chunk.writeVarLong(offset + 1);
        chunk.writeSizedBytes(writer.getArray(), keyLength, writer.getSize() - keyLength);
    }

    @Nullable
    OperatorKey findKey(RecentKey recentKey) {
        return recentKey.findKey(writer.getArray(), 0, keyLength);
    }

    byte[] copyKey() {
        return Arrays.copyOf(writer.getArray(), keyLength);
    }

    int getByteCount() {
        return writer.getSize();
    }

    Object decodeKey(Operation.Process<Object, Object, Object> operation) {
        return operation.keySerializer().read(reader.reset(writer.getArray(), 0, keyLength));
    }

    Object decodeRecord(Operation.Process<Object, Object, Object> operation) {
        return operation
                .recordSerializer()
                .read(reader.reset(writer.getArray(), keyLength, writer.getSize() - keyLength));
    }
}
