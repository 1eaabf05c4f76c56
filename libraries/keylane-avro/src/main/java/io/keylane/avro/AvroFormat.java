package io.keylane.avro;

import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.CodecException;
import io.keylane.api.serialization.FormatHistory;
import io.keylane.api.serialization.JsonMapping;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.ResolvingFormat;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.serialization.VersionedSerializer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.avro.Conversions;
import org.apache.avro.Schema;
import org.apache.avro.SchemaNormalization;
import org.apache.avro.data.TimeConversions;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.DatumReader;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.specific.SpecificData;
import org.apache.avro.specific.SpecificRecord;

/** Converts records to Avro's binary encoding, without a schema or other framing, and back. Keep one in a constant. */
public final class AvroFormat<T> implements Serializer<T>, JsonMapping<T> {
    static final String ENCODING = "avro";

    /** The classes that enclose Avro's own conversions. */
    private static final Set<Class<?>> AVRO_CONVERSIONS = Set.of(Conversions.class, TimeConversions.class);

    private final GenericData model;
    private final Schema schema;
    private final Schema writerSchema;
    private final DatumWriter<T> datumWriter;
    private final DatumReader<T> datumReader;

    // The model creates the records of the schema, which have type T. Avro applies no aliases to the same instance.
    @SuppressWarnings({"unchecked", "ReferenceEquality"})
    AvroFormat(GenericData model, Schema schema, Schema writerSchema) {
        this.model = model;
        this.schema = schema;
        this.writerSchema = writerSchema;
        this.datumWriter =
                model instanceof SpecificData ? model.createDatumWriter(schema) : new CheckedDatumWriter<>(schema);
        this.datumReader = model.createDatumReader(
                writerSchema, writerSchema == schema ? schema : FieldAliases.createReaderSchema(schema, writerSchema));
    }

    /** Returns the format of generic records of {@code schema}. */
    public static AvroFormat<GenericRecord> forSchema(Schema schema) {
        if (schema.getType() != Schema.Type.RECORD) {
            throw new IllegalArgumentException("schema has type=%s, expected RECORD".formatted(schema.getType()));
        }
        return new AvroFormat<>(GenericData.get(), schema, schema);
    }

    /** Returns the format of a class that Avro's compiler has generated. */
    public static <T extends SpecificRecord> AvroFormat<T> forClass(Class<T> recordClass) {
        SpecificData model = SpecificData.getForClass(recordClass);
        Schema schema = model.getSchema(recordClass);
        GeneratedClasses.trustClasses(schema);
        return new AvroFormat<>(model, schema, schema);
    }

    /**
     * Returns a function that reads bytes of {@code writerSchema} as records of this format, by Avro's rules of schema
     * resolution.
     *
     * @throws IllegalArgumentException if the schemas are incompatible, or if a value could change
     */
    public Function<ByteReader, T> createDecoder(Schema writerSchema) {
        SchemaResolution.checkReadable(FieldAliases.createReaderSchema(schema, writerSchema), writerSchema);
        return new AvroFormat<T>(model, schema, writerSchema)::read;
    }

