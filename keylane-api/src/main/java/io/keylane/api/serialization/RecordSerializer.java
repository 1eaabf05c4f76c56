package io.keylane.api.serialization;

import java.lang.invoke.MethodHandle;

/** Runs the method handles that {@link CodecCompiler} composed for a record class. */
final class RecordSerializer<T> implements Serializer<T> {
    private final Class<T> recordClass;
    private final Codec codec;
    private final MethodHandle encoder;
    private final MethodHandle decoder;

    RecordSerializer(Class<T> recordClass, Codec codec) {
        this.recordClass = recordClass;
        this.codec = codec.castTo(Object.class);
        this.encoder = this.codec.encoder();
        this.decoder = this.codec.decoder();
    }

    @Override
    public void write(T value, ByteWriter writer) {
        try {
            encoder.invokeExact((Object) value, writer);
        } catch (RuntimeException | Error exception) {
            throw exception;
        } catch (Throwable throwable) {
            throw new IllegalStateException("An accessor of record=" + recordClass.getName() + " failed", throwable);
        }
    }

    @Override
    public T read(ByteReader reader) {
        Object value;
        try {
            value = (Object) decoder.invokeExact(reader);
        } catch (MalformedBytesException | Error exception) {
            throw exception;
        } catch (Throwable throwable) {
            throw new MalformedBytesException(
                    "A constructor rejected the decoded components of record=" + recordClass.getName(), throwable);
        }
        ValueEncoding.checkEnd(reader, codec.format());
        return recordClass.cast(value);
    }

    @Override
    public String getFormat() {
        return codec.format();
    }

    @Override
    public boolean isImmutable() {
        return codec.isImmutable();
    }
}
