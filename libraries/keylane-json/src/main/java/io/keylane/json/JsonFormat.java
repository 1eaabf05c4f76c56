package io.keylane.json;

import com.fasterxml.jackson.core.ErrorReportConfiguration;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.CodecException;
import io.keylane.api.serialization.FormatHistory;
import io.keylane.api.serialization.JsonMapping;
import io.keylane.api.serialization.KeyFormats;
import io.keylane.api.serialization.Layout;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.ResolvingFormat;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.VersionedSerializer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Converts values to one line of UTF-8 JSON and back, with Jackson. Creating one is slow: keep it in a constant. */
public final class JsonFormat<T> implements Serializer<T>, JsonMapping<T> {
    private static final ObjectMapper DEFAULT_MAPPER = createMapperBuilder().build();

    private final Class<T> valueClass;
    private final ObjectMapper mapper;
    private final ObjectReader objectReader;
    private final ObjectWriter objectWriter;
    private final ObjectReader storedReader;

    /** Reads back each written value, so that none is stored that cannot be read. Null unless the values are state. */
    private final @Nullable Function<ByteReader, T> storedDecoder;

    /** Whether {@link #read} gets stored keys instead of input. */
    private final boolean readsStoredKeys;

    /** Creates the format of state values, or without {@code storedDecoder} that of stored keys. */
    private JsonFormat(
            JsonFormat<T> declared, ObjectWriter objectWriter, @Nullable Function<ByteReader, T> storedDecoder) {
        this.readsStoredKeys = storedDecoder == null;
        this.valueClass = declared.valueClass;
        this.mapper = declared.mapper;
        this.objectReader = declared.objectReader;
        this.storedReader =
                readsStoredKeys ? StoredKeyNumbers.toKeyReader(declared.storedReader) : declared.storedReader;
        this.objectWriter = objectWriter;
        this.storedDecoder = storedDecoder;
    }

