package io.keylane.api.serialization;

import io.keylane.api.function.UnattributedException;

/** Calls a job's serializers where their exceptions must not become dead letters. */
public final class Codecs {
    private Codecs() {}

    /** Reads stored state, for which the running record is never at fault. */
    public static <T> T readStoredValue(Serializer<T> serializer, ByteReader reader) {
        try {
            return serializer.read(reader);
        } catch (Exception exception) {
            throw new UnattributedException(exception);
        }
    }
}
