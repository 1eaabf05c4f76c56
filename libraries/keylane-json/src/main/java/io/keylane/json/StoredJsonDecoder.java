package io.keylane.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.FormatHistory;
import io.keylane.api.serialization.Layout;
import io.keylane.api.serialization.ResolvingFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the state values of one format in a history, without the fields that were removed and added again since. */
final class StoredJsonDecoder<T> implements Function<ByteReader, T> {
    /** A type at its dotted path, which ends with a dot. {@code enclosing} resolves references to outer records. */
    private record Position(Layout type, String prefix, List<Position> enclosing) {}

    private final FormatHistory history;
    private final JsonShape.Coverage coverage;
    private final boolean isFromFirstRelease;
    private final ObjectReader objectReader;
    private final Set<String> readdedFields;
    private final Position root;

    /** {@code storedReader} is a result of {@link #createReader}. */
    StoredJsonDecoder(
            ObjectReader storedReader,
            Layout declared,
            JsonShape.Coverage coverage,
            FormatHistory history,
            int storedIndex) {
        this.history = history;
        this.coverage = coverage;
        this.isFromFirstRelease = history.isFromFirstRelease(storedIndex);
        this.readdedFields = history.findReaddedFields(storedIndex);
        this.root = new Position(declared, "", List.of());
        this.objectReader = storedReader.withAttribute(StoredJsonDecoder.class, this);
    }

    /** Returns a reader of whatever {@code mapper} writes, without the limits and checks that apply to input. */
    static ObjectReader createReader(ObjectMapper mapper, ObjectReader inputReader) {
        var constraints = mapper.getFactory()
                .streamReadConstraints()
                .rebuild()
                .maxNumberLength(Integer.MAX_VALUE)
                .maxStringLength(Integer.MAX_VALUE)
                .maxNameLength(Integer.MAX_VALUE)
                .build();
        ObjectReader reader = inputReader
                // ObjectReader.with(JsonFactory) would also change the order of properties.
                .withAttribute(
                        JsonFactory.class,
                        mapper.getFactory()
                                .copy()
                                .setStreamReadConstraints(constraints)
                                .setCodec(mapper))
                .withoutFeatures(
                        DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                        DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES,
                        DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
                .without(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .withAttribute(StoredJsonDecoder.class, true);
        boolean writesMillis = mapper.isEnabled(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
                && !mapper.isEnabled(SerializationFeature.WRITE_DATE_TIMESTAMPS_AS_NANOSECONDS);
        return writesMillis ? reader.without(DeserializationFeature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS) : reader;
    }

    static boolean isStored(DeserializationContext context) {
        return context.getAttribute(StoredJsonDecoder.class) != null;
    }

    /**
     * Returns whether the stored field {@code name} of {@code valueClass} may have been renamed without a check at start.
     * Release 0.1.0 had no such check for a subtype, so its values are read as it read them.
     */
    boolean isUnchecked(Class<?> valueClass, String name) {
        return !isFromFirstRelease
                && !coverage.classes().contains(valueClass)
                && !coverage.typeProperties().contains(name)
                && history.formats().stream().noneMatch(format -> ResolvingFormat.hasField(format, name));
    }

    @Override
    public T apply(ByteReader reader) {
        if (readdedFields.isEmpty()) {
            return JsonFormat.readValue(objectReader, reader);
        }
        JsonNode tree = JsonFormat.readValue(
                objectReader
                        .forType(JsonNode.class)
                        .with(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                        .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES),
                reader);
        removeFields(tree, root);
        return JsonFormat.readValue(objectReader, new ByteReader(tree.toString().getBytes(UTF_8)));
    }

    private void removeFields(JsonNode node, Position position) {
        Layout type = position.type();
        if (type.kind().startsWith("#")) {
            removeFields(
                    node, position.enclosing().get(Integer.parseInt(type.kind().substring(1))));
        } else if (type.kind().equals("record")) {
            removeRecordFields(node, position);
        } else if (!type.children().isEmpty()) {
            var element = new Position(
                    type.children().get(type.children().size() - 1), position.prefix(), position.enclosing());
            node.forEach(child -> removeFields(child, element));
        }
    }

    private void removeRecordFields(JsonNode node, Position position) {
        List<Position> enclosing = Stream.concat(position.enclosing().stream(), Stream.of(position))
                .toList();
        for (int index = 0; index < position.type().names().size(); index++) {
            String name = position.type().names().get(index);
            String path = position.prefix() + name;
            var child = new Position(position.type().children().get(index), path + ".", enclosing);
            String jsonName = ResolvingFormat.unescapeName(name.replace(Layout.SUBTYPE_PREFIX, ""));
            if (name.startsWith(Layout.SUBTYPE_PREFIX)) {
                JsonNode content = findSubtypeContent(node, jsonName);
                if (content != null) {
                    removeFields(content, child);
                }
            } else if (readdedFields.contains(path) && node instanceof ObjectNode object) {
                object.remove(jsonName);
            } else if (node.has(jsonName)) {
                removeFields(node.get(jsonName), child);
            }
        }
    }

    /** Returns the object if it has {@code typeId}. That is in a property, or in a wrapper object or array. */
    private static @Nullable JsonNode findSubtypeContent(JsonNode node, String typeId) {
        if (node.valueStream().noneMatch(value -> typeId.equals(value.textValue()))) {
            return node.size() == 1 ? node.get(typeId) : null;
        }
        return node.isArray() ? node.get(1) : node;
    }
}