    private JsonFormat(Class<T> valueClass, ObjectMapper mapper) {
        this.valueClass = valueClass;
        this.mapper = mapper;
        ObjectReader reader = mapper.readerFor(valueClass)
                .withAttribute(
                        TimeDeserializer.HAS_NUMERIC_TIMES,
                        mapper.isEnabled(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
                                || !mapper.isEnabled(DeserializationFeature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS))
                .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
        List<String> repeatedNames = JsonShape.listRepeatedTypeProperties(mapper, valueClass);
        this.objectReader = repeatedNames.isEmpty()
                ? reader.with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                : reader.withAttribute(DuplicateFieldCheck.class, new DuplicateFieldCheck(repeatedNames));
        this.objectWriter = mapper.writer()
                .without(
                        SerializationFeature.INDENT_OUTPUT, SerializationFeature.FAIL_ON_ORDER_MAP_BY_INCOMPARABLE_KEY);
        this.storedReader = StoredJsonDecoder.createReader(mapper, objectReader);
        this.storedDecoder = null;
        this.readsStoredKeys = false;
    }

    /** Returns the format of {@code valueClass} with the mapper of {@link #createMapperBuilder}. */
    public static <T> JsonFormat<T> forClass(Class<T> valueClass) {
        return forClass(valueClass, DEFAULT_MAPPER);
    }

    public static <T> JsonFormat<T> forClass(Class<T> valueClass, ObjectMapper mapper) {
        return new JsonFormat<>(valueClass, mapper);
    }

    /**
     * Returns the default configuration. It binds a value unchanged or refuses it, and ignores an unknown field unless
     * that resembles a missing one. Equal values give equal bytes, unless they contain a set.
     */
    public static JsonMapper.Builder createMapperBuilder() {
        JsonFactory factory = JsonFactory.builder()
                // An error would otherwise quote up to 256 characters of input.
                .errorReportConfiguration(ErrorReportConfiguration.builder()
                        .maxErrorTokenLength(1)
                        .build())
                .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
                .build();
        return ExactBinding.configureMapper(new MapperBuilder(factory))
                .addModules(new JavaTimeModule(), new Jdk8Module())
                .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .disable(
                        SerializationFeature.WRITE_DATES_AS_TIMESTAMPS,
                        SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS)
                .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
                // The components of a record keep their order. Other properties have none that reflection guarantees.
                .enable(
                        MapperFeature.SORT_PROPERTIES_ALPHABETICALLY,
                        MapperFeature.SORT_CREATOR_PROPERTIES_BY_DECLARATION_ORDER);
    }

    @Override
    public void write(T value, ByteWriter writer) {
        // A stored key is found by its bytes, whatever they are.
        byte[] bytes = readsStoredKeys ? writeJson(value) : joinLines(writeJson(value));
        if (storedDecoder != null) {
            try {
                Objects.requireNonNull(storedDecoder.apply(new ByteReader(bytes)));
            } catch (MalformedBytesException exception) {
                throw new InvalidRecordException(
                        "Cannot store %s, since its JSON cannot be read back: %s"
                                .formatted(valueClass.getName(), exception.getMessage()),
                        exception);
            }
        }
        writer.writeBytes(bytes);
    }

    /** Replaces the line breaks of a raw value by spaces. In valid JSON, they can only be whitespace. */
    private byte[] joinLines(byte[] json) {
        boolean isValidated = false;
        for (int index = 0; index < json.length; index++) {
            if (json[index] == '\n' || json[index] == '\r') {
                if (!isValidated) {
                    validateJson(json);
                    isValidated = true;
                }
                json[index] = ' ';
            }
        }
        return json;
    }

    private void validateJson(byte[] json) {
        try {
            readValue(storedReader.forType(JsonNode.class), new ByteReader(json));
        } catch (MalformedBytesException exception) {
            throw new InvalidRecordException(
                    "Cannot write %s as one line, since a raw value is not valid JSON: %s"
                            .formatted(valueClass.getName(), exception.getMessage()),
                    exception);
        }
    }

    private byte[] writeJson(T value) {
        try {
            return objectWriter.writeValueAsBytes(value);
        } catch (IOException exception) {
            throw JsonErrors.createWriteError(exception, valueClass);
        }
    }

    @Override
    public T read(ByteReader reader) {
        try {
            return readsStoredKeys ? readValue(storedReader, reader) : readInput(reader);
        } catch (MalformedBytesException exception) {
            throw exception.attachInput(reader.getArray());
        }
    }

    private T readInput(ByteReader reader) {
        TextEncoding.checkBytes(reader.getArray(), reader.getPosition(), reader.getRemainingBytes());
        var sameBytes = new ByteReader(reader.getArray(), reader.getPosition(), reader.getRemainingBytes());
        try {
            return readValue(objectReader, reader);
        } catch (MalformedBytesException | CodecException refusal) {
            String message = String.valueOf(refusal.getMessage());
            if (!message.endsWith(FieldNameCheck.CONFLICTING_VALUES)
                    && !message.contains(FieldNameCheck.REPEATED_PARAMETER)) {
                throw refusal;
            }
            return readValue(BufferedObject.enableBuffering(objectReader), sameBytes);
        }
    }

    /** Returns a reader of consecutive values from one parser, or null if each value needs a parser of its own. */
    @Nullable
    ObjectReader findSequenceReader() {
        return objectReader.getAttributes().getAttribute(DuplicateFieldCheck.class) == null
                ? objectReader.without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                : null;
    }

    @SuppressWarnings("TypeParameterUnusedInFormals") // objectReader determines the type.
    static <V> V readValue(ObjectReader objectReader, ByteReader reader) {
        return JsonErrors.requireValue(JsonFormat.<V>readNullableValue(objectReader, reader));
    }

    @SuppressWarnings("TypeParameterUnusedInFormals") // objectReader determines the type.
    private static <V> @Nullable V readNullableValue(ObjectReader objectReader, ByteReader reader) {
        int length = reader.getRemainingBytes();
        int offset = reader.skipBytes(length);
        try (JsonParser parser = createParser(objectReader, reader.getArray(), offset, length)) {
            try {
                return objectReader.readValue(parser);
            } catch (Exception exception) {
                RuntimeException error = JsonErrors.createReadError(exception, parser);
                if (error instanceof CodecException) {
                    checkSyntax(createParser(objectReader, reader.getArray(), offset, length));
                }
                throw error;
            }
        } catch (IOException malformedJson) {
            throw MalformedBytesException.createForFormat(JsonErrors.describeError(malformedJson));
        }
    }

    private static JsonParser createParser(ObjectReader objectReader, byte[] bytes, int offset, int length)
            throws IOException {
        if (objectReader.getAttributes().getAttribute(JsonFactory.class) instanceof JsonFactory storedFactory) {
            return storedFactory.createParser(bytes, offset, length);
        }
        JsonParser parser = objectReader.createParser(bytes, offset, length);
        return objectReader.getAttributes().getAttribute(DuplicateFieldCheck.class) instanceof DuplicateFieldCheck check
                ? check.wrapParser(parser)
                : parser;
    }

    /** Reads one value without any code of the job, and closes {@code parser}. */
    private static void checkSyntax(JsonParser parser) throws IOException {
        try (parser) {
            parser.nextToken();
            parser.skipChildren();
            if (parser.nextToken() != null) {
                throw new RefusedValueException(parser, JsonErrors.TRAILING_VALUE);
            }
        }
    }

    /** Names the properties and their types, so that other keys, or state that cannot be read, are refused at start. */
    @Override
    public String getFormat() {
        return describeFormat().toFormat();
    }

    /** Adds the declarations that give stored JSON its meaning, such as the pattern of a date. */
    @Override
    public String getValueFormat() {
        return new ResolvingFormat("json", JsonShape.describeAnnotatedType(mapper, valueClass, false), "").toFormat();
    }

    @Override
    public String getKeyFormat() {
        return new ResolvingFormat("json", JsonShape.describeAnnotatedType(mapper, valueClass, true), "").toFormat();
    }

    @Override
    public Serializer<T> withStoredKeyFormat(String storedFormat) {
        ObjectWriter sortingWriter = objectWriter.with(SerializationFeature.FAIL_ON_ORDER_MAP_BY_INCOMPARABLE_KEY);
        ObjectWriter keyWriter = KeyFormats.hasFirstReleaseBytes(storedFormat)
                ? MapperBuilder.toFirstReleaseWriter(mapper, sortingWriter)
                : sortingWriter;
        // Only the keys of an annotated format are known to be stored with canonical trees.
        boolean sortsTrees = KeyFormats.isAnnotated(storedFormat) && !KeyFormats.hasReleasedBytes(storedFormat);
        return new JsonFormat<>(
                this,
                sortsTrees
                        ? TreeKeys.toCanonicalWriter(keyWriter)
                        : keyWriter.withAttribute(ZonedPatterns.KEEPS_JACKSON_TEXT, true),
                null);
    }

    @Override
    public Serializer<T> withFormatHistory(List<String> formats) {
        FormatHistory history = FormatHistory.findFormat(formats, this);
        Layout structure = describeFormat().parseStructure();
        JsonShape.Coverage coverage = JsonShape.findCoverage(mapper, valueClass);
        IntFunction<Function<ByteReader, T>> decoderFactory =
                index -> new StoredJsonDecoder<>(storedReader, structure, coverage, history, index);
        return new VersionedSerializer<>(
                new JsonFormat<>(this, objectWriter, decoderFactory.apply(history.declaredIndex())),
                history,
                VersionedSerializer.Prefix.OPTIONAL_INDEX,
                decoderFactory);
    }

    private ResolvingFormat describeFormat() {
        return new ResolvingFormat("json", JsonShape.describeType(mapper, valueClass), "");
    }

    @Override
    public void checkUsableForKeys() {
        if (JsonShape.containsUnorderedContainer(mapper, valueClass)) {
            throw new IllegalArgumentException(
                    "valueClass=%s cannot be a key: it contains a Set, or a Map with keys that are not Comparable, whose order would change the key's bytes"
                            .formatted(valueClass.getName()));
        }
    }

    @Override
    public String toJson(T value) {
        return new String(joinLines(writeJson(value)), StandardCharsets.UTF_8);
    }

    /** Accepts valid input, and the JSON that {@link #toJson} gives for a stored value, or gave in an earlier release. */
    @Override
    public T fromJson(String json) {
        byte[] bytes = json.getBytes(StandardCharsets.UTF_8);
        try {
            return readInput(new ByteReader(bytes));
        } catch (MalformedBytesException | CodecException refusal) {
            try {
                T value = readValue(storedReader, new ByteReader(bytes));
                ObjectWriter releasedWriter = objectWriter.withAttribute(ZonedPatterns.KEEPS_JACKSON_TEXT, true);
                if (isEquivalent(json, toJson(value)) || isEquivalent(json, releasedWriter.writeValueAsString(value))) {
                    return value;
                }
            } catch (MalformedBytesException | CodecException | IllegalArgumentException | IOException alsoRefused) {
                // The first cause is the more precise one.
            }
            throw refusal instanceof MalformedBytesException malformed ? malformed.attachInput(bytes) : refusal;
        }
    }

    private boolean isEquivalent(String inputJson, String writtenJson) {
        ObjectReader treeReader = storedReader
                .forType(JsonNode.class)
                .with(
                        DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY,
                        DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
        return inputJson.equals(writtenJson)
                || JsonEquivalence.isEquivalent(
                        readValue(treeReader, new ByteReader(inputJson.getBytes(StandardCharsets.UTF_8))),
                        readValue(
                                treeReader.without(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY),
                                new ByteReader(writtenJson.getBytes(StandardCharsets.UTF_8))));
    }

    /** Returns a parser for one value per line of {@code input}. */
    public JsonLinesParser<T> parseLines(InputStream input) throws IOException {
        return new JsonLinesParser<>(this, input);
    }
}