    @Override
    public void write(T record, ByteWriter writer) {
        BinaryEncoder encoder = new CheckedBinaryEncoder(writer.asOutputStream());
        try {
            datumWriter.write(record, encoder);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (RuntimeException exception) {
            if (exception instanceof MalformedBytesException malformed && malformed.isFromFormat()) {
                throw createConversionError(exception);
            } else if (InvalidRecordException.isDeclaredBy(exception) || hasCustomConversion()) {
                throw exception;
            }
            throw new InvalidRecordException(describeError(exception), exception);
        }
    }

    @Override
    public T read(ByteReader reader) {
        BinaryDecoder decoder = createBinaryDecoder(reader);
        T record = readRecord(reader);
        try {
            StringCheck.checkValue(writerSchema, decoder);
        } catch (IOException exception) {
            throw createReadError(exception, reader);
        }
        return record;
    }

    /** Omits the check of strings, which stored values may never have had. */
    private T readRecord(ByteReader reader) {
        int length = reader.getRemainingBytes();
        int offset = reader.skipBytes(length);
        BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(reader.getArray(), offset, length, null);
        try {
            T record = datumReader.read(null, decoder);
            if (decoder.isEnd()) {
                return record;
            }
        } catch (IOException | RuntimeException exception) {
            if (hasCustomConversion() && !InvalidRecordException.isDeclaredBy(exception)) {
                checkEncoding(new ByteReader(reader.getArray(), offset, length));
                throw createConversionError(exception);
            }
            throw createReadError(exception, reader);
        }
        throw MalformedBytesException.createForFormat(
                        "bytes follow the end of a %s record".formatted(schema.getFullName()))
                .attachInput(reader.getArray());
    }

    /** The job's own conversion of a logical type may call a service, for example to decrypt a field. */
    private boolean hasCustomConversion() {
        return model.getConversions().stream()
                .anyMatch(conversion ->
                        !AVRO_CONVERSIONS.contains(conversion.getClass().getNestHost()));
    }

    private static BinaryDecoder createBinaryDecoder(ByteReader reader) {
        return DecoderFactory.get()
                .binaryDecoder(reader.getArray(), reader.getPosition(), reader.getRemainingBytes(), null);
    }

    /** Parses a record without any conversion. */
    private void checkEncoding(ByteReader reader) {
        BinaryDecoder decoder = createBinaryDecoder(reader);
        try {
            new GenericDatumReader<>(writerSchema, writerSchema, new GenericData()).read(null, decoder);
        } catch (IOException | RuntimeException exception) {
            throw createReadError(exception, reader);
        }
    }

    /** Returns Avro's JSON encoding. */
    @Override
    public String toJson(T record) {
        ByteWriter writer = new ByteWriter();
        try {
            Encoder encoder = EncoderFactory.get().jsonEncoder(schema, writer.asOutputStream());
            datumWriter.write(record, encoder);
            encoder.flush();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return Serializers.STRING.fromBytes(writer.toByteArray());
    }

    @Override
    public T fromJson(String json) {
        try {
            return datumReader.read(null, DecoderFactory.get().jsonDecoder(schema, json));
        } catch (IOException | RuntimeException exception) {
            throw createReadError(exception, new ByteReader(json.getBytes(StandardCharsets.UTF_8)));
        }
    }

    /** Holds the schema in Parsing Canonical Form, so a change of documentation or of a default's value is no new format. */
    @Override
    public String getFormat() {
        return describeFormat(false);
    }

    /** Adds the fields' aliases, by which Avro reads stored fields of another name. */
    @Override
    public String getValueFormat() {
        return describeFormat(true);
    }

    private String describeFormat(boolean describesAliases) {
        String structure = AvroStructure.describeSchema(schema, describesAliases);
        return new ResolvingFormat(ENCODING, structure, SchemaNormalization.toParsingForm(schema)).toFormat();
    }

    @Override
    public Serializer<T> withFormatHistory(List<String> formats) {
        FormatHistory history = FormatHistory.findFormat(formats, this);
        return new VersionedSerializer<>(
                this,
                history,
                VersionedSerializer.Prefix.INDEX,
                index -> index == history.declaredIndex()
                        ? this::readRecord
                        : new AvroFormat<T>(model, schema, selectWriterSchema(history, index))::readRecord);
    }

    /** Avro applies aliases to each other instance of a schema, even an equal one, and then misassigns its fields. */
    private Schema selectWriterSchema(FormatHistory history, int storedIndex) {
        Schema stored = StoredSchemas.createWriterSchema(history, storedIndex);
        return SchemaNormalization.toParsingForm(stored).equals(SchemaNormalization.toParsingForm(schema))
                ? schema
                : stored;
    }

    @Override
    public void checkUsableForKeys() {
        // Parsing Canonical Form has no whitespace, and a name cannot contain a quote.
        if (SchemaNormalization.toParsingForm(schema).contains("{\"type\":\"map\"")) {
            throw new IllegalArgumentException(
                    "schema=%s cannot be a key: it contains a map, whose order would change the key's bytes"
                            .formatted(schema.getFullName()));
        }
    }

    private CodecException createConversionError(Exception cause) {
        return new CodecException("A conversion of schema=%s failed".formatted(schema.getFullName()), cause);
    }

    private MalformedBytesException createReadError(Exception cause, ByteReader reader) {
        return MalformedBytesException.createForFormat(describeError(cause), cause)
                .attachInput(reader.getArray());
    }

    private String describeError(Exception cause) {
        return "not a valid %s record: %s"
                .formatted(schema.getFullName(), cause.getClass().getName());
    }
}
