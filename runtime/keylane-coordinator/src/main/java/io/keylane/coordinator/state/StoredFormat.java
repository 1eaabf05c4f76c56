package io.keylane.coordinator.state;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.tagged.TaggedCodec;
import java.util.SortedSet;
import java.util.function.Function;

/** The bytes of a log entry or a snapshot: a format version (1 byte), then the record with tagged fields. */
final class StoredFormat<T> {
    static final StoredFormat<Command> COMMAND = new StoredFormat<>(Command.class, Version1Migration::convertCommand);
    static final StoredFormat<ClusterState.Snapshot> SNAPSHOT =
            new StoredFormat<>(ClusterState.Snapshot.class, Version1Migration::convertSnapshot);

    /** Later versions only add fields and commands to version 2, so one codec reads them all. */
    private static final int FORMAT_VERSION = 6;

    private final TaggedCodec<T> codec;
    private final Function<ByteReader, byte[]> version1Migration;

    private StoredFormat(Class<T> type, Function<ByteReader, byte[]> version1Migration) {
        this.codec = TaggedCodec.createForStorage(type);
        this.version1Migration = version1Migration;
    }

    byte[] encodeValue(T value) {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        codec.writeValue(value, writer);
        return writer.toByteArray();
    }

    T decodeValue(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        int formatVersion = reader.readByte();
        if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
            throw new IllegalStateException("The coordinator log has formatVersion=%d, but this release reads 1 to %d"
                    .formatted(formatVersion, FORMAT_VERSION));
        }
        return codec.readValue(formatVersion == 1 ? new ByteReader(version1Migration.apply(reader)) : reader);
    }

    SortedSet<String> describeLayout() {
        return codec.describeLayout();
    }
}
