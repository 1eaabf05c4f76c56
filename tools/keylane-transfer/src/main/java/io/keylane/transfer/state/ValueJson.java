package io.keylane.transfer.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.keylane.api.Limits;
import io.keylane.api.serialization.CodecException;
import io.keylane.api.serialization.JsonMapping;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.ResolvingFormat;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.node.StartupException;
import io.keylane.protocol.StateCatalog;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the bytes of one serializer to JSON and back: through its {@link JsonMapping}, by binding its value class, or
 * else as Base64. Thread-safe.
 */
public final class ValueJson<T> {
    /** Binds the fields of values, not the results of their methods, and refuses whatever would lose information. */
    static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .disable(JsonFactory.Feature.CHARSET_DETECTION)
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxStringLength(2 * Limits.MAX_VALUE_BYTES)
                            .maxNameLength(2 * Limits.MAX_VALUE_BYTES)
                            .maxNumberLength(2 * Limits.MAX_VALUE_BYTES)
                            .build())
                    .build())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .visibility(PropertyAccessor.GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE, SerializationFeature.FAIL_ON_EMPTY_BEANS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .addModule(CompositeMapKeys.createModule())
            .build();

    private static final List<Serializer<?>> BUILT_IN_SERIALIZERS = List.of(
            Serializers.STRING,
            Serializers.LONG,
            Serializers.INTEGER,
            Serializers.DOUBLE,
            Serializers.BOOLEAN,
            Serializers.BYTES);

    private final Serializer<T> declared;
    private final Serializer<T> serializer;
    private final @Nullable JsonMapping<T> mapping;
    private final @Nullable ObjectReader reader;

    /** {@link RecordJson#MAPPER} for the values of {@code Serializers.forRecord}, otherwise {@link #MAPPER}. */
    private final JsonMapper mapper;

    /** Reads what {@link #mapper} refuses: a record's JSON as its annotations define it, which release 0.2.0 used. */
    private final @Nullable ValueJson<T> alternative;

    /** Base64 has the bytes of this serializer, which do not depend on the state's format history. */
    private final Serializer<T> portable;

    private final JsonComparison comparison;
    private final boolean storesJson;

    public ValueJson(Serializer<T> serializer) {
        this(serializer, serializer, serializer);
    }

    private ValueJson(Serializer<T> declared, Serializer<T> serializer, Serializer<T> portable) {
        this(
                declared,
                serializer,
                portable,
                isDerivedFromRecord(declared) ? RecordJson.MAPPER : MAPPER,
                isDerivedFromRecord(declared) ? new ValueJson<>(declared, serializer, portable, MAPPER, null) : null);
    }

    @SuppressWarnings("unchecked") // A serializer maps its own values.
    private ValueJson(
            Serializer<T> declared,
            Serializer<T> serializer,
            Serializer<T> portable,
            JsonMapper mapper,
            @Nullable ValueJson<T> alternative) {
        this.mapper = mapper;
        this.alternative = alternative;
        this.declared = declared;
        this.serializer = serializer;
        this.portable = portable;
        this.mapping = declared instanceof JsonMapping<?> ? (JsonMapping<T>) declared : null;
        Class<T> valueClass = declared.getValueClass();
        this.reader = valueClass == null ? null : mapper.readerFor(valueClass);
        this.comparison = new JsonComparison(declared.getFormat());
        ResolvingFormat format = ResolvingFormat.parseFormat(declared.getFormat());
        this.storesJson = mapping != null && format != null && format.encoding().equals("json");
    }

    private static boolean isDerivedFromRecord(Serializer<?> serializer) {
        Class<?> valueClass = serializer.getValueClass();
        return valueClass != null
                && valueClass.isRecord()
                && serializer.getFormat().startsWith("record(");
    }

    /** Returns a converter for exports of release 0.2.0 and earlier, in which a name of an annotation has precedence. */
    ValueJson<T> preferAnnotations() {
        return alternative == null
                ? this
                : new ValueJson<>(
                        declared,
                        serializer,
                        portable,
                        MAPPER,
                        new ValueJson<>(declared, serializer, portable, RecordJson.MAPPER, null));
    }

    static <V> ValueJson<V> forState(StateCatalog catalog, int stateId, Serializer<V> declared) {
        return new ValueJson<>(
                declared,
                catalog.bindSerializer(stateId, declared),
                declared.withFormatHistory(List.of(declared.getValueFormat())));
    }

    boolean isBase64() {
        return mapping == null && reader == null;
    }

    /** Returns what determines the JSON of given stored bytes. */
    String describeFormat() {
        return (mapping != null ? "mapped " : reader != null ? "bound " : "base64 ") + declared.getValueFormat();
    }

    /** Returns the format that gives the JSON of a {@link JsonMapping} its meaning, or null for any other JSON. */
    @Nullable
    String findMappedFormat() {
        return mapping == null ? null : declared.getValueFormat();
    }

    ValueJson<T> withBase64Format(String exportedFormat) {
        return new ValueJson<>(
                declared,
                serializer,
                declared.withFormatHistory(Stream.of(exportedFormat, declared.getValueFormat())
                        .distinct()
                        .toList()));
    }

    public Serializer<T> getSerializer() {
        return serializer;
    }

    public void writeField(JsonGenerator generator, String name, byte[] bytes) throws IOException {
        generator.writeFieldName(name);
        if (mapping != null) {
            // A line break in JSON is white space, and would split the entry's line.
            generator.writeRawValue(mapping.toJson(serializer.fromBytes(bytes))
                    .replace('\n', ' ')
                    .replace('\r', ' '));
        } else if (reader != null) {
            T value = serializer.fromBytes(bytes);
            if (alternative == null && !BUILT_IN_SERIALIZERS.contains(declared)) {
                requireSameValueFromJson(value, reader);
            }
            mapper.writeValue(generator, value);
        } else {
            generator.writeBinary(portable.toBytes(serializer.fromBytes(bytes)));
        }
    }

    /** A job's own serializer may store what its class's JSON omits, such as an ignored or transient field. */
    private void requireSameValueFromJson(T value, ObjectReader valueReader) throws IOException {
        byte[] json = mapper.writeValueAsBytes(value);
        byte[] importedBytes;
        try {
            importedBytes = serializer.toBytes(valueReader.<T>readValue(json));
        } catch (IOException | RuntimeException refusal) {
            // An import refuses this JSON too, and a reader can still use it.
            return;
        }
        byte[] storedBytes = serializer.toBytes(value);
        // The elements of a set or map may have another order.
        Arrays.sort(storedBytes);
        Arrays.sort(importedBytes);
        if (!Arrays.equals(storedBytes, importedBytes)) {
            throw new StartupException(
                    ("The JSON of class=%s lacks a part of what its serializer of format='%s' stores, so an import would"
                                    + " change the value. Implement JsonMapping, or return null from getValueClass")
                            .formatted(valueReader.getValueType().getRawClass().getName(), serializer.getFormat()));
        }
    }

    /**
     * Parses one JSON value.
     *
     * @throws IllegalArgumentException that names {@code name} and the field within it, but no data
     */
    public T parseValue(String name, byte[] json, int offset, int length) {
        try {
            return bindValue(name, json, offset, length);
        } catch (IllegalArgumentException refusal) {
            if (alternative == null) {
                throw refusal;
            }
            try {
                return alternative.bindValue(name, json, offset, length);
            } catch (IllegalArgumentException alsoRefused) {
                throw refusal;
            }
        }
    }

    private T bindValue(String name, byte[] json, int offset, int length) {
        T value;
        String change;
        try {
            if (mapping != null) {
                value = mapping.fromJson(new String(json, offset, length, UTF_8));
            } else if (reader != null) {
                value = reader.readValue(json, offset, length);
            } else {
                value = portable.fromBytes(MAPPER.readValue(json, offset, length, byte[].class));
            }
            change = value == null ? null : findChange(name, Arrays.copyOfRange(json, offset, offset + length), value);
        } catch (IOException | RuntimeException exception) {
            throw new IllegalArgumentException(describeMismatch(name, exception), exception);
        }
        if (value == null) {
            throw new IllegalArgumentException(name + " must not be null");
        } else if (change != null) {
            throw new IllegalArgumentException(change);
        }
        return value;
    }

    private @Nullable String findChange(String name, byte[] input, T value) throws IOException {
        if (isBase64()) {
            return null;
        }
        byte[] stored = toJson(value);
        return Arrays.equals(input, stored)
                ? null
                : comparison.findChange(MAPPER.readTree(input), MAPPER.readTree(stored), name);
    }

    /**
     * Returns {@code json} if it is exactly what the serializer stores for some key, otherwise null. Parsing it as input
     * could change the notation of a number, and so the key.
     */
    byte @Nullable [] findStoredKey(byte[] json, int offset, int length) {
        if (!storesJson) {
            return null;
        }
        byte[] bytes = Arrays.copyOfRange(json, offset, offset + length);
        try {
            return Arrays.equals(serializer.toBytes(serializer.fromBytes(bytes)), bytes) ? bytes : null;
        } catch (MalformedBytesException | CodecException | IllegalArgumentException otherJson) {
            return null;
        }
    }

    public boolean isString() {
        return serializer.getFormat().equals(Serializers.STRING.getFormat());
    }

    /** Returns the bytes of a key from the command line: a string as it is, and any other type as JSON with all its fields. */
    public byte[] serializeArgument(String text) {
        if (isString()) {
            return Serializers.STRING.toBytes(text);
        }
        byte[] json = text.getBytes(UTF_8);
        byte[] storedKey = findStoredKey(json, 0, json.length);
        try {
            return storedKey != null ? storedKey : serializer.toBytes(parseKey(json));
        } catch (IllegalArgumentException exception) {
            throw new StartupException(String.valueOf(exception.getMessage()), exception);
        }
    }

    /** A default value for a missing field would make it another key. */
    private T parseKey(byte[] json) {
        T key = parseValue("KEY", json, 0, json.length);
        String missingPath;
        try {
            missingPath = isBase64()
                    ? null
                    : JsonComparison.findMissingField(MAPPER.readTree(json), MAPPER.readTree(toJson(key)), "KEY");
        } catch (IOException exception) {
            throw new IllegalArgumentException(describeMismatch("KEY", exception), exception);
        }
        if (missingPath != null) {
            throw new IllegalArgumentException(missingPath + " is missing; a key needs all its fields");
        }
        return key;
    }

    private byte[] toJson(T value) throws IOException {
        return mapping != null ? mapping.toJson(value).getBytes(UTF_8) : mapper.writeValueAsBytes(value);
    }

    /** The messages of parsers quote their input, which is state data. */
    private String describeMismatch(String name, Exception exception) {
        if (mapping != null && (exception instanceof MalformedBytesException || exception instanceof CodecException)) {
            return name + ": " + exception.getMessage();
        }
        StringBuilder path = new StringBuilder(name);
        if (exception instanceof JsonMappingException mismatch) {
            for (JsonMappingException.Reference step : mismatch.getPath()) {
                boolean isElement = step.getFieldName() == null || step.getFrom() instanceof Map;
                path.append(isElement ? "[]" : "." + step.getFieldName());
            }
        }
        if (exception instanceof ValueInstantiationException) {
            return "the constructor of %s rejects its fields".formatted(path);
        }
        String problem = exception instanceof UnrecognizedPropertyException
                ? "is not a field of"
                : isBase64() ? "is not Base64 of" : "is not JSON of the type in";
        return "%s %s format='%s'".formatted(path, problem, serializer.getFormat());
    }
}
