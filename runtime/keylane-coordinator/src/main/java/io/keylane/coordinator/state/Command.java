package io.keylane.coordinator.state;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import java.util.List;

/**
 * An entry of the replicated log. It takes effect only if the job still has the revision from which the leader derived
 * it, so a delayed or repeated command, or one from a former leader, is harmless.
 *
 * @param expectedRevision 0 if the job must not exist
 */
public record Command(String jobName, long expectedRevision, Change change) {
    private static final int FORMAT_VERSION = 1;
    private static final List<Serializer<? extends Record>> SERIALIZERS = Change.TYPES.stream()
            .<Serializer<? extends Record>>map(type -> Serializers.forStrictRecord(type.asSubclass(Record.class)))
            .toList();

    public byte[] toBytes() {
        ByteWriter writer = new ByteWriter();
        writeFormatVersion(writer);
        writer.writeString(jobName);
        writer.writeVarLong(expectedRevision);
        int typeIndex = Change.TYPES.indexOf(change.getClass());
        writer.writeByte(typeIndex);
        @SuppressWarnings("unchecked") // typeIndex selects the serializer of the change's class.
        Serializer<Record> serializer = (Serializer<Record>) SERIALIZERS.get(typeIndex);
        writer.writeBytes(serializer.toBytes((Record) change));
        return writer.toByteArray();
    }

    public static Command fromBytes(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        checkFormatVersion(reader.readByte());
        String jobName = reader.readString();
        long expectedRevision = reader.readVarLong();
        return new Command(jobName, expectedRevision, (Change)
                SERIALIZERS.get(reader.readByte()).read(reader));
    }

    /** Writes the format version that commands and snapshots share. */
    static void writeFormatVersion(ByteWriter writer) {
        writer.writeByte(FORMAT_VERSION);
    }

    static void checkFormatVersion(int formatVersion) {
        if (formatVersion != FORMAT_VERSION) {
            throw new IllegalStateException("The coordinator log has formatVersion=%d, but this release reads only %d"
                    .formatted(formatVersion, FORMAT_VERSION));
        }
    }
}
