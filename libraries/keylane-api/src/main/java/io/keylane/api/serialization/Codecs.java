package io.keylane.api.serialization;

import io.keylane.api.function.FailureAttribution;
import io.keylane.api.function.UnattributedException;

/** Calls a job's serializers so that only invalid data becomes a dead letter; see {@link FailureAttribution}. */
public final class Codecs {
    private Codecs() {}

    public static <T> void writeValue(Serializer<T> serializer, T value, ByteWriter writer) {
        try {
            serializer.write(value, writer);
        } catch (Exception exception) {
            throw FailureAttribution.attributeEncoderFailure(exception);
        }
    }

    /** Reads bytes that derive from the running record. */
    public static <T> T readValue(Serializer<T> serializer, ByteReader reader) {
        try {
            return serializer.read(reader);
        } catch (Exception exception) {
            throw FailureAttribution.attributeCodecFailure(exception);
        }
    }

    /** Reads stored state, for which the running record is never at fault. */
    public static <T> T readStoredValue(Serializer<T> serializer, ByteReader reader) {
        try {
            return serializer.read(reader);
        } catch (Exception exception) {
            throw new UnattributedException(exception);
        }
    }

    public static <T> byte[] toBytes(Serializer<T> serializer, T value) {
        ByteWriter writer = new ByteWriter();
        writeValue(serializer, value, writer);
        return writer.toByteArray();
    }
}
