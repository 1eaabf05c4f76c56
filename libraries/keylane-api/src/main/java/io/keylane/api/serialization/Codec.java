package io.keylane.api.serialization;

import java.lang.invoke.MethodHandle;

/**
 * The compiled encoding of one type {@code T}.
 *
 * @param encoder has the type {@code (T, ByteWriter) void}
 * @param decoder has the type {@code (ByteReader) T}, or {@code (int header, ByteReader) T} for a reference type whose
 *     null check has not been added yet
 */
record Codec(String format, boolean isImmutable, MethodHandle encoder, MethodHandle decoder) {
    /** Returns this codec with both handles converted to {@code type}. */
    Codec castTo(Class<?> type) {
        return new Codec(
                format,
                isImmutable,
                encoder.asType(encoder.type().changeParameterType(0, type)),
                decoder.asType(decoder.type().changeReturnType(type)));
    }
}
