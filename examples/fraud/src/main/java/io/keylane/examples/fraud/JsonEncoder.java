package io.keylane.examples.fraud;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.keylane.api.serialization.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.BiConsumer;

/** Appends values as JSON objects. It reuses one generator, so it is not thread-safe. */
final class JsonEncoder<T> implements BiConsumer<T, ByteWriter> {
    private static final JsonFactory FACTORY = new JsonFactory().setRootValueSeparator(null);

    private final FieldWriter<T> fieldWriter;
    private final TargetStream stream = new TargetStream();
    private final JsonGenerator generator;

    /** Writes the fields of one object. */
    interface FieldWriter<T> {
        void writeFields(T value, JsonGenerator json) throws IOException;
    }

    JsonEncoder(FieldWriter<T> fieldWriter) {
        this.fieldWriter = fieldWriter;
        try {
            generator = FACTORY.createGenerator(stream);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void accept(T value, ByteWriter writer) {
        stream.target = writer;
        try {
            generator.writeStartObject();
            fieldWriter.writeFields(value, generator);
            generator.writeEndObject();
            generator.flush();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static final class TargetStream extends OutputStream {
        private ByteWriter target = new ByteWriter();

        @Override
        public void write(int value) {
            target.writeByte(value);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            target.writeBytes(bytes, offset, length);
        }
    }
}
