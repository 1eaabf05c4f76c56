package io.keylane.api.serialization;

import io.keylane.api.function.InvalidRecordException;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.UndeclaredThrowableException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs the method handles that {@link CodecCompiler} composed for a record class.
 *
 * <p>A value starts with a header that identifies its format within its state's history: the component count of the
 * first format, plus the format's index. Values of the declared format therefore cost the same, in bytes and time,
 * whether or not the state has changed. Others pass through a {@link Conversion} first.
 */
final class RecordSerializer<T> implements Serializer<T> {
    private final Class<T> recordClass;
    private final Codec codec;
    private final MethodHandle encoder;
    private final MethodHandle decoder;
    private final int header;
    private final Map<Integer, Conversion> conversionsByHeader;

    /** {@code codec} handles the components only. */
    RecordSerializer(Class<T> recordClass, Codec codec) {
        this(recordClass, codec.castTo(Object.class), recordClass.getRecordComponents().length, Map.of());
    }

    private RecordSerializer(
            Class<T> recordClass, Codec codec, int header, Map<Integer, Conversion> conversionsByHeader) {
        this.recordClass = recordClass;
        this.codec = codec;
        this.encoder = codec.encoder();
        this.decoder = codec.decoder();
        this.header = header;
        this.conversionsByHeader = conversionsByHeader;
    }

    @Override
    public void write(T value, ByteWriter writer) {
        if (value == null) {
            ValueEncoding.rejectNullValue(recordClass.getSimpleName());
        }
        ValueEncoding.writeHeader(header, writer);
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
        int storedHeader = ValueEncoding.readHeader(reader);
        try {
            return readComponents(storedHeader == header ? reader : convertComponents(storedHeader, reader));
        } catch (MalformedBytesException exception) {
            throw exception.attachInput(reader.getArray());
        }
    }

    @Override
    public String getFormat() {
        return codec.format();
    }

    @Override
    public Serializer<T> withFormatHistory(List<String> formats) {
        if (formats.equals(List.of(getFormat()))) {
            return this;
        }
        Layout firstLayout = Layout.parseRecordFormat(formats.get(0));
        if (firstLayout == null || !formats.contains(getFormat())) {
            return Serializer.super.withFormatHistory(formats);
        }
        int firstHeader = firstLayout.names().size();
        FormatHistory history = FormatHistory.findFormat(formats, getFormat());
        Map<Integer, Conversion> conversions = new HashMap<>();
        for (int index = 0; index < formats.size(); index++) {
            conversions.put(
                    firstHeader + index,
                    FormatEvolution.compileConversion(
                            formats.get(index), getFormat(), history.findReaddedFields(index)));
        }
        return new RecordSerializer<>(recordClass, codec, firstHeader + history.declaredIndex(), conversions);
    }

    @Override
    public Class<T> getValueClass() {
        return recordClass;
    }

    /** The contract of {@link Record} requires that a record equals the copy that is constructed from its components. */
    @Override
    public boolean isLossless() {
        return true;
    }

    @Override
    public boolean isImmutable() {
        return codec.isImmutable();
    }

    private T readComponents(ByteReader reader) {
        Object value;
        try {
            value = (Object) decoder.invokeExact(reader);
        } catch (MalformedBytesException | Error exception) {
            throw exception;
        } catch (InvalidRecordException exception) {
            throw MalformedBytesException.createForFormat(
                    "A constructor rejected the decoded components of record=" + recordClass.getName(), exception);
        } catch (Throwable throwable) {
            throw new CodecException(
                    "A constructor of record=" + recordClass.getName() + " failed",
                    throwable instanceof Exception exception ? exception : new UndeclaredThrowableException(throwable));
        }
        ValueEncoding.checkEnd(reader, codec.format());
        return recordClass.cast(value);
    }

    private ByteReader convertComponents(int storedHeader, ByteReader reader) {
        Conversion conversion = conversionsByHeader.get(storedHeader);
        if (conversion == null) {
            throw MalformedBytesException.createForFormat(
                    "Found header=%d for %s, expected %d".formatted(storedHeader, recordClass.getSimpleName(), header));
        }
        ByteWriter converted = new ByteWriter();
        conversion.convertValue(reader, converted);
        ValueEncoding.checkEnd(reader, codec.format());
        return new ByteReader(converted.getArray(), 0, converted.getSize());
    }
}
