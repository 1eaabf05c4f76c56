package io.keylane.engine.model;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;

/** An input of {@link ProgramJob}. Its position seeds the operations that it causes. */
public record InputRecord(int partition, long offset, long eventTimeMillis, int keyIndex) {
    static final Serializer<InputRecord> SERIALIZER = new Serializer<>() {
        @Override
        public void write(InputRecord record, ByteWriter writer) {
            writer.writeVarLong(record.partition());
            writer.writeVarLong(record.offset());
            writer.writeSignedVarLong(record.eventTimeMillis());
            writer.writeVarLong(record.keyIndex());
        }

        @Override
        public InputRecord read(ByteReader reader) {
            return new InputRecord(
                    reader.readVarInt(), reader.readVarLong(), reader.readSignedVarLong(), reader.readVarInt());
        }

        @Override
        public String getFormat() {
            return "input-record";
        }
    };
}
