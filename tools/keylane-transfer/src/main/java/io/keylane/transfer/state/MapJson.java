package io.keylane.transfer.state;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.ser.std.StdSerializer;
import com.fasterxml.jackson.databind.type.MapType;
import java.io.IOException;
import java.time.Instant;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The maps of {@link RecordJson}. A map is an object, in which a composite key is its own JSON text. If its keys have no
 * distinct field names, as with a null key, it is an array of {@code [key, value]} pairs.
 */
final class MapJson {
    private MapJson() {}

    /** Returns null for a key that no field name can hold. */
    private static @Nullable String formatKey(@Nullable Object key) throws IOException {
        if (key == null || (key instanceof Character character && Character.isSurrogate(character))) {
            return null;
        } else if (key instanceof Enum<?> constant) {
            return constant.name();
        } else if (key instanceof byte[] bytes) {
            return Base64.getEncoder().encodeToString(bytes);
        } else if (key instanceof String
                || key instanceof Character
                || key instanceof Number
                || key instanceof Instant
                || key instanceof UUID) {
            return key.toString();
        }
        return RecordJson.MAPPER.writeValueAsString(key);
    }

    private static Object parseKey(String name, JavaType type) throws IOException {
        Class<?> keyClass = type.getRawClass();
        if (keyClass == String.class) {
            return name;
        }
        boolean isText = keyClass.isEnum()
                || keyClass == Character.class
                || keyClass == byte[].class
                || keyClass == Instant.class
                || keyClass == UUID.class
                || keyClass == Float.class
                || keyClass == Double.class;
        Object key = isText
                ? RecordJson.MAPPER.treeToValue(TextNode.valueOf(name), type)
                : RecordJson.MAPPER.readValue(name, type);
        if (key == null) {
            throw new IOException("A field name is no key of type=" + type);
        }
        return key;
    }

    static final class MapWriter extends StdSerializer<Map<?, ?>> {
        private static final long serialVersionUID = 1;

        MapWriter() {
            super(Map.class, false);
        }

        @Override
        public void serialize(Map<?, ?> map, JsonGenerator generator, SerializerProvider provider) throws IOException {
            Map<String, @Nullable Object> valuesByName = new LinkedHashMap<>();
            for (Map.Entry<?, ?> entry : map.entrySet()) {
                String name = formatKey(entry.getKey());
                if (name != null) {
                    valuesByName.put(name, entry.getValue());
                }
            }
            if (valuesByName.size() == map.size()) {
                generator.writeStartObject();
                for (Map.Entry<String, @Nullable Object> field : valuesByName.entrySet()) {
                    provider.defaultSerializeField(field.getKey(), field.getValue(), generator);
                }
                generator.writeEndObject();
                return;
            }
            generator.writeStartArray();
            for (Map.Entry<?, ?> entry : map.entrySet()) {
                provider.defaultSerializeValue(new Object[] {entry.getKey(), entry.getValue()}, generator);
            }
            generator.writeEndArray();
        }
    }

    static final class MapParser extends JsonDeserializer<Map<?, ?>> {
        private final MapType type;

        MapParser(MapType type) {
            this.type = type;
        }

        @Override
        public boolean isCachable() {
            return true;
        }

        @Override
        public Map<?, ?> deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
            try {
                if (parser.isExpectedStartObjectToken()) {
                    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                        map.put(parseKey(name, type.getKeyType()), readNext(parser, context, type.getContentType()));
                    }
                    return map;
                }
                requireToken(parser, JsonToken.START_ARRAY);
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    requireToken(parser, JsonToken.START_ARRAY);
                    map.put(
                            readNext(parser, context, type.getKeyType()),
                            readNext(parser, context, type.getContentType()));
                    parser.nextToken();
                    requireToken(parser, JsonToken.END_ARRAY);
                }
                return map;
            } catch (IOException exception) {
                throw JsonMappingException.wrapWithPath(exception, map, "");
            }
        }

        private static @Nullable Object readNext(JsonParser parser, DeserializationContext context, JavaType type)
                throws IOException {
            return parser.nextToken() == JsonToken.VALUE_NULL ? null : context.readValue(parser, type);
        }

        private static void requireToken(JsonParser parser, JsonToken expectedToken) throws IOException {
            if (!parser.hasToken(expectedToken)) {
                throw JsonMappingException.from(parser, "Expected token=" + expectedToken);
            }
        }
    }
}
